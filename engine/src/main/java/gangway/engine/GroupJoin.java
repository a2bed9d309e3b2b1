package gangway.engine;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.context.BatchReader;
import gangway.engine.join.HashJoin;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of an inner join whose groups are the join's build rows, as in orders joined with their lines and grouped by
 * order. If the build keys turn out to be unique, the join emits each row's position in place of the group columns. The position
 * indexes the accumulators, so no row is hashed or partitioned again, and the group columns are read once for each group.
 * Otherwise an ordinary aggregation gets the rows.
 *
 * <p>Thread-safe. See journal/join-kernels.md.
 */
final class GroupJoin {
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
    private final PlanNode.Join joinNode;
    private final HashJoin join;
    private final int[] buildColumns;
    private final MemoryReservation memory;

    /** One for each call. All drivers update them, each under its own monitor. */
    private final List<Accumulator> accumulators = new ArrayList<>();

    /** Whether the build row at each position has a match. It changes only from false to true, so its races are harmless. */
    private boolean[] isMatched = {};

    private GroupJoin(
            PlanNode.Aggregate aggregate,
            PlanNode.Join joinNode,
            int[] outputIndexes,
            int[] buildColumns,
            TaskResources resources) {
        this.aggregate = aggregate;
        this.joinNode = joinNode;
        this.buildColumns = buildColumns;
        memory = resources.createReservation();
        join = new HashJoin(joinNode, outputIndexes, buildColumns, this::tryCreateGroups, resources);
    }

    /** Returns null unless the group columns include all join keys, are all determined by a build row, and feed no call. */
    static @Nullable GroupJoin tryCreate(PlanNode.Aggregate aggregate, TaskResources resources) {
        PlanNode input = aggregate.input() instanceof PlanNode.Project project ? project.input() : aggregate.input();
        if (aggregate.step() != PlanNode.Aggregate.Step.SINGLE
                || !(input instanceof PlanNode.Join join)
                || join.type() != JoinType.INNER
                || join.keys().isEmpty()
                || !aggregate.calls().stream().allMatch(GroupJoin::hasFixedState)) {
            return null;
        }
        List<DataType> types = join.getOutputTypes();
        List<Expression> values = new ArrayList<>();
        if (aggregate.input() instanceof PlanNode.Project project) {
            values.addAll(project.expressions());
        } else {
            types.forEach(type -> values.add(new ColumnReference(values.size(), type)));
        }
        List<Integer> groupColumns = aggregate.groupColumns();
        int[] outputIndexes = new int[groupColumns.size()];
        int[] buildColumns = new int[groupColumns.size()];
        for (int index = 0; index < outputIndexes.length; index++) {
            int groupColumn = groupColumns.get(index);
            if (!(values.get(groupColumn) instanceof ColumnReference column)
                    || values.stream()
                                    .filter(value -> Expressions.containsNode(value, column::equals))
                                    .count()
                            > 1
                    || aggregate.calls().stream().anyMatch(call -> readsColumn(call, groupColumn))) {
                return null;
            }
            outputIndexes[index] = column.index();
            buildColumns[index] = findBuildColumn(join, column);
        }
        boolean groupsBuildRows = Arrays.stream(buildColumns).allMatch(column -> column >= 0)
                && join.keys().stream().allMatch(key -> Ints.contains(buildColumns, key.buildColumn()));
        return groupsBuildRows ? new GroupJoin(aggregate, join, outputIndexes, buildColumns, resources) : null;
    }

    PlanNode.Join getJoinNode() {
        return joinNode;
    }

    HashJoin getJoin() {
        return join;
    }

    /** Returns the consumer of the aggregation's input, which is that of {@code fallback} unless the join emits positions. */
    Operator createCollector(OperatorFactory fallback, Driver driver) {
        return join.emitsPositions() ? new Collector() : fallback.createOperator(driver);
    }

