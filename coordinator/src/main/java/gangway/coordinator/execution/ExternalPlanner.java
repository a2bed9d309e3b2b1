package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.EvaluationContext;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExternalUnit;
import gangway.plan.node.WriteRules;
import gangway.planner.ExecutionTarget;
import gangway.planner.ExternalPlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans work whose first stage reads or writes object storage, and divides its units among the workers by their sizes.
 *
 * @param listCandidates gives the workers that can perform a unit; null if all can
 * @param table receives the rows, or is null if they go to the coordinator
 */
public record ExternalPlanner(
        ExternalPlans.SourceStage source,
        List<? extends ExternalUnit> units,
        @Nullable Function<ExternalUnit, List<Integer>> listCandidates,
        @Nullable TableDefinition table,
        EvaluationContext context)
        implements WritePlanner {
    /** A request to the store takes about as long as the transfer of this many bytes. */
    private static final long UNIT_OVERHEAD_BYTES = 64 << 10;

    public static ExternalPlanner createForLoad(
            ExternalPlans.SourceStage source,
            List<? extends ExternalUnit> units,
            TableDefinition table,
            EvaluationContext context) {
        return new ExternalPlanner(source, units, null, table, context);
    }

    @Override
    public WriteRules getWriteRules() {
        return WriteRules.NONE;
    }

    @Override
    public EvaluationContext getContext() {
        return context;
    }

    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        List<Integer> workers = new ArrayList<>(Ints.asList(target.layout().getLiveWorkers()));
        if (workers.isEmpty()) {
            throw new SqlException(SqlState.IO_ERROR, "the cluster has no live worker");
        }
        // Small statements would otherwise all use the first workers.
        Collections.shuffle(workers);
        return ExternalPlans.planSource(
                source,
                Ints.toArray(divideUnits(workers, target.avoidedWorkers()).keySet()),
                table,
                target);
    }

    /** Returns the units of each task of the first stage of {@code plan}. Together, they are all units, each once. */
    Map<Integer, List<ExternalUnit>> assignUnits(DistributedPlan plan) {
        return divideUnits(Ints.asList(plan.stages().getFirst().workers()), Set.of());
    }

    private Map<Integer, List<ExternalUnit>> divideUnits(List<Integer> workers, Set<Integer> avoidedWorkers) {
        if (listCandidates != null) {
            return divideAmongCandidates(workers, avoidedWorkers, listCandidates);
        }
        List<Integer> preferredWorkers = workers.stream()
                .filter(worker -> !avoidedWorkers.contains(worker))
                .toList();
        return divideInOrder(preferredWorkers.isEmpty() ? workers : preferredWorkers);
    }

    /** Each worker gets consecutive units. In turns, one worker could get all those splits of a file that have a row group. */
    private Map<Integer, List<ExternalUnit>> divideInOrder(List<Integer> workers) {
        int workerCount = Math.min(workers.size(), units.size());
        double bytesPerWorker =
                (double) (ExternalUnit.sumBytes(units) + UNIT_OVERHEAD_BYTES * units.size()) / workerCount;
        Map<Integer, List<ExternalUnit>> unitsByWorker = new HashMap<>();
        workers.subList(0, workerCount).forEach(worker -> unitsByWorker.put(worker, new ArrayList<>()));
        long precedingBytes = 0;
        for (ExternalUnit unit : units) {
            long byteCount = UNIT_OVERHEAD_BYTES + unit.countBytes();
            requireNonNull(unitsByWorker.get(workers.get((int) ((precedingBytes + byteCount / 2.0) / bytesPerWorker))))
                    .add(unit);
            precedingBytes += byteCount;
        }
        return unitsByWorker;
    }

    /** A unit whose candidates are all gone goes to another worker, which reports that it cannot perform it. */
    private Map<Integer, List<ExternalUnit>> divideAmongCandidates(
            List<Integer> workers, Set<Integer> avoidedWorkers, Function<ExternalUnit, List<Integer>> listCandidates) {
        long[] bytesByWorker = new long[Collections.max(workers) + 1];
        avoidedWorkers.stream()
                .filter(worker -> worker < bytesByWorker.length)
                .forEach(worker -> bytesByWorker[worker] = Long.MAX_VALUE / 2);
        Set<Integer> workerSet = Set.copyOf(workers);
        Map<Integer, List<ExternalUnit>> unitsByWorker = new HashMap<>();
        for (ExternalUnit unit : ImmutableList.<ExternalUnit>sortedCopyOf(
                Comparator.comparingLong(ExternalUnit::countBytes).reversed(), units)) {
            List<Integer> candidates = listCandidates.apply(unit).stream()
                    .filter(workerSet::contains)
                    .toList();
            int worker = Collections.min(
                    candidates.isEmpty() ? workers : candidates,
                    Comparator.comparingLong(candidate -> bytesByWorker[candidate]));
            bytesByWorker[worker] += UNIT_OVERHEAD_BYTES + unit.countBytes();
            unitsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(unit);
        }
        return unitsByWorker;
    }
}
