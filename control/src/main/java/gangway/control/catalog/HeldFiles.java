package gangway.control.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lists the files that only history needs among the retained files of their groups, with no removal version. They are thereby
 * compared, repaired and moved like all others.
 */
record HeldFiles(CatalogDraft draft) {
    /** Holds the retained files of a table that {@code epochs} list, and lets the others be released. */
    void updateFiles(long tableId, List<Epoch> epochs) {
        Map<Long, BitSet> listedShards = indexShards(Iterables.concat(Lists.transform(epochs, Epoch::listWrites)));
        Table table = draft.tables.get(tableId);
        // UNDROP makes held files current again.
        Map<Long, BitSet> currentShards = table == null
                ? Map.of()
                : indexShards(table.writes().getContents().writes());
        for (PlacementGroup group : draft.groups.asMap().values()) {
            List<RetainedWrite> updated = new ArrayList<>();
            for (RetainedWrite write : group.getRetainedWrites(tableId)) {
                BitSet released = BitSet.valueOf(write.shardBitmap());
                released.andNot(currentShards.getOrDefault(write.writeId(), new BitSet()));
                BitSet held = (BitSet) released.clone();
                held.and(listedShards.getOrDefault(write.writeId(), new BitSet()));
                released.andNot(held);
                addWrite(updated, write, held, RetainedWrite.HELD);
                addWrite(updated, write, released, Math.min(write.removalVersion(), draft.version));
            }
            if (!group.getRetainedWrites(tableId).isEmpty()) {
                draft.groups.setRetainedWrites(group.id(), tableId, List.copyOf(updated));
            }
        }
    }

    /** Adds the files of a new history segment. */
    void addFiles(Table table, long writeId, List<ShardWrite> files) {
        BitSet shards = new BitSet();
        files.forEach(file -> shards.set(file.shard()));
        List<RetainedWrite> writes =
                new ArrayList<>(draft.groups.getGroup(table.groupId()).getRetainedWrites(table.getId()));
        writes.add(new RetainedWrite(writeId, draft.version, RetainedWrite.HELD, shards.toLongArray()));
        draft.groups.setRetainedWrites(table.groupId(), table.getId(), List.copyOf(writes));
    }

    /** The rule before cluster version 2. Throws if the worker of {@code removed} is alive, and has the only live copy of a held file of {@code shard}. */
    void checkRemoval(PlacementGroup group, int shard, Assignment removed) {
        Worker worker = draft.getWorkers().get(removed.workerIndex());
        List<Assignment> others = group.shards().get(shard).assignments().stream()
                .filter(other -> other.workerIndex() != worker.index()
                        && draft.getWorkers().get(other.workerIndex()).isAlive())
                .toList();
        if (!worker.isAlive() || others.stream().anyMatch(Assignment::isComplete)) {
            return;
        }
        group.retainedWritesByTable().forEach((tableId, writes) -> {
            for (RetainedWrite write : writes) {
                if (write.isHeld()
                        && write.hasShard(shard)
                        && removed.hasFile(tableId, write)
                        && others.stream().noneMatch(other -> other.hasFile(tableId, write))) {
                    throw new SqlException(
                            SqlState.OBJECT_IN_USE,
                            "cannot drop worker \"%s\" because it has the only live copy of a table's history"
                                    .formatted(worker.getName()),
                            "Drain it first with ALTER NODE ... DRAIN.");
                }
            }
        });
    }

    /** Removes the epochs whose files are lost with {@code group}, so that a read of their times fails. Throws if a snapshot has one. */
    void forgetGroup(PlacementGroup group) {
        for (long tableId : group.retainedWritesByTable().keySet()) {
            TableHistoryDraft history = draft.history.findTable(tableId);
            if (history != null) {
                Predicate<Epoch> isLost =
                        epoch -> epoch.table() != null && epoch.table().groupId() == group.id();
                for (NamedSnapshot snapshot : draft.history.snapshots.asMap().values()) {
                    if (snapshot.hasTable(tableId)
                            && history.epochs.stream()
                                    .filter(isLost)
                                    .anyMatch(epoch -> epoch.containsTime(snapshot.timeMicros()))) {
                        throw new SqlException(
                                SqlState.OBJECT_IN_USE,
                                "cannot drop the worker because a shard of snapshot \"%s\" has no other live replica"
                                        .formatted(snapshot.name()),
                                "Start the workers again or, if their disks are lost, drop the snapshot.");
                    }
                }
                history.epochs.removeIf(isLost);
                history.changesFiles = true;
            }
        }
    }

    private static void addWrite(List<RetainedWrite> writes, RetainedWrite write, BitSet shards, long removalVersion) {
        if (!shards.isEmpty()) {
            writes.add(new RetainedWrite(write.writeId(), write.commitVersion(), removalVersion, shards.toLongArray()));
        }
    }

    static Map<Long, BitSet> indexShards(Iterable<Write> writes) {
        Map<Long, BitSet> shardsByWriteId = new HashMap<>();
        for (Write write : writes) {
            shardsByWriteId.computeIfAbsent(write.writeId(), _ -> new BitSet()).or(BitSet.valueOf(write.shardBitmap()));
        }
        return shardsByWriteId;
    }
}
