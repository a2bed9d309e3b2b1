package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchSink;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.Columns;
import gangway.engine.vector.RowRouter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Collects whole batches for many receivers, and divides them together. A single batch has so few rows for each receiver that
 * their copying would cost less than the calls for it. It reorders rows. Confined to one driver. See journal/wide-shuffles.md.
 */
final class ShuffleBuffer {
    /** For fewer receivers, one copy to a buffer for each is cheaper. */
    private static final int MIN_RECEIVER_COUNT = 20;

    /** Larger pages would save their receivers less than the cache misses cost here. */
    private static final int MAX_BYTES = 4 << 20;

    private static final int MAX_ROWS_PER_RECEIVER = 900;
    private static final int MIN_ROW_LIMIT = 1 << 15;
    private static final int GROWTH_FACTOR = 4;
    private static final int MAX_DICTIONARY_SIZE = 1 << 13;
    private static final int MAX_SMALL_DICTIONARY_BYTES = 16 << 10;

    /** Further combinations of NULL columns share the buffer that has all columns. */
    private static final int MAX_SHAPE_COUNT = 8;

    private final List<DataType> types;
    private final BatchSink sink;
    private final int[] workerByChannel;
    private final int maxRowCount;
    private final RowRouter router;
    private final int[] pageRows = new int[Batch.MAX_ROW_COUNT];

    /** Grouping sets and the value sets of partial aggregations alternate between such shapes. */
    private final Map<BitSet, Shape> shapesByNullColumns = new HashMap<>();

    /** The first of {@code workerByChannel} stands for rows that have no receiver. */
    ShuffleBuffer(List<DataType> types, BatchSink sink, int[] workerByChannel) {
        this.types = types;
        this.sink = sink;
        this.workerByChannel = workerByChannel;
        maxRowCount = Math.max(MIN_ROW_LIMIT, MAX_ROWS_PER_RECEIVER * workerByChannel.length);
        router = new RowRouter(workerByChannel.length);
    }

    /** A batch with a column of only NULLs comes here even for few receivers, since a mixed page would encode that column's rows. */
    static boolean isSuitable(Batch batch, int channelCount) {
        return channelCount > MIN_RECEIVER_COUNT
                || Arrays.stream(batch.columns()).anyMatch(ConstantVectors::isConstantNull);
    }

    void appendBatch(Batch batch, int[] channelIndexes) {
        BitSet nullColumns = new BitSet();
        for (int column = 0; column < types.size(); column++) {
            nullColumns.set(column, ConstantVectors.isConstantNull(batch.getColumn(column)));
        }
        if (shapesByNullColumns.size() >= MAX_SHAPE_COUNT && !shapesByNullColumns.containsKey(nullColumns)) {
            nullColumns.clear();
        }
        Shape target = shapesByNullColumns.computeIfAbsent(nullColumns, Shape::new);
        target.appendBatch(batch, channelIndexes);
        if (target.rows.getRowCount() >= maxRowCount) {
            target.sendRows();
        }
        long byteCount = 0;
        for (Shape shape : shapesByNullColumns.values()) {
            byteCount += shape.byteCount;
        }
        if (byteCount >= MAX_BYTES) {
            Collections.max(shapesByNullColumns.values(), Comparator.comparingLong(shape -> shape.byteCount))
                    .sendRows();
        }
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (Shape shape : shapesByNullColumns.values()) {
            byteCount += shape.rows.getRetainedBytes() + 2L * Integer.BYTES * shape.channels.length;
        }
        return byteCount;
    }

    void sendRows() {
        shapesByNullColumns.values().forEach(Shape::sendRows);
    }

    /** Returns the text of the rows that refer to large dictionaries, which a buffer copies row by row when another follows. */
    private static long countReferencedBytes(Batch batch) {
        long byteCount = 0;
        for (Vector column : batch.columns()) {
            if (column instanceof DictionaryVector text
                    && text.dictionary().getByteCount() > MAX_SMALL_DICTIONARY_BYTES) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    byteCount += text.getValueLength(rowIndex);
                }
            }
        }
        return byteCount;
    }

    /** The rows of the batches in which the same columns are all NULL, without those columns. */
    private final class Shape {
        private final int[] columnIndexes;
        private final BatchBuilder rows;
        private final BatchGatherer gatherer;
        private int[] channels = {};
        private long referencedBytes;
        private long byteCount;

        Shape(BitSet nullColumns) {
            columnIndexes = IntStream.range(0, types.size())
                    .filter(column -> !nullColumns.get(column))
                    .toArray();
            List<DataType> columnTypes = Columns.selectTypes(types, columnIndexes);
            rows = new BatchBuilder(columnTypes, MAX_DICTIONARY_SIZE, 0);
            gatherer = new BatchGatherer(columnTypes);
        }

        void appendBatch(Batch batch, int[] channelIndexes) {
            int rowCount = rows.getRowCount() + batch.rowCount();
            if (rowCount > channels.length) {
                growBuffers(rowCount);
            }
            System.arraycopy(channelIndexes, 0, channels, rows.getRowCount(), batch.rowCount());
            rows.appendBatch(new Batch(batch.rowCount(), Columns.selectColumns(batch, columnIndexes)));
            referencedBytes += countReferencedBytes(batch);
            byteCount = (long) Long.BYTES * Math.max(1, columnIndexes.length) * rowCount
                    + Math.max(rows.getTextBytes(), referencedBytes);
        }

        /** Allocation costs as much as the copying, so the buffers reach their final size in few steps. */
        private void growBuffers(int rowCount) {
            int previousCount = rows.getRowCount();
            long capacity = rowCount;
            if (previousCount > 0) {
                capacity = Math.min((long) MAX_BYTES * previousCount / byteCount, maxRowCount) + Batch.MAX_ROW_COUNT;
                while (capacity > (long) GROWTH_FACTOR * rowCount) {
                    capacity /= GROWTH_FACTOR;
                }
                capacity = Math.max(capacity, rowCount);
                rows.reserveCapacity((int) capacity, MAX_BYTES);
            }
            channels = Arrays.copyOf(channels, (int) capacity);
        }

        void sendRows() {
            Batch staged = rows.build();
            int[] selection = router.groupRows(channels, staged.rowCount());
            int pageRowCount = BatchSizes.computeRowLimit(byteCount, staged.rowCount());
            Vector[] page = types.stream().map(ConstantVectors::getNulls).toArray(Vector[]::new);
            for (int channel = 1; channel < workerByChannel.length; channel++) {
                int end = router.getOffset(channel) + router.getRowCount(channel);
                for (int offset = router.getOffset(channel); offset < end; offset += pageRowCount) {
                    int count = Math.min(pageRowCount, end - offset);
                    System.arraycopy(selection, offset, pageRows, 0, count);
                    Batch gathered = gatherer.gatherRows(staged.columns(), pageRows, count);
                    for (int index = 0; index < columnIndexes.length; index++) {
                        page[columnIndexes[index]] = gathered.getColumn(index);
                    }
                    sink.writeBatch(workerByChannel[channel], new Batch(count, page));
                }
            }
            rows.clear();
            referencedBytes = 0;
            byteCount = 0;
        }
    }
}
