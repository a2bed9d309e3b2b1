package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.ColumnBuffer;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Represents one build column as 64-bit codes. A number is its own code. Any other value is an index into a vector of
 * the whole column, which for text is a dictionary, so that emitting text copies no bytes. Immutable.
 */
final class PayloadColumn {
    private final DataType type;
    /** Null if the batches hold numbers, or codes of one dictionary. */
    private final @Nullable Vector indexedValues;

    private final @Nullable Dictionary dictionary;
    private final long retainedBytes;

    PayloadColumn(DataType type, BuildRows rows, int columnIndex) {
        List<Batch> batches = rows.selectColumns(columnIndex);
        int rowCount = rows.getRowCount();
        this.type = type;
        Dictionary firstDictionary =
                !batches.isEmpty() && batches.getFirst().getColumn(0) instanceof DictionaryVector first
                        ? first.dictionary()
                        : null;
        if (rows.getRange(columnIndex) != null
                || Iterables.all(batches, batch -> hasOwnCodes(batch.getColumn(0), firstDictionary))) {
            indexedValues = null;
            dictionary = firstDictionary;
            retainedBytes =
                    firstDictionary == null ? 0 : firstDictionary.getEntries().bytes().length;
            return;
        }
        ColumnBuffer buffer = ColumnBuffer.concatenateColumn(type, batches, 0, rowCount);
        retainedBytes = buffer.getRetainedBytes();
        indexedValues = buffer.build();
        if (indexedValues instanceof DictionaryVector encoded) {
            dictionary = encoded.dictionary();
        } else {
            dictionary = indexedValues instanceof TextVector text ? new Dictionary(text, rowCount) : null;
        }
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the codes of {@code values}, which are the column's rows from {@code firstRow}. May use {@code buffer}. */
    LongVector encodeValues(Vector values, int firstRow, int count, long[] buffer) {
        if (indexedValues instanceof DictionaryVector encoded) {
            Codes.widenCodes(encoded.codes(), firstRow, count, buffer);
        } else if (indexedValues != null) {
            for (int index = 0; index < count; index++) {
                buffer[index] = (long) firstRow + index;
            }
        } else if (values instanceof DictionaryVector encoded) {
            Codes.widenCodes(encoded.codes(), 0, count, buffer);
        } else if (values instanceof DoubleVector doubles) {
            for (int index = 0; index < count; index++) {
                buffer[index] = Double.doubleToRawLongBits(doubles.values()[index]);
            }
        } else {
            return (LongVector) values;
        }
        return new LongVector(buffer, values.nulls());
    }

    Decoder createDecoder() {
        return new Decoder();
    }

    /** Turns codes back into values. Confined to one driver. */
    final class Decoder {
        private int[] indexes = {};
        private double[] doubles = {};

        private Decoder() {}

        /** Returns a vector that is valid as long as {@code encoded} is, and until the next call. */
        Vector decodeValues(LongVector encoded, int count) {
            long[] codes = encoded.values();
            if (type.getRepresentation() == TypeKind.Representation.DOUBLE) {
                doubles = Buffers.ensureCapacity(doubles, count);
                for (int index = 0; index < count; index++) {
                    doubles[index] = Double.longBitsToDouble(codes[index]);
                }
                return new DoubleVector(doubles, encoded.nulls());
            }
            if (indexedValues == null && dictionary == null) {
                return encoded;
            }
            indexes = Buffers.ensureCapacity(indexes, count);
            Codes.narrowCodes(codes, count, indexes);
            boolean[] nulls = encoded.nulls();
            if (nulls != null) {
                FlagLoops.replaceFlagged(indexes, nulls, count, 0, indexes);
            }
            return dictionary == null
                    ? new Gatherer(type)
                            .gather(requireNonNull(indexedValues), indexes, count)
                            .withNulls(nulls)
                    : new DictionaryVector(indexes, dictionary, nulls);
        }
    }

    private static boolean hasOwnCodes(Vector values, @Nullable Dictionary commonDictionary) {
        return values instanceof LongVector
                || values instanceof DoubleVector
                || (values instanceof DictionaryVector encoded
                        && encoded.dictionary().equals(commonDictionary));
    }
}
