package gangway.worker.task;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.rpc.query.HistoryScan;
import gangway.storage.CompactionInputs;
import gangway.storage.StoredColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongBinaryOperator;

/**
 * Fills in the timestamps of the rows that a compaction scans, and omits the deleted rows that no retained time needs. A batch ends
 * with the row id, the insertion time and, for a history segment, the deletion time. Confined to one driver.
 */
final class RowStamper {
    private final HistoryScan.Compaction compaction;
    private final IntFunction<CompactionInputs> inputsByShard;
    private final int insertionColumn;
    private final BatchBuilder retainedRows;
    private final Map<Integer, LongBinaryOperator> deletionTimesByShard = new HashMap<>();
    private final long[] insertionTimes = new long[Batch.MAX_ROW_COUNT];
    private final long[] deletionTimes = new long[Batch.MAX_ROW_COUNT];
    private final int[] selection = new int[Batch.MAX_ROW_COUNT];
    private final LongVector zeros = new LongVector(new long[Batch.MAX_ROW_COUNT], null);

    RowStamper(HistoryScan.Compaction compaction, List<DataType> types, IntFunction<CompactionInputs> inputsByShard) {
        this.compaction = compaction;
        this.inputsByShard = inputsByShard;
        insertionColumn = types.size() - listTimeColumns(compaction.output()).size();
        retainedRows = new BatchBuilder(types);
    }

    static List<StoredColumn> listTimeColumns(HistoryScan.Output output) {
        return output == HistoryScan.Output.LIVE_ROWS
                ? List.of(StoredColumn.INSERTION_TIME)
                : List.of(StoredColumn.INSERTION_TIME, StoredColumn.DELETION_TIME);
    }

    /** Returns a batch that is valid until the next call, and that may be empty. */
    Batch stampRows(Batch batch) {
        Vector[] columns = new Vector
                [insertionColumn + listTimeColumns(compaction.output()).size()];
        Arrays.setAll(columns, batch::getColumn);
        long[] writeIds = getLongs(batch, insertionColumn - 2);
        long[] storedTimes = getLongs(batch, insertionColumn);
        // Equal timestamps take no space.
        long earliestMicros = compaction.retainedTimes().getEarliestMicros();
        long commitMicros = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            long timeMicros = storedTimes[rowIndex];
            if (timeMicros == 0) {
                if (rowIndex == 0 || storedTimes[rowIndex - 1] != 0 || writeIds[rowIndex - 1] != writeIds[rowIndex]) {
                    commitMicros = compaction.getCommitTime(writeIds[rowIndex]);
                }
                timeMicros = commitMicros;
            }
            insertionTimes[rowIndex] = Math.max(timeMicros, earliestMicros);
        }
        columns[insertionColumn] = new LongVector(insertionTimes, null);
        if (compaction.output() == HistoryScan.Output.LIVE_ROWS) {
            return new Batch(batch.rowCount(), columns);
        }
        int retainedCount = selectRetainedRows(batch);
        // Nothing refers to a deleted row, so its id need not be stored.
        columns[insertionColumn - 2] = zeros;
        columns[insertionColumn - 1] = zeros;
        columns[insertionColumn + 1] = new LongVector(deletionTimes, null);
        retainedRows.clear();
        retainedRows.appendSelected(new Batch(batch.rowCount(), columns), selection, 0, retainedCount);
        return retainedRows.build();
    }

    private int selectRetainedRows(Batch batch) {
        long[] shards = getLongs(batch, insertionColumn - 3);
        long[] writeIds = getLongs(batch, insertionColumn - 2);
        long[] rowIndexes = getLongs(batch, insertionColumn - 1);
        long[] storedTimes = getLongs(batch, insertionColumn + 1);
        int retainedCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            deletionTimes[rowIndex] = compaction.output() == HistoryScan.Output.MERGED_HISTORY
                    ? storedTimes[rowIndex]
                    : deletionTimesByShard
                            .computeIfAbsent(
                                    (int) shards[rowIndex],
                                    shard -> inputsByShard.apply(shard).indexDeletions())
                            .applyAsLong(writeIds[rowIndex], rowIndexes[rowIndex]);
            if (compaction.retainedTimes().overlapsRange(insertionTimes[rowIndex], deletionTimes[rowIndex])) {
                selection[retainedCount++] = rowIndex;
            }
        }
        return retainedCount;
    }

    private static long[] getLongs(Batch batch, int columnIndex) {
        return ((LongVector) batch.getColumn(columnIndex)).values();
    }
}
