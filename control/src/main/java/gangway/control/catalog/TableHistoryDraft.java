package gangway.control.catalog;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The next {@link TableHistory} of one table, and what the commit has done to that table. */
final class TableHistoryDraft {
    /** A table that is reloaded more often than this within its retention period loses its oldest epochs. */
    private static final int MAX_EPOCH_COUNT = 256;

    /** Likewise for the renames and widenings of one epoch. It exceeds the number of a table's columns. */
    private static final int MAX_NAME_CHANGE_COUNT = 2000;

    final long tableId;
    final List<Epoch> epochs;
    String owner;
    long retentionMillis;
    long horizonMicros;
    long lastDeletionMicros;
    long lastAlterMicros;
    TableHistory.@Nullable Drop drop;

    /** The table as the commit has dropped it, if the commit retains the files of its own writes. */
    @Nullable
    Table droppedTable;

    boolean endsEpoch;

    /** Whether the set of files that the history or the table lists may have shrunk. */
    boolean changesFiles;

    /** Whether a compaction has removed deleted rows, for which no {@link CatalogChange.AppendHistory} has accounted yet. */
    boolean discardsRows;

    /** Whether the horizon has risen or a snapshot has been dropped. */
    boolean losesTimes;

    private Map<Integer, Integer> originalColumnIds;
    private long byteCount;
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
        byteCount = history.byteCount();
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

    void addNameChanges(List<EarlierNames.Change> changes) {
        EarlierNames names = epochs.getLast().getEarlierNames().addChanges(changes);
        replaceLastEpoch(epochs.getLast().withEarlierNames(names));
        int excessCount = names.changes().size() - MAX_NAME_CHANGE_COUNT;
        // An open transaction must not hide its table's history from itself.
        if (excessCount > 0 && names.changes().get(excessCount - 1).endMicros() != Long.MAX_VALUE) {
            raiseHorizon(names.changes().get(excessCount - 1).endMicros());
        }
        losesTimes = true;
    }

    void linkColumn(int columnId, int earlierColumnId) {
        originalColumnIds = PersistentMaps.toSortedMap(originalColumnIds)
                .plus(columnId, originalColumnIds.getOrDefault(earlierColumnId, earlierColumnId));
    }

    /** Removes all that no retained time needs, and returns the rest; null if nothing remains of a dropped table. */
    @Nullable
    TableHistory build(Collection<NamedSnapshot> snapshots, @Nullable Table table) {
        if (epochs.size() > MAX_EPOCH_COUNT) {
            raiseHorizon(epochs.get(epochs.size() - MAX_EPOCH_COUNT - 1).endMicros());
        }
        if (changesFiles || losesTimes) {
            heldByteCount = 0;
            RetainedTimes times = CatalogHistory.listRetainedTimes(snapshots, tableId, horizonMicros);
            changesFiles |= epochs.removeIf(epoch -> !epoch.isRetained(times));
            for (ListIterator<Epoch> iterator = epochs.listIterator(); iterator.hasNext(); ) {
                Epoch epoch = iterator.next();
                RetainedTimes epochTimes = times.startAt(epoch.startMicros());
                DeletedRows rows = epoch.deletedRows().retainTimes(epochTimes);
                changesFiles |= rows.listWrites().size()
                        < epoch.deletedRows().listWrites().size();
                iterator.set(epoch.withDeletedRows(rows)
                        .withEarlierNames(epoch.getEarlierNames().retainTimes(epochTimes, epoch.startMicros())));
                if (epoch.table() == null) {
                    heldByteCount += countHeldBytes(rows, epochTimes);
                }
            }
            byteCount = countUnsharedBytes(epochs, table);
            heldByteCount += countUnsharedBytes(
                    epochs.stream()
                            .filter(epoch -> epoch.table() != null
                                    && times.countSnapshots(epoch.startMicros(), epoch.endMicros()) > 0)
                            .toList(),
                    table);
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
                        byteCount,
                        heldByteCount);
    }

    private static long countHeldBytes(DeletedRows rows, RetainedTimes times) {
        return rows.listWrites().stream()
                .filter(write -> rows.isOnlyForSnapshots(write, times))
                .mapToLong(Write::countBytes)
                .sum();
    }

    /** Counts each file once, and none that {@code table} has. A later version of a write has a subset of its segments. */
    private static long countUnsharedBytes(List<Epoch> countedEpochs, @Nullable Table table) {
        long byteCount = 0;
        Map<Long, Write> laterWrites = new HashMap<>();
        if (table != null && Iterables.any(countedEpochs, epoch -> epoch.table() != null)) {
            table.writes().getContents().writes().forEach(write -> laterWrites.put(write.writeId(), write));
        }
        for (Epoch epoch : countedEpochs.reversed()) {
            byteCount += epoch.getByteCount();
            for (Write write : epoch.table() == null
                    ? List.<Write>of()
                    : epoch.table().writes().getContents().writes()) {
                Write later = laterWrites.put(write.writeId(), write);
                byteCount -= later == null ? 0 : later.countBytes();
            }
        }
        return byteCount;
    }
}
