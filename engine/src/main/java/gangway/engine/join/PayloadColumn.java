package gangway.engine.join;

import static java.util.Objects.requireNonNull;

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
import gangway.engine.key.CodeRange;
import gangway.engine.key.TextKeyEncoder;
import gangway.engine.vector.Selections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Represents one build column as 64-bit codes. A number is its own code. Any other value is an index into a vector of
 * the whole column, which for text is a dictionary, so that emitting text copies no bytes. Immutable.
 */
final class PayloadColumn {
    /** With this many rows for each entry of all dictionaries, merging equal entries costs less than it saves later operators. */
    private static final int MIN_ROWS_PER_MERGED_ENTRY = 6;

    private final DataType type;
    /** Null if the batches hold numbers or text. */
    private final @Nullable Vector indexedValues;

    private final @Nullable Dictionary dictionary;

    /** For each batch, the code of its first row, or of the first entry of its dictionary. */
    private final int[] firstCodes;

    /** Null, or the translation of those codes to {@link #dictionary}. */
    private final int @Nullable [] codeByEntry;

    private final long retainedBytes;

    /** The first {@code count} of {@code strings}. */
    private record TextPart(TextVector strings, int count) {
        int getByteCount() {
            return strings.offsets()[count] - strings.offsets()[0];
        }
    }

    PayloadColumn(DataType type, BuildRows rows, int columnIndex) {
        List<Batch> batches = rows.selectColumns(columnIndex);
        this.type = type;
        firstCodes = new int[batches.size()];
        Dictionary concatenated =
                type.getRepresentation() == TypeKind.Representation.TEXT ? concatenateText(batches, firstCodes) : null;
        if (concatenated != null
                && firstCodes.length > 0
                && firstCodes[firstCodes.length - 1] > 0
                && concatenated.getSize() <= rows.getRowCount() / MIN_ROWS_PER_MERGED_ENTRY) {
            codeByEntry = new int[concatenated.getSize()];
            dictionary = mergeEntries(concatenated, codeByEntry);
        } else {
            codeByEntry = null;
            dictionary = concatenated;
        }
        if (dictionary != null
                || rows.getRange(columnIndex) != null
                || type.getRepresentation() == TypeKind.Representation.DOUBLE) {
            indexedValues = null;
            retainedBytes = dictionary == null
                    ? 0
                    : dictionary.getEntries().bytes().length
                            + (long) Integer.BYTES
                                    * (dictionary.getSize() + (codeByEntry == null ? 0 : codeByEntry.length));
            return;
        }
        Arrays.setAll(firstCodes, rows::getFirstRow);
        ColumnBuffer buffer = ColumnBuffer.concatenateColumn(type, batches, 0, rows.getRowCount());
        retainedBytes = buffer.getRetainedBytes();
        indexedValues = buffer.build();
    }

    /** Returns one dictionary of the plain strings and the dictionaries of {@code batches}, and fills {@code firstCodes}. */
    private static Dictionary concatenateText(List<Batch> batches, int[] firstCodes) {
        List<TextPart> parts = new ArrayList<>();
        Dictionary previous = null;
        int entryCount = 0;
        for (int batchIndex = 0; batchIndex < firstCodes.length; batchIndex++) {
            Batch batch = batches.get(batchIndex);
            Dictionary current = batch.getColumn(0) instanceof DictionaryVector encoded ? encoded.dictionary() : null;
            if (current == null || !current.equals(previous)) {
                parts.add(
                        current == null
                                ? new TextPart((TextVector) batch.getColumn(0), batch.rowCount())
                                : new TextPart(current.getEntries(), current.getSize()));
                entryCount += parts.getLast().count;
            }
            firstCodes[batchIndex] = entryCount - parts.getLast().count;
            previous = current;
        }
        if (parts.size() == 1 && previous != null) {
            return previous;
        }
        byte[] bytes = new byte
                [Math.toIntExact(
                        parts.stream().mapToLong(TextPart::getByteCount).sum())];
        // A dictionary has at least one entry.
        int[] offsets = new int[Math.max(1, entryCount) + 1];
        int firstEntry = 0;
        for (TextPart part : parts) {
            int[] partOffsets = part.strings.offsets();
            int displacement = offsets[firstEntry] - partOffsets[0];
            System.arraycopy(part.strings.bytes(), partOffsets[0], bytes, offsets[firstEntry], part.getByteCount());
            for (int index = 1; index <= part.count; index++) {
                offsets[firstEntry + index] = partOffsets[index] + displacement;
            }
            firstEntry += part.count;
        }
        return new Dictionary(new TextVector(bytes, offsets, null), offsets.length - 1);
    }

    /** Returns the distinct entries of {@code source}, and fills {@code codeByEntry}. */
    private static Dictionary mergeEntries(Dictionary source, int[] codeByEntry) {
        TextKeyEncoder encoder = new TextKeyEncoder();
        for (int start = 0; start < codeByEntry.length; start += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, codeByEntry.length - start);
            int[] offsets = Arrays.copyOfRange(source.getEntries().offsets(), start, start + count + 1);
            long[] codes = encoder.encodeValues(
                            new TextVector(source.getEntries().bytes(), offsets, null), count)
                    .values();
            for (int index = 0; index < count; index++) {
                codeByEntry[start + index] = (int) codes[index];
            }
        }
        return encoder.getDictionary();
    }

    /** Returns a range that covers the codes, or null if only the values can tell. */
    @Nullable
    CodeRange findCodeRange(boolean isNullable) {
        if (dictionary == null) {
            return null;
        }
        CodeRange range = new CodeRange();
        range.includeCodes(
                new LongVector(new long[] {0, dictionary.getSize() - 1L}, isNullable ? new boolean[2] : null), 2);
        return range;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the codes of {@code values}, which are the column's batch at {@code batchIndex}. May use {@code buffer}. */
    LongVector encodeValues(Vector values, int batchIndex, int count, long[] buffer) {
        if (dictionary != null || indexedValues != null) {
            int[] indexes = values instanceof DictionaryVector encoded ? encoded.codes() : Selections.getIdentity();
            long firstCode = firstCodes[batchIndex];
            for (int index = 0; index < count; index++) {
                buffer[index] = firstCode + indexes[index];
            }
            for (int index = 0; codeByEntry != null && index < count; index++) {
                buffer[index] = codeByEntry[(int) buffer[index]];
            }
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
        private final Gatherer gatherer = new Gatherer(type);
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
                    ? gatherer.gather(requireNonNull(indexedValues), indexes, count)
                            .withNulls(nulls)
                    : new DictionaryVector(indexes, dictionary, nulls);
        }
    }
}
