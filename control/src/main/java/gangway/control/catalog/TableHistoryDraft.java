package gangway.control.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The next {@link TableHistory} of one table, and what the commit has done to that table. */
final class TableHistoryDraft {
    /** A table that is reloaded more often than this within its retention period loses its oldest epochs. */
    private static final int MAX_EPOCH_COUNT = 256;

    final long tableId;
    final List<Epoch> epochs;
    String owner;
    long retentionMillis;
    long horizonMicros;
    long lastDeletionMicros;
    long lastAlterMicros;
    TableHistory.@Nullable Drop drop;

    boolean endsEpoch;

    /** Whether the set of files that the history or the table lists may have shrunk. */
    boolean changesFiles;

    /** Whether a compaction has removed deleted rows, for which no {@link CatalogChange.AppendHistory} has accounted yet. */
    boolean discardsRows;

    /** Whether the horizon has risen or a snapshot has been dropped. */
    boolean losesTimes;

    private Map<Integer, Integer> originalColumnIds;
    private long heldByteCount;

    TableHistoryDraft(long tableId, TableHistory history) {
        this.tableId = tableId;
        epochs = new ArrayList<>(history.epochs());
        owner = history.owner();
        retentionMillis = history.retentionMillis();
        horizonMicros = history.horizonMicros();
        lastDeletionMicros = history.lastDeletionMicros();
        lastAlterMicros = history.lastAlterMicros();
        drop = history.drop();
        heldByteCount = history.heldByteCount();
        originalColumnIds = history.originalColumnIds();
    }

    void raiseHorizon(long timeMicros) {
        losesTimes |= timeMicros > horizonMicros;
        horizonMicros = Math.max(horizonMicros, timeMicros);
    }

    void replaceLastEpoch(Epoch epoch) {
        epochs.set(epochs.size() - 1, epoch);
    }

    void linkColumn(int columnId, int earlierColumnId) {
        originalColumnIds = PersistentMaps.toSortedMap(originalColumnIds)
                .plus(columnId, originalColumnIds.getOrDefault(earlierColumnId, earlierColumnId));
    }

    /** Removes all that no retained time needs, and returns the rest; null if nothing remains of a dropped table. */
    @Nullable
    TableHistory build(Collection<NamedSnapshot> snapshots) {
        if (epochs.size() > MAX_EPOCH_COUNT) {
            raiseHorizon(epochs.get(epochs.size() - MAX_EPOCH_COUNT - 1).endMicros());
        }
        if (changesFiles || losesTimes) {
            heldByteCount = 0;
            RetainedTimes times = CatalogHistory.listRetainedTimes(snapshots, tableId, horizonMicros);
            changesFiles |= epochs.removeIf(
                    epoch -> epoch.table() != null && !times.overlapsRange(epoch.startMicros(), epoch.endMicros()));
            for (ListIterator<Epoch> iterator = epochs.listIterator(); iterator.hasNext(); ) {
                Epoch epoch = iterator.next();
                RetainedTimes epochTimes = times.startAt(epoch.startMicros());
                DeletedRows rows = epoch.deletedRows().retainTimes(epochTimes);
                changesFiles |= rows.listWrites().size()
                        < epoch.deletedRows().listWrites().size();
                iterator.set(epoch.withDeletedRows(rows));
                heldByteCount += countHeldBytes(epoch.withDeletedRows(rows), epochTimes);
            }
        }
        return epochs.isEmpty()
                ? null
                : new TableHistory(
                        owner,
                        retentionMillis,
                        horizonMicros,
                        lastDeletionMicros,
                        lastAlterMicros,
                        List.copyOf(epochs),
                        epochs.getFirst().table() == null ? Map.of() : originalColumnIds,
                        drop,
                        heldByteCount);
    }

    private static long countHeldBytes(Epoch epoch, RetainedTimes times) {
        if (epoch.table() != null) {
            return times.countSnapshots(epoch.startMicros(), epoch.endMicros()) > 0 ? epoch.getByteCount() : 0;
        }
        long byteCount = 0;
        for (Write write : epoch.deletedRows().listWrites()) {
            byteCount += epoch.deletedRows().isOnlyForSnapshots(write, times) ? write.countBytes() : 0;
        }
        return byteCount;
    }
}
