package gangway.columnar;

import static java.util.Arrays.copyOfRange;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Encodes batches as pages of bounded size. A stream may exceed its credit by one page, which the receiver's I/O thread
 * allocates outside any quota. Not thread-safe.
 */
public final class PageEncoder {
    public static final int MAX_PAGE_BYTES = 2 << 20;

    private final BatchEncoder encoder = new BatchEncoder();

    /** Passes each page and its row count to {@code consumer}, in row order. Only a single row can exceed the bound. */
    public void encodePages(Batch batch, ObjIntConsumer<byte[]> consumer) {
        int sliceRowCount = emitPageIfSmall(batch, consumer);
        if (sliceRowCount < batch.rowCount()) {
            for (int startIndex = 0; startIndex < batch.rowCount(); startIndex += sliceRowCount) {
                encodePages(
                        sliceBatch(batch, startIndex, Math.min(startIndex + sliceRowCount, batch.rowCount())),
                        consumer);
            }
        }
    }

    /** Returns the text of the page that the consumer of {@link #encodePages} is being passed. */
    public List<BatchEncoder.TextRange> getTextRanges() {
        return encoder.getTextRanges();
    }

    /** Returns the batch's row count if it was emitted, and otherwise the number of its rows that fill half a page. */
    private int emitPageIfSmall(Batch batch, ObjIntConsumer<byte[]> consumer) {
        byte[] page = encoder.encodeBatch(batch);
        if (page.length > MAX_PAGE_BYTES && batch.rowCount() > 1) {
            return Math.max(1, batch.rowCount() / Math.ceilDiv(page.length, MAX_PAGE_BYTES / 2));
        }
        consumer.accept(page, batch.rowCount());
        return batch.rowCount();
    }

    private static Batch sliceBatch(Batch batch, int startIndex, int endIndex) {
        return new Batch(
                endIndex - startIndex,
                Arrays.stream(batch.columns())
                        .map(column -> sliceVector(column, startIndex, endIndex))
                        .toArray(Vector[]::new));
    }

    private static Vector sliceVector(Vector column, int startIndex, int endIndex) {
        boolean[] allNulls = column.nulls();
        boolean[] nulls = allNulls == null ? null : copyOfRange(allNulls, startIndex, endIndex);
        return switch (column) {
            case LongVector vector -> new LongVector(copyOfRange(vector.values(), startIndex, endIndex), nulls);
            case DoubleVector vector -> new DoubleVector(copyOfRange(vector.values(), startIndex, endIndex), nulls);
            case DecimalVector vector ->
                vector.copyOfRange(startIndex, endIndex).withNulls(nulls);
            case IntervalVector vector ->
                vector.copyOfRange(startIndex, endIndex).withNulls(nulls);
            case ObjectVector vector -> new ObjectVector(copyOfRange(vector.values(), startIndex, endIndex), nulls);
            case TextVector vector ->
                new TextVector(vector.bytes(), copyOfRange(vector.offsets(), startIndex, endIndex + 1), nulls);
            case DictionaryVector vector ->
                new DictionaryVector(copyOfRange(vector.codes(), startIndex, endIndex), vector.dictionary(), nulls);
        };
    }
}
