package gangway.control.catalog;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one compaction or merge of history segments keeps of a table's past. It is derived from the version in which the job's
 * inputs were selected. A snapshot that is created later needs no row that those inputs delete.
 *
 * @param horizonMicros the table's horizon once the job has committed
 * @param commitTimesByWriteId {@link Write#timeMicros} of each input
 */
public record HistoryPlan(
        long tableId,
        long horizonMicros,
        RetainedTimes retainedTimes,
        Map<Long, Long> commitTimesByWriteId,
        long maxDeletionMicros) {
    /** {@code inputIds} are writes of {@code table} or, with {@code mergesHistory}, of its current epoch's history. */
    public static HistoryPlan create(Catalog catalog, Table table, Set<Long> inputIds, boolean mergesHistory) {
        TableHistory history = catalog.history().getHistory(table);
        Epoch epoch = history.epochs().getLast();
        CommitClock clock = catalog.history().clock();
        long horizonMicros = history.computeHorizon(clock, clock.timeMicros());
        Map<Long, Long> commitTimes = new TreeMap<>();
        long maxDeletionMicros = mergesHistory ? 0 : history.lastDeletionMicros();
        for (Write write : (mergesHistory ? epoch.deletedRows().writes() : table.writes())
                .getContents()
                .writes()) {
            if (inputIds.contains(write.writeId())) {
                commitTimes.put(write.writeId(), write.timeMicros());
                if (mergesHistory) {
                    maxDeletionMicros =
                            Math.max(maxDeletionMicros, epoch.deletedRows().getMaxDeletionMicros(write));
                }
            }
        }
        return new HistoryPlan(
                table.getId(),
                horizonMicros,
                catalog.history().getRetainedTimes(table.getId(), horizonMicros).startAt(epoch.startMicros()),
                commitTimes,
                maxDeletionMicros);
    }

    /** Returns whether a read at a retained time may need one of the rows that the inputs delete. */
    public boolean needsDeletedRows() {
        return retainedTimes.overlapsRange(getMinInsertionMicros(), maxDeletionMicros);
    }

    /** See {@link CatalogChange.AppendHistory}. */
    public CatalogChange createChange(long compactionWriteId, CatalogChange.@Nullable AppendWrite write) {
        int snapshotCount = maxDeletionMicros > retainedTimes.horizonMicros()
                ? 0
                : retainedTimes.countSnapshots(getMinInsertionMicros(), maxDeletionMicros);
        return new CatalogChange.AppendHistory(
                tableId,
                horizonMicros,
                compactionWriteId,
                write,
                getMinInsertionMicros(),
                new DeletedRows.Bound(maxDeletionMicros, snapshotCount));
    }

    private long getMinInsertionMicros() {
        return Collections.min(commitTimesByWriteId.values());
    }
}
