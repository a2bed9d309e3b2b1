package gangway.engine.join;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.vector.Columns;
import java.io.Reader;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The input of a {@link JoinTable}. Building a table takes several passes over it, so integers are packed while they are
 * in the CPU cache. One thread appends; afterwards each view may be read on its own thread.
 */
final class BuildRows {
    private static final int SAMPLED_ROW_COUNT = 256;
    private static final int SAMPLED_BATCH_COUNT = 8;

    private final BuildColumn[] columns;

    /** The index of each batch's first row, and the row count. */
    private final List<Integer> batchOffsets = new ArrayList<>(List.of(0));

    BuildRows(List<DataType> types) {
        columns = new BuildColumn[types.size()];
        Arrays.setAll(columns, columnIndex -> new BuildColumn(types.get(columnIndex)));
    }

    void appendBatch(Batch batch) {
        if (batch.rowCount() > 0) {
            batchOffsets.add(Math.addExact(getRowCount(), batch.rowCount()));
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                columns[columnIndex].appendVector(batch.getColumn(columnIndex), batch.rowCount());
            }
        }
    }

    /** Takes over the rows of {@code other}, which must not be used again. */
    void absorbRows(BuildRows other) {
        int firstRow = getRowCount();
        for (int offset : Iterables.skip(other.batchOffsets, 1)) {
            batchOffsets.add(Math.addExact(firstRow, offset));
        }

        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].absorbColumn(other.columns[columnIndex]);
        }
    }

    /** No row can be read afterwards. */
    void recycleBlocks() {
        Arrays.asList(columns).forEach(BuildColumn::recycleBlocks);
    }

    int getRowCount() {
        return batchOffsets.getLast();
    }

    int getFirstRow(int batchIndex) {
        return batchOffsets.get(batchIndex);
    }

    long getRetainedBytes() {
        long retainedBytes = 0;
        for (BuildColumn column : columns) {
            retainedBytes += column.getRetainedBytes();
        }
        return retainedBytes;
    }

    long estimatePayloadBytes(int columnIndex) {
        return columns[columnIndex].estimatePayloadBytes(getRowCount());
    }

    /** Returns the range of a column, or null unless every batch holds it as a {@link LongVector}. */
    @Nullable
    CodeRange getRange(int columnIndex) {
        return columns[columnIndex].getRange();
    }

    boolean hasNullFlags(int columnIndex) {
        return columns[columnIndex].hasNullFlags();
    }

    /** Returns the number of values in a sample of a column if most of them repeat, and otherwise the row count. */
    int estimateDistinctCount(int columnIndex, DataType type) {
        List<Batch> batches = selectColumns(columnIndex);
        int batchStep = Math.ceilDiv(batches.size(), SAMPLED_BATCH_COUNT);
        int rowStep = Math.ceilDiv(getRowCount(), SAMPLED_ROW_COUNT * batchStep) | 1;
        Set<@Nullable Object> values = new HashSet<>();
        int sampledCount = 0;
        for (int batchIndex = 0; batchIndex < batches.size(); batchIndex += batchStep) {
            Batch batch = batches.get(batchIndex);
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex += rowStep, sampledCount++) {
                values.add(Values.getValue(type, batch.getColumn(0), rowIndex));
            }
        }
        return values.size() <= sampledCount / 2 ? values.size() : getRowCount();
    }

    /** Returns a view of some columns. An element is valid until the next access to the view. */
    List<Batch> selectColumns(int... columnIndexes) {
        BuildColumn.Reader[] readers = new BuildColumn.Reader[columnIndexes.length];
        Arrays.setAll(readers, index -> columns[columnIndexes[index]].new Reader());
        return new AbstractList<>() {
            @Override
            public Batch get(int batchIndex) {
                int count = getFirstRow(batchIndex + 1) - getFirstRow(batchIndex);
                Vector[] vectors = new Vector[readers.length];
                Arrays.setAll(vectors, index -> readers[index].readVector(batchIndex, count));
                return new Batch(count, vectors);
            }

            @Override
            public int size() {
                return batchOffsets.size() - 1;
            }
        };
    }

    /** Like {@link #selectColumns}, for all columns. */
    List<Batch> getBatches() {
        return selectColumns(Columns.createRange(0, columns.length));
    }
}
