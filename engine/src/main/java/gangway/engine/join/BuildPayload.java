package gangway.engine.join;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.key.PackedRows;
import gangway.engine.memory.PooledArrays;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The build columns that a join emits or tests, packed by row and stored in key order. Thread-safe. */
final class BuildPayload {
    /** Computes the positions of the rows of one input batch. Confined to one driver. */
    @FunctionalInterface
    interface PositionFinder {
        void findPositions(int batchIndex, int rowCount, int[] positions);
    }

    private final int[] buildColumns;
    private final PayloadColumn[] columns;
    private final PackedRows rows;
    private final AtomicInteger claimedBatchCount = new AtomicInteger();

    /** Allocates the rows of {@code input}, which {@link #storeRows} fills. */
    BuildPayload(TableLayout layout, BuildRows input, PooledArrays arrays, Runnable checkpoint) {
        buildColumns = Ints.toArray(layout.payloadColumns());
        columns = new PayloadColumn[buildColumns.length];
        CodeRange[] ranges = new CodeRange[columns.length];
        for (int index = 0; index < columns.length; index++) {
            int buildColumn = buildColumns[index];
            columns[index] = new PayloadColumn(layout.buildTypes().get(buildColumn), input, buildColumn);
            CodeRange knownRange = input.getRange(buildColumn);
            if (knownRange == null) {
                knownRange = columns[index].findCodeRange(input.hasNullFlags(buildColumn));
            }
            ranges[index] =
                    knownRange != null ? knownRange : measureCodes(columns[index], input.selectColumns(buildColumn));
            checkpoint.run();
        }
        rows = new PackedRows(ranges, input.getRowCount(), arrays);
    }

    /** Stores the batches of {@code input} that no other driver has claimed. */
    void storeRows(BuildRows input, PositionFinder finder, Runnable checkpoint) {
        if (columns.length == 0) {
            return;
        }
        List<Batch> batches = input.selectColumns(buildColumns);
        int[] positions = new int[Math.min(input.getRowCount(), Batch.MAX_ROW_COUNT)];
        long[][] buffers = new long[columns.length][positions.length];
        LongVector[] codes = new LongVector[columns.length];
        PackedRows.Writer writer = rows.createWriter();
        for (int batchIndex = claimedBatchCount.getAndIncrement();
                batchIndex < batches.size();
                batchIndex = claimedBatchCount.getAndIncrement()) {
            Batch batch = batches.get(batchIndex);
            for (int index = 0; index < columns.length; index++) {
                codes[index] = columns[index].encodeValues(
                        batch.getColumn(index), batchIndex, batch.rowCount(), buffers[index]);
            }
            finder.findPositions(batchIndex, batch.rowCount(), positions);
            writer.storeRows(codes, batch.rowCount(), positions);
            checkpoint.run();
        }
    }

    long getRetainedBytes() {
        long retainedBytes = rows.getRetainedBytes();
        for (PayloadColumn column : columns) {
            retainedBytes += column.getRetainedBytes();
        }
        return retainedBytes;
    }

    Reader createReader() {
        return new Reader();
    }

    /** Reads build rows by position. Confined to one driver. */
    final class Reader {
        private final PackedRows.Reader packedRows = rows.createReader();
        private final PayloadColumn.Decoder[] decoders = new PayloadColumn.Decoder[columns.length];
        private int loadedCount;

        private Reader() {
            Arrays.setAll(decoders, index -> columns[index].createDecoder());
        }

        void loadRows(int[] positions, int count) {
            packedRows.loadRows(positions, count);
            loadedCount = count;
        }

        /** Returns a column of the loaded rows, valid until the next load. */
        Vector getColumn(int buildColumn) {
            int index = Ints.indexOf(buildColumns, buildColumn);
            return decoders[index].decodeValues(packedRows.getCodes(index), loadedCount);
        }
    }

    private static CodeRange measureCodes(PayloadColumn column, List<Batch> batches) {
        long[] buffer = {};
        CodeRange range = new CodeRange();
        int batchIndex = 0;
        for (Batch batch : batches) {
            buffer = Buffers.ensureCapacity(buffer, batch.rowCount());
            range.includeCodes(
                    column.encodeValues(batch.getColumn(0), batchIndex++, batch.rowCount(), buffer), batch.rowCount());
        }
        return range;
    }
}
