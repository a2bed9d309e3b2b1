package gangway.engine;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.engine.join.HashJoin;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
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

    private final PlanNode.Aggregate aggregate;
    private final PlanNode.Join joinNode;
    private final HashJoin join;
    private final int[] buildColumns;
    private final PositionGroups groups;

    private GroupJoin(
            PlanNode.Aggregate aggregate,
            PlanNode.Join joinNode,
            int[] outputIndexes,
            int[] buildColumns,
            TaskResources resources) {
        this.aggregate = aggregate;
        this.joinNode = joinNode;
        this.buildColumns = buildColumns;
        groups = new PositionGroups(aggregate, resources);
        join = new HashJoin(joinNode, outputIndexes, buildColumns, groups::tryCreateGroups, resources);
    }

    /** Returns null unless the group columns include all join keys, are all determined by a build row, and feed no call. */
    static @Nullable GroupJoin tryCreate(PlanNode.Aggregate aggregate, TaskResources resources) {
        PlanNode input = aggregate.input() instanceof PlanNode.Project project ? project.input() : aggregate.input();
        if (!(input instanceof PlanNode.Join join)
                || join.type() != JoinType.INNER
                || join.keys().isEmpty()
                || !PositionGroups.isSupported(aggregate)) {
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
                    || (!aggregate.step().readsStates()
                            && aggregate.calls().stream().anyMatch(call -> readsColumn(call, groupColumn)))) {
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
                ? driver -> Pipeline.runPipeline(
                        groups.openReader(
                                join.createPositionReader(buildColumns), nextPosition, /* readsMatched= */ true),
                        consumer,
                        driver)
                : null;
    }

    void releaseGroups() {
        groups.releaseGroups();
        join.releaseTable();
    }

    private final class Collector implements Operator {
        private final BiConsumer<Batch, int[]> collector = groups.createCollector();
        private final int[] positions = new int[Batch.MAX_ROW_COUNT];

        @Override
        public void processBatch(Batch batch) {
            Codes.narrowCodes(
                    ((LongVector) batch.getColumn(aggregate.groupColumns().getFirst())).values(),
                    batch.rowCount(),
                    positions);
            collector.accept(batch, positions);
        }

        @Override
        public boolean needsInput() {
            return true;
        }

        @Override
        public void finish() {}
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
