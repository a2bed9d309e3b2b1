package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.TextKeyEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the text columns that have few values by integer codes, so that pages neither copy strings nor repeat
 * dictionaries. One thread encodes; afterwards any may decode.
 */
final class TextCoder {
    private static final int MAX_ENTRY_COUNT = 1 << 15;
    private static final long MAX_COLUMN_BYTES = 2 << 20;

    /** Beyond the trial, a table that grows faster than this has too many strings that rarely repeat. */
    private static final long MAX_BYTES_PER_ROW = 4;

    private static final long TRIAL_BYTES = 512 << 10;

    /** Null for a column that is not, or no longer, encoded. */
    private final @Nullable TextKeyEncoder[] encoders;

    private final @Nullable Dictionary[] dictionaries;
    private final long[] retainedBytes;
    private List<DataType> encodedTypes;
    private long rowCount;

    TextCoder(List<DataType> types) {
        encodedTypes = types;
        encoders = new TextKeyEncoder[types.size()];
        dictionaries = new Dictionary[types.size()];
        retainedBytes = new long[types.size()];
    }

    /** Returns the column types of the last result of {@link #encodeBatch}. */
    List<DataType> getEncodedTypes() {
        return encodedTypes;
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (long columnBytes : retainedBytes) {
            byteCount += columnBytes;
        }
        return byteCount;
    }

    /** Encodes the columns that had a small dictionary in the first batch, until they grow large or {@code hasMemory} is false. */
    Batch encodeBatch(Batch batch, boolean hasMemory) {
        Vector[] columns = batch.columns().clone();
        for (int index = 0; index < columns.length; index++) {
            if (rowCount == 0
                    && columns[index] instanceof DictionaryVector text
                    && text.dictionary().getSize() <= MAX_ENTRY_COUNT) {
                setEncoder(index, new TextKeyEncoder());
            }
            TextKeyEncoder encoder = encoders[index];
            if (encoder != null
                    && (!hasMemory
                            || retainedBytes[index]
                                    > Math.min(MAX_COLUMN_BYTES, TRIAL_BYTES + MAX_BYTES_PER_ROW * rowCount))) {
                setEncoder(index, null);
            } else if (encoder != null) {
                columns[index] = encoder.encodeValues(columns[index], batch.rowCount());
                dictionaries[index] = encoder.getDictionary();
                retainedBytes[index] = encoder.getRetainedBytes();
            }
        }
        rowCount += batch.rowCount();
        return new Batch(batch.rowCount(), columns);
    }

    private void setEncoder(int columnIndex, @Nullable TextKeyEncoder encoder) {
        encoders[columnIndex] = encoder;
        encodedTypes = new ArrayList<>(encodedTypes);
        encodedTypes.set(columnIndex, encoder == null ? DataType.TEXT : DataType.INTEGER);
    }

    /** Restores the text columns of pages, in reused buffers. Not thread-safe. */
    static final class Decoder {
        private final Map<Integer, int[]> codesByColumn = new HashMap<>();

        /** Replaces the columns of {@code page} that {@code coder} has encoded, and returns it. */
        Batch decodePage(Batch page, TextCoder coder) {
            for (int index = 0; index < page.columns().length; index++) {
                Dictionary dictionary = coder.dictionaries[index];
                if (dictionary != null && page.getColumn(index) instanceof LongVector encoded) {
                    int[] codes = codesByColumn.computeIfAbsent(index, _ -> new int[Batch.MAX_ROW_COUNT]);
                    Codes.narrowCodes(encoded.values(), page.rowCount(), codes);
                    page.columns()[index] = new DictionaryVector(codes, dictionary, encoded.nulls());
                }
            }
            return page;
        }
    }
}