    /** Starts the {@link Step} that pushes the groups to {@code consumer}. */
    Step.@Nullable SharedWork startOutput(OperatorFactory consumer) {
        AtomicInteger nextPosition = new AtomicInteger();
        return join.emitsPositions()
                ? driver -> Pipeline.runPipeline(openReader(nextPosition), consumer, driver)
                : null;
    }

    void releaseGroups() {
        accumulators.clear();
        isMatched = new boolean[0];
        memory.release();
        join.releaseTable();
    }

    private boolean tryCreateGroups(int groupCount) {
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

    private BatchReader openReader(AtomicInteger nextPosition) {
        HashJoin.PositionReader groupColumns = join.createPositionReader(buildColumns);
        int[] selection = new int[Batch.MAX_ROW_COUNT];
        int[] positions = new int[Batch.MAX_ROW_COUNT];
        List<VectorBuilder> results = aggregate.calls().stream()
                .map(call -> new VectorBuilder(call.resultType()))
                .toList();
        return () -> {
            int start = nextPosition.getAndAdd(Batch.MAX_ROW_COUNT);
            int groupCount = Math.min(Batch.MAX_ROW_COUNT, isMatched.length - start);
            int count = 0;
            for (int index = 0; index < groupCount; index++) {
                selection[count] = index;
                positions[count] = start + index;
                count += isMatched[start + index] ? 1 : 0;
            }
            if (count == 0) {
                return groupCount <= 0 ? null : new Batch(0);
            }
            Vector[] columns =
                    Arrays.copyOf(groupColumns.readRows(positions, count), buildColumns.length + results.size());
            for (int index = 0; index < results.size(); index++) {
                VectorBuilder result = results.get(index);
                result.clear();
                synchronized (accumulators.get(index)) {
                    result.appendSelected(accumulators.get(index).getResults(start, groupCount), selection, 0, count);
                }
                columns[buildColumns.length + index] = result.build();
            }
            return new Batch(count, columns);
        };
    }

    private final class Collector implements Operator {
        private final List<ArgumentBinding> bindings = aggregate.calls().stream()
                .map(call -> new ArgumentBinding(call, aggregate.input().getOutputTypes()))
                .toList();
        private final int[] positions = new int[Batch.MAX_ROW_COUNT];

        @Override
        public void processBatch(Batch batch) {
            Codes.narrowCodes(
                    ((LongVector) batch.getColumn(aggregate.groupColumns().getFirst())).values(),
                    batch.rowCount(),
                    positions);
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                isMatched[positions[rowIndex]] = true;
            }
            for (int index = 0; index < bindings.size(); index++) {
                synchronized (accumulators.get(index)) {
                    bindings.get(index).addRows(accumulators.get(index), positions, batch);
                }
            }
        }

        @Override
        public boolean needsInput() {
            return true;
        }

        @Override
        public void finish() {}
    }

    private static boolean hasFixedState(AggregateCall call) {
        return call.isDecomposable()
                && !call.isDistinct()
                && FUNCTIONS.contains(call.function())
                && Columns.haveFixedSize(call.getStateTypes());
    }

    private static boolean readsColumn(AggregateCall call, int column) {
        return call.argumentColumns().contains(column)
                || call.filterColumn() == column
                || call.orderBy().stream().anyMatch(key -> key.column() == column);
    }

    /** Returns the build column that is identical to {@code output} of {@code join} in every row, or a negative number. */
    private static int findBuildColumn(PlanNode.Join join, ColumnReference output) {
        int column = join.outputColumns().get(output.index());
        TypeKind.Representation representation = output.type().getRepresentation();
        for (JoinKey key : join.keys()) {
            if (key.probeColumn() == column
                    && (representation == TypeKind.Representation.LONG
                            || representation == TypeKind.Representation.TEXT)) {
                return key.buildColumn();
            }
        }
        return column - join.probe().getOutputTypes().size();
    }
}
