package gangway.engine.join;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.key.PackedRows;
import java.util.Arrays;
import java.util.List;

/** The build columns that a join emits or tests, packed by row and stored in key order. Immutable. */
final class BuildPayload {
    private final int[] buildColumns;
    private final PayloadColumn[] columns;
    private final PackedRows rows;

    /** Stores each row of {@code input} at its element of {@code positions}. */
    BuildPayload(JoinLayout layout, BuildRows input, int[] positions, Runnable checkpoint) {
        buildColumns = layout.payloadColumns;
        columns = new PayloadColumn[buildColumns.length];
        CodeRange[] ranges = new CodeRange[columns.length];
        long[][] buffers = new long[columns.length][];
        for (int index = 0; index < columns.length; index++) {
            int buildColumn = buildColumns[index];
            columns[index] = new PayloadColumn(layout.buildTypes.get(buildColumn), input, buildColumn);
            buffers[index] = new long[Math.min(positions.length, Batch.MAX_ROW_COUNT)];
            CodeRange integerRange = input.getRange(buildColumn);
            ranges[index] = integerRange != null
                    ? integerRange
                    : measureCodes(columns[index], input.selectColumns(buildColumn), buffers[index]);
            checkpoint.run();
        }
        rows = new PackedRows(ranges, positions.length);
        LongVector[] codes = new LongVector[columns.length];
        int firstRow = 0;
        for (Batch batch : input.selectColumns(buildColumns)) {
            for (int index = 0; index < columns.length; index++) {
                codes[index] =
                        columns[index].encodeValues(batch.getColumn(index), firstRow, batch.rowCount(), buffers[index]);
            }
            rows.storeRows(codes, batch.rowCount(), positions, firstRow);
            firstRow += batch.rowCount();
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

    private static CodeRange measureCodes(PayloadColumn column, List<Batch> batches, long[] buffer) {
        CodeRange range = new CodeRange();
        int firstRow = 0;
        for (Batch batch : batches) {
            range.includeCodes(
                    column.encodeValues(batch.getColumn(0), firstRow, batch.rowCount(), buffer), batch.rowCount());
            firstRow += batch.rowCount();
        }
        return range;
    }
}
