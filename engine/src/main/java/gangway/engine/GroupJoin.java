package gangway.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.aggregate.AggregationLayout;
import gangway.engine.aggregate.SharedAggregation;
import gangway.engine.join.HashJoin;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.StreamingOperator;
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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of an inner join whose groups are the join's build rows, as in orders joined with their lines and grouped by
 * order. If the build keys turn out to be unique, the join emits each row's position in place of the group columns. The groups
 * then have one dense integer key, and their columns are read once per group. Otherwise the aggregation is an ordinary one.
 *
 * <p>Thread-safe. See journal/join-kernels.md.
 */
final class GroupJoin {
    private final PlanNode.Join joinNode;
    private final HashJoin join;
    private final int[] buildColumns;
    private final Supplier<SharedAggregation> aggregation;

    private GroupJoin(
            PlanNode.Aggregate aggregate,
            PlanNode.Join joinNode,
            int[] outputIndexes,
            int[] buildColumns,
            TaskResources resources) {
        this.joinNode = joinNode;
        this.buildColumns = buildColumns;
        join = new HashJoin(joinNode, outputIndexes, buildColumns, resources);
        aggregation = Suppliers.memoize(() -> new SharedAggregation(
                new AggregationLayout(join.emitsPositions() ? groupByPosition(aggregate) : aggregate), resources));
    }

    /** Returns null unless the group columns include all join keys, are all determined by a build row, and feed no call. */
    static @Nullable GroupJoin tryCreate(PlanNode.Aggregate aggregate, TaskResources resources) {
        PlanNode input = aggregate.input() instanceof PlanNode.Project project ? project.input() : aggregate.input();
        if (aggregate.step() != PlanNode.Aggregate.Step.SINGLE
                || !(input instanceof PlanNode.Join join)
                || join.type() != JoinType.INNER
                || join.keys().isEmpty()) {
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

    /** Valid once the join's table is built. */
    SharedAggregation getAggregation() {
        return aggregation.get();
    }

    Operator createCollector(Driver driver) {
        return getAggregation().createCollector(driver);
    }

    /** Returns the consumer of the aggregation's results, which passes them to {@code consumer} with the group columns. */
    OperatorFactory restoreGroupColumns(OperatorFactory consumer) {
        return !join.emitsPositions()
                ? consumer
                : driver -> new StreamingOperator(consumer.createOperator(driver)) {
                    private final Function<Batch, Vector[]> reader = join.createPositionReader(buildColumns);

                    @Override
                    public void processBatch(Batch batch) {
                        Vector[] results = Arrays.copyOfRange(batch.columns(), 1, batch.columns().length);
                        downstream.processBatch(new Batch(
                                batch.rowCount(), ObjectArrays.concat(reader.apply(batch), results, Vector.class)));
                    }
                };
    }

    private static PlanNode.Aggregate groupByPosition(PlanNode.Aggregate aggregate) {
        List<DataType> types = new ArrayList<>(aggregate.input().getOutputTypes());
        aggregate.groupColumns().forEach(column -> types.set(column, DataType.BIGINT));
        return new PlanNode.Aggregate(
                new PlanNode.ValuesList(types, List.of()),
                aggregate.step(),
                aggregate.groupColumns().subList(0, 1),
                aggregate.calls());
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
