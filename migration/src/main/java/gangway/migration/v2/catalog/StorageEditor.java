package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Applies the changes of writes and replicas. Those that the leader proposes never fail; they may be obsolete. */
final class StorageEditor {
    private record ShardId(long tableId, int shard) {}

    private final CatalogDraft draft;

    StorageEditor(CatalogDraft draft) {
        this.draft = draft;
    }

    void applyChange(CatalogChange.StorageChange change) {
        switch (change) {
            case CatalogChange.AppendWrite write -> appendWrite(write);
            case CatalogChange.RequireWrites(long tableId, Set<Long> writeIds) -> {
                Table table = draft.requireTable(tableId);
                if (!table.shards().stream().allMatch(shard -> writeIds.containsAll(shard.getWriteIdSet()))) {
                    throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to a concurrent write to table "
                                    + table.definition().name());
                }
            }
            case CatalogChange.TruncateTable(long tableId) -> {
                Table table = draft.requireTable(tableId);
                List<Shard> shards = table.shards().stream()
                        .map(shard -> new Shard(List.of(), shard.replicas())
                                .mapReplicas(replica -> replica.withMissingWriteIds(Set.of())))
                        .toList();
                draft.putTable(table.withData(shards, Map.of()));
            }
            case CatalogChange.AssignShard(long tableId, int shardIndex, List<Integer> workerIndexes) -> {
                if (workerIndexes.stream()
                        .noneMatch(index -> draft.getWorkers().get(index).membership() == Worker.Membership.DROPPED)) {
                    mapShard(
                            new ShardId(tableId, shardIndex),
                            shard -> shard.assignWorkers(workerIndexes, draft.version));
                }
            }
            case CatalogChange.ReportFiles report -> reportFiles(report);
        }
    }

    void removeReplicas(Worker worker) {
        for (Table table : List.copyOf(draft.tables.asMap().values())) {
            List<Shard> shards = new ArrayList<>();
            for (Shard shard : table.shards()) {
                List<Replica> others = shard.replicas().stream()
                        .filter(replica -> replica.workerIndex() != worker.index())
                        .toList();
                if (others.size() < shard.replicas().size()
                        && others.stream()
                                .noneMatch(replica -> replica.isInSync()
                                        && !replica.isRetiring()
                                        && draft.getWorkers()
                                                .get(replica.workerIndex())
                                                .isAlive())) {
                    throw new SqlException(
                            SqlState.OBJECT_IN_USE,
                            "cannot drop worker \"%s\" because shard %s of table %s has no other live, in-sync replica"
                                    .formatted(
                                            worker.getName(),
                                            shards.size(),
                                            table.definition().name()),
                            "Drain it first with ALTER NODE ... DRAIN.");
                }
                shards.add(new Shard(shard.segments(), others));
            }
            draft.putTable(table.withData(shards, table.statistics()));
        }
    }

    private void appendWrite(CatalogChange.AppendWrite write) {
        Table table = draft.requireTable(write.tableId());
        WriteValidator validator = new WriteValidator(table, write, draft.getWorkers());
        List<Shard> shards = new ArrayList<>(table.shards());
        for (ShardWrite file : write.shards()) {
            Set<Integer> durableWorkers = validator.validateFile(file);
            shards.set(file.shard(), addSegment(shards.get(file.shard()), write, file, durableWorkers));
        }
        Map<Integer, ColumnStatistics> statistics = new TreeMap<>(table.statistics());
        if (!write.isCompaction()) {
            write.statistics().forEach((columnId, added) -> statistics.merge(columnId, added, ColumnStatistics::merge));
        }
        draft.putTable(table.withData(shards, statistics));
    }

    private static Shard addSegment(
            Shard shard, CatalogChange.AppendWrite write, ShardWrite file, Set<Integer> durableWorkers) {
        Set<Long> replacedWriteIds = write.isCompaction() ? ImmutableSet.copyOf(file.readWriteIds()) : Set.of();
        List<Segment> segments = new ArrayList<>(shard.segments());
        int firstReplacedIndex = Iterables.indexOf(segments, segment -> replacedWriteIds.contains(segment.writeId()));
        segments.removeIf(segment -> replacedWriteIds.contains(segment.writeId()));
        segments.add(
                firstReplacedIndex < 0 ? segments.size() : firstReplacedIndex,
                new Segment(write.writeId(), file.rowCount(), file.deletedRowCount(), file.byteCount()));
        List<Replica> replicas = new ArrayList<>();
        for (Replica replica : shard.replicas()) {
            Set<Long> missing = Sets.difference(replica.missingWriteIds(), replacedWriteIds);
            replicas.add(replica.withMissingWriteIds(
                    durableWorkers.contains(replica.workerIndex())
                            ? missing
                            : Sets.union(missing, Set.of(write.writeId()))));
        }
        return new Shard(segments, replicas);
    }

    private void reportFiles(CatalogChange.ReportFiles report) {
        groupByShard(report.storedFiles())
                .forEach((shardId, writeIds) -> mapShard(
                        shardId, shard -> shard.mapReplicas(replica -> markStored(replica, report, writeIds))));
        groupByShard(report.lostFiles())
                .forEach((shardId, writeIds) -> mapShard(shardId, shard -> {
                    Set<Long> lostWriteIds = Sets.intersection(writeIds, shard.getWriteIdSet());
                    return shard.mapReplicas(replica -> markLost(replica, report, lostWriteIds));
                }));
    }

    /** A report from before the replica's assignment or latest loss may describe files that are gone again. */
    private static Replica markStored(Replica replica, CatalogChange.ReportFiles report, Set<Long> writeIds) {
        if (replica.workerIndex() != report.workerIndex() || report.catalogVersion() < replica.validFromVersion()) {
            return replica;
        }
        return replica.withMissingWriteIds(Sets.difference(replica.missingWriteIds(), writeIds));
    }

    private Replica markLost(Replica replica, CatalogChange.ReportFiles report, Set<Long> writeIds) {
        if (replica.workerIndex() != report.workerIndex()
                || replica.missingWriteIds().containsAll(writeIds)) {
            return replica;
        }
        return new Replica(
                replica.workerIndex(),
                Sets.union(replica.missingWriteIds(), writeIds),
                replica.isRetiring(),
                draft.version);
    }

    private void mapShard(ShardId shardId, UnaryOperator<Shard> function) {
        Table table = draft.tables.get(shardId.tableId());
        if (table != null) {
            draft.putTable(table.mapShard(shardId.shard(), function));
        }
    }

    private static Map<ShardId, Set<Long>> groupByShard(List<FileId> files) {
        Map<ShardId, Set<Long>> writeIdsByShard = new LinkedHashMap<>();
        for (FileId file : files) {
            writeIdsByShard
                    .computeIfAbsent(new ShardId(file.tableId(), file.shard()), _ -> new LinkedHashSet<>())
                    .add(file.writeId());
        }
        return writeIdsByShard;
    }
}
