package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether a write may commit: it must be durable, and must not conflict with a write committed meanwhile. */
final class WriteValidator {
    private static final int MIN_DURABLE_COUNT = 2;

    private final Table table;
    private final CatalogChange.AppendWrite write;
    private final List<Worker> workers;
    private final long activeWorkerCount;

    WriteValidator(Table table, CatalogChange.AppendWrite write, List<Worker> workers) {
        checkSchemaVersion(table, write.schemaVersion());
        this.table = table;
        this.write = write;
        this.workers = workers;
        activeWorkerCount = workers.stream()
                .filter(Worker::isActive)
                .limit(MIN_DURABLE_COUNT)
                .count();
    }

    static void checkSchemaVersion(Table table, int expectedVersion) {
        if (table.definition().schemaVersion() != expectedVersion) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "table %s was altered by a concurrent transaction"
                            .formatted(table.definition().name()));
        }
    }

    /** Returns the workers whose replicas count as having the file. */
    Set<Integer> validateFile(ShardWrite file) {
        Shard shard = table.shards().get(file.shard());
        if ((write.isCompaction() || file.deletedRowCount() > 0)
                && hasConflict(shard, ImmutableSet.copyOf(file.readWriteIds()))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent update of " + describeShard(file));
        }
        // A worker that has restarted since the write began may have lost its disk after the fsync.
        List<Replica> durable = new ArrayList<>();
        Set<Integer> reportedWorkers = new HashSet<>(file.durableWorkers());
        for (Replica replica : shard.replicas()) {
            if (reportedWorkers.contains(replica.workerIndex())
                    && workers.get(replica.workerIndex()).registrationIndex() < write.writeId()) {
                durable.add(replica);
            }
        }
        if (durable.size() < activeWorkerCount
                || !isRedundant(durable, shard.replicas())
                || !isRedundant(filterInSync(durable), filterInSync(shard.replicas()))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the write to %s is durable on %s of %s replicas, %s of them in sync"
                            .formatted(
                                    describeShard(file),
                                    durable.size(),
                                    shard.replicas().size(),
                                    filterInSync(durable).size()),
                    "A commit needs two in-sync replicas, on two hosts where there are two.");
        }
        return durable.stream().map(Replica::workerIndex).collect(Collectors.toSet());
    }

    /**
     * Deletions name rows by their write and index. A statement that deletes or replaces rows therefore conflicts with
     * any replacement of a write that it read, and with any deletion that it did not see and that may name those rows.
     */
    private static boolean hasConflict(Shard shard, Set<Long> readWriteIds) {
        int foundCount = 0;
        for (Segment segment : shard.segments()) {
            if (readWriteIds.contains(segment.writeId())) {
                foundCount++;
            } else if (foundCount > 0 && segment.deletedRowCount() > 0) {
                return true;
            }
        }
        return foundCount < readWriteIds.size();
    }

    /** Returns whether {@code subset} has two workers on two hosts, or as many as {@code all} has. */
    private boolean isRedundant(List<Replica> subset, List<Replica> all) {
        return subset.size() >= Math.min(MIN_DURABLE_COUNT, all.size()) && countHosts(subset) >= countHosts(all);
    }

    private long countHosts(List<Replica> replicas) {
        return replicas.stream()
                .map(replica -> workers.get(replica.workerIndex()).identity().host())
                .distinct()
                .limit(MIN_DURABLE_COUNT)
                .count();
    }

    private static List<Replica> filterInSync(List<Replica> replicas) {
        return replicas.stream().filter(Replica::isInSync).toList();
    }

    private String describeShard(ShardWrite file) {
        return "shard %s of table %s".formatted(file.shard(), table.definition().name());
    }
}
