package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.Columns;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a {@link JoinTable}. Building a table takes several passes over it, so the integers of full batches are
 * packed while they are in the CPU cache. Not thread-safe.
 */
final class BuildRows {
    private final List<DataType> types;
    private final BuildColumn[] columns;
    private final List<Integer> batchRowCounts = new ArrayList<>();
    private @Nullable BatchBuffer stagedRows;
    private long unpackedBytes;
    private int rowCount;

    BuildRows(List<DataType> types) {
        this.types = types;
        columns = new BuildColumn[types.size()];
        Arrays.setAll(columns, _ -> new BuildColumn());
    }

    /** Appends the rows at the first {@code count} indexes of {@code selection} or, if it is null, the first rows. */
    void appendRows(Batch batch, int @Nullable [] selection, int count) {
        rowCount = Math.addExact(rowCount, count);
        for (int offset = 0; offset < count; ) {
            if (stagedRows == null) {
                stagedRows = new BatchBuffer(types, 0);
            }
            offset += stagedRows.appendRows(batch, selection, offset, count - offset);
            if (stagedRows.isFull()) {
                storeBatch(stagedRows, true);
            }
        }
    }

    /** Takes over the rows of {@code other}, which must not be used again. */
    void absorbRows(BuildRows other) {
        other.storeStagedRows();
        rowCount = Math.addExact(rowCount, other.rowCount);
        unpackedBytes += other.unpackedBytes;
        batchRowCounts.addAll(other.batchRowCounts);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].absorbColumn(other.columns[columnIndex]);
        }
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the size of the rows without packing, which bounds both their memory and that of a table's payload. */
    long getUnpackedBytes() {
        return unpackedBytes + (stagedRows == null ? 0 : stagedRows.getRetainedBytes());
    }

    /** Returns the range of a column, or null unless every batch holds it as a {@link LongVector}. */
    @Nullable
    CodeRange getRange(int columnIndex) {
        storeStagedRows();
        return columns[columnIndex].getRange();
    }

    /** Returns a view of some columns. An element is valid until the next access to any view of the same column. */
    List<Batch> selectColumns(int... columnIndexes) {
        storeStagedRows();
        return new AbstractList<>() {
            @Override
            public Batch get(int batchIndex) {
                int count = batchRowCounts.get(batchIndex);
                Vector[] vectors = new Vector[columnIndexes.length];
                Arrays.setAll(vectors, index -> columns[columnIndexes[index]].readVector(batchIndex, count));
                return new Batch(count, vectors);
            }

            @Override
            public int size() {
                return batchRowCounts.size();
            }
        };
    }

    /** Like {@link #selectColumns}, for all columns. */
    List<Batch> getBatches() {
        return selectColumns(Columns.createRange(0, columns.length));
    }

    private void storeStagedRows() {
        if (stagedRows != null && stagedRows.getRowCount() > 0) {
            storeBatch(stagedRows, false);
        }
        stagedRows = null;
    }

    private void storeBatch(BatchBuffer buffer, boolean isBufferReused) {
        Batch batch = buffer.build();
        batchRowCounts.add(batch.rowCount());
        unpackedBytes += buffer.getRetainedBytes();
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            if (isBufferReused && batch.getColumn(columnIndex) instanceof LongVector integers) {
                columns[columnIndex].packVector(integers, batch.rowCount());
            } else {
                columns[columnIndex].retainVector(batch.getColumn(columnIndex), batch.rowCount());
                buffer.detachColumn(columnIndex, isBufferReused ? batch.rowCount() : 0);
            }
        }
        buffer.clear();
    }
}
