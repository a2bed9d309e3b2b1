package gangway.engine;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.context.BatchReader;
import gangway.engine.join.HashJoin;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.plan.node.PartialLayout;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The groups of an aggregation, indexed by the position of a join's build row, so that no row is hashed again. Thread-safe. */
final class PositionGroups {
    /** Fewer groups fit in each driver's own table, which needs no lock. */
    private static final int MIN_GROUP_COUNT = 1 << 14;

    /** Covers the largest state, a 128-bit sum with its scale and count. */
    private static final int BYTES_PER_STATE = 32;

    private static final Set<AggregateFunction> FUNCTIONS = EnumSet.of(
            AggregateFunction.COUNT,
            AggregateFunction.SUM,
            AggregateFunction.AVG,
            AggregateFunction.MIN,
            AggregateFunction.MAX);

    private final PlanNode.Aggregate aggregate;
    private final MemoryReservation memory;

    /** One for each call. All drivers update them, each under its own monitor. */
    private final List<Accumulator> accumulators = new ArrayList<>();

    /** Whether each group has a row. It changes only from false to true, so its races are harmless. */
    private boolean[] isMatched = {};

    PositionGroups(PlanNode.Aggregate aggregate, TaskResources resources) {
        this.aggregate = aggregate;
        memory = resources.createReservation();
    }

    /** Returns whether {@code aggregate} computes results from rows or states, with states of a fixed size. */
    static boolean isSupported(PlanNode.Aggregate aggregate) {
        return (aggregate.step() == PlanNode.Aggregate.Step.SINGLE || aggregate.step() == PlanNode.Aggregate.Step.FINAL)
                && Iterables.all(
                        aggregate.calls(),
                        call -> call.isDecomposable()
                                && !call.isDistinct()
                                && FUNCTIONS.contains(call.function())
                                && Columns.haveFixedSize(call.getStateTypes()));
    }

    /** Returns false if there are too few groups, or too many for the memory. */
    boolean tryCreateGroups(int groupCount) {
        if (groupCount < MIN_GROUP_COUNT
                || !memory.tryResize(
                        (1L + (long) BYTES_PER_STATE * aggregate.calls().size()) * groupCount)) {
            return false;
        }
        isMatched = new boolean[groupCount];
        aggregate.calls().forEach(call -> accumulators.add(Accumulators.create(call)));
        accumulators.forEach(accumulator -> accumulator.growGroups(groupCount));
        return true;
    }

    /** Returns a consumer of input batches, each with the position of every row. It is confined to one driver. */
    BiConsumer<Batch, int[]> createCollector() {
        List<CallInput> inputs = IntStream.range(0, aggregate.calls().size())
                .mapToObj(this::createCallInput)
                .toList();
        return (batch, positions) -> {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                isMatched[positions[rowIndex]] = true;
            }
            for (int index = 0; index < inputs.size(); index++) {
                synchronized (accumulators.get(index)) {
                    inputs.get(index).addRows(accumulators.get(index), positions, batch);
                }
            }
        };
    }

    private interface CallInput {
        void addRows(Accumulator accumulator, int[] positions, Batch batch);
    }

    private CallInput createCallInput(int callIndex) {
        List<DataType> inputTypes = aggregate.input().getOutputTypes();
        if (!aggregate.step().readsStates()) {
            return new ArgumentBinding(aggregate.calls().get(callIndex), inputTypes)::addRows;
        }
        int[] stateColumns = Ints.toArray(
                PartialLayout.of(inputTypes.subList(0, aggregate.groupColumns().size()), aggregate.calls())
                        .stateColumns()
                        .get(callIndex));
        return (accumulator, positions, batch) -> ((MergeableAccumulator) accumulator)
                .addStates(positions, Columns.selectColumns(batch, stateColumns), batch.rowCount());
    }

    /**
     * Returns a reader of the build columns followed by the results, for the positions that it claims from {@code nextPosition}.
     *
     * @param readsMatched false to read the positions without a row, with NULL results
     */
    BatchReader openReader(HashJoin.PositionReader buildRows, AtomicInteger nextPosition, boolean readsMatched) {
        int[] selection = new int[Batch.MAX_ROW_COUNT];
        int[] positions = new int[Batch.MAX_ROW_COUNT];
        List<VectorBuilder> builders = aggregate.calls().stream()
                .map(call -> new VectorBuilder(call.resultType()))
                .toList();
        return () -> {
            int start = nextPosition.getAndAdd(Batch.MAX_ROW_COUNT);
            int groupCount = Math.min(Batch.MAX_ROW_COUNT, isMatched.length - start);
            int count = 0;
            for (int index = 0; index < groupCount; index++) {
                selection[count] = index;
                positions[count] = start + index;
                count += isMatched[start + index] == readsMatched ? 1 : 0;
            }
            if (count == 0) {
                return groupCount <= 0 ? null : new Batch(0);
            }
            Vector[] results = new Vector[builders.size()];
            for (int index = 0; index < results.length; index++) {
                VectorBuilder builder = builders.get(index);
                if (readsMatched) {
                    builder.clear();
                    synchronized (accumulators.get(index)) {
                        builder.appendSelected(
                                accumulators.get(index).getResults(start, groupCount), selection, 0, count);
                    }
                }
                while (builder.getRowCount() < count) {
                    builder.appendNull();
                }
                results[index] = builder.build();
            }
            return new Batch(count, Columns.concatenateColumns(buildRows.readRows(positions, count), results));
        };
    }

    void releaseGroups() {
        accumulators.clear();
        isMatched = new boolean[0];
        memory.release();
    }
}
