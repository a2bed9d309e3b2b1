package gangway.control.catalog;

import static gangway.control.catalog.FailureDomains.countHosts;
import static gangway.control.catalog.FailureDomains.countNamedRacks;
import static gangway.control.catalog.FailureDomains.countRacks;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides which replicas have the files of one write, and whether they are enough for its commit. */
public final class DurabilityRule {
    static final int MIN_DURABLE_COUNT = 2;

    private static final String VIOLATION_HINT =
            "A commit needs two in-sync replicas, on two hosts and in two racks where there are two.";

    private final Table table;
    private final long writeId;
    private final List<Worker> workers;
    private final long activeWorkerCount;
    private final BitSet reportedWorkers = new BitSet();

    DurabilityRule(Table table, long writeId, List<Worker> workers) {
        this.table = table;
        this.writeId = writeId;
        this.workers = workers;
        activeWorkerCount = workers.stream()
                .filter(Worker::isActive)
                .limit(MIN_DURABLE_COUNT)
                .count();
    }

    /** Returns whether the live workers are enough for a write to every shard of {@code table}. */
    public static boolean isWritable(Catalog catalog, Table table) {
        DurabilityRule rule = new DurabilityRule(table, Long.MAX_VALUE, catalog.workers());
        Set<Integer> deadWorkers = findDeadWorkers(catalog.workers());
        List<ShardPlacement> placements = catalog.getPlacement(table);
        return IntStream.range(0, placements.size())
                .allMatch(shard -> rule.findViolation(shard, placements.get(shard), deadWorkers) == null);
    }

    /** Returns whether the live workers are enough for a write to {@code shard} of {@code table}. */
    static boolean isWritable(Catalog catalog, Table table, int shard) {
        DurabilityRule rule = new DurabilityRule(table, Long.MAX_VALUE, catalog.workers());
        ShardPlacement placement = catalog.getPlacement(table).get(shard);
        return rule.findViolation(shard, placement, findDeadWorkers(rule.listWorkers(placement.assignments()))) == null;
    }

    /** Returns the live replicas of {@code shard} without which the other live ones are not enough for a write. */
    public static int[] findRequiredWorkers(Catalog catalog, Table table, int shard) {
        DurabilityRule rule = new DurabilityRule(table, Long.MAX_VALUE, catalog.workers());
        ShardPlacement placement = catalog.getPlacement(table).get(shard);
        List<Worker> replicas = rule.listWorkers(placement.assignments());
        Set<Integer> deadWorkers = findDeadWorkers(replicas);
        return replicas.stream()
                .filter(Worker::isAlive)
                .mapToInt(Worker::index)
                .filter(index -> rule.findViolation(shard, placement, Sets.union(deadWorkers, Set.of(index))) != null)
                .toArray();
    }

    private static Set<Integer> findDeadWorkers(List<Worker> workers) {
        return workers.stream()
                .filter(worker -> !worker.isAlive())
                .map(Worker::index)
                .collect(Collectors.toSet());
    }

    /** Returns the workers of {@code placement} that lack {@code file}, including those assigned since its write began. */
    Set<Integer> findMissingWorkers(ShardWrite file, ShardPlacement placement) {
        reportedWorkers.clear();
        file.durableWorkers().forEach(reportedWorkers::set);
        Set<Integer> missingWorkers = Set.of();
        for (Assignment assignment : placement.assignments()) {
            int workerIndex = assignment.workerIndex();
            // A worker that has crashed since the write began may have lost its disk after the fsync.
            if (!reportedWorkers.get(workerIndex) || workers.get(workerIndex).durableSinceIndex() >= writeId) {
                missingWorkers = PersistentMaps.toSortedSet(missingWorkers).plus(workerIndex);
            }
        }
        return missingWorkers;
    }

    /** Returns the error for a shard that is not durable without {@code missingWorkers}, or null. */
    @Nullable
    SqlException findViolation(int shard, ShardPlacement placement, Set<Integer> missingWorkers) {
        List<Assignment> all = placement.assignments();
        if (missingWorkers.isEmpty() && all.size() >= activeWorkerCount) {
            return null;
        }
        List<Assignment> durable = all.stream()
                .filter(assignment -> !missingWorkers.contains(assignment.workerIndex()))
                .toList();
        List<Assignment> durableInSync = filterInSync(durable, shard);
        List<Assignment> required = placement.listRequiredReplicas(table);
        if (durable.size() >= activeWorkerCount
                && isRedundant(listWorkers(durable), listWorkers(required))
                && isRedundant(listWorkers(durableInSync), listWorkers(filterInSync(required, shard)))) {
            return null;
        }
        return new SqlException(new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "the write to shard %s of table %s is durable on %s of %s replicas, %s of them in sync"
                                .formatted(
                                        shard,
                                        table.definition().name(),
                                        durable.size(),
                                        all.size(),
                                        durableInSync.size()))
                .withHint(VIOLATION_HINT)
                .withKind(ErrorKind.UNDURABLE_WRITE));
    }

    /**
     * Returns whether {@code subset} has two workers on two hosts in two racks, or as many as {@code all} has. A worker that names
     * no rack is not needed as the second rack, or the restart in which it names one would block writes.
     */
    public static boolean isRedundant(List<Worker> subset, List<Worker> all) {
        return subset.size() >= Math.min(MIN_DURABLE_COUNT, all.size())
                && countHosts(subset, MIN_DURABLE_COUNT) >= countHosts(all, MIN_DURABLE_COUNT)
                && countRacks(subset, MIN_DURABLE_COUNT) >= countNamedRacks(all, MIN_DURABLE_COUNT);
    }

    private List<Worker> listWorkers(List<Assignment> assignments) {
        return Lists.transform(assignments, assignment -> workers.get(assignment.workerIndex()));
    }

    private List<Assignment> filterInSync(List<Assignment> assignments, int shard) {
        return assignments.stream()
                .filter(assignment -> assignment.isInSync(table, shard))
                .toList();
    }
}
