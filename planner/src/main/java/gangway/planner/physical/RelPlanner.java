package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.plan.node.PlanNode.Limit;
import gangway.plan.node.SortKey;
import gangway.planner.relational.ExpandRel;
import gangway.planner.relational.ExpressionValues;
import gangway.planner.relational.GangwayTableScan;
import gangway.planner.relational.MarkJoin;
import gangway.planner.relational.ProjectSetRel;
import gangway.planner.relational.RecursionRel;
import gangway.planner.relational.RexBridge;
import gangway.planner.relational.SharedRel;
import gangway.planner.relational.TypeBridge;
import gangway.planner.relational.WindowRel;
import gangway.planner.relational.WorkTableRel;
import gangway.planner.rewrite.Predicates;
import gangway.planner.rewrite.Rels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Plans a logical tree bottom-up. Each node requests from its inputs only the fields that it and its parent use. */
final class RelPlanner {
    private final PlanContext context;
    private final SourcePlanner sources;

    /** Whether this plans a recursive term, all of whose operators must run in one task. */
    private final boolean isRecursiveTerm;

    RelPlanner(PlanContext context, SourcePlanner sources) {
        this(context, sources, /* isRecursiveTerm= */ false);
    }

    private RelPlanner(PlanContext context, SourcePlanner sources, boolean isRecursiveTerm) {
        this.context = context;
        this.sources = sources;
        this.isRecursiveTerm = isRecursiveTerm;
    }

    static BitSet findFields(Iterable<? extends Expression> expressions) {
        BitSet fields = new BitSet();
        expressions.forEach(expression -> fields.or(Expressions.getColumnIndexes(expression)));
        return fields;
    }

    Subplan planAllFields(RelNode rel) {
        return planFields(rel, ImmutableBitSet.range(Rels.getColumnCount(rel)).toBitSet())
                .plan();
    }

    /** Returns a plan whose columns are exactly the requested fields of {@code rel}, in ascending order. */
    PlannedRel planFields(RelNode rel, BitSet requestedFields) {
        Checkpoints.passCheckpoint();
        if (isRecursiveTerm && RecursionPlanner.findEnclosingRecursions(rel).isEmpty()) {
            PlannedRel invariant = new RelPlanner(context, sources).planFields(rel, requestedFields);
            return invariant.withPlan(invariant.plan().gatherRows());
        }
        List<Integer> fields = requestedFields.stream().boxed().toList();
        PlannedRel planned = switch (rel) {
            case GangwayTableScan scan -> sources.planScan(scan, fields, List.of());
            case ExpressionValues values ->
                PlannedRel.ofAllFields(sources.planValues(TypeBridge.getColumnTypes(values), values.getRows()));
            case LogicalJoin _, MarkJoin _ -> planJoins(rel, fields);
            case LogicalFilter filter ->
                JoinGraphBuilder.isFlattenable(filter)
                        ? planJoins(filter, fields)
                        : planFilter(filter, requestedFields);
            case LogicalProject project -> planProject(project, requestedFields);
            case LogicalAggregate aggregate -> planAggregate(aggregate);
            case LogicalSort sort -> planSort(sort, requestedFields);
            case LogicalUnion union -> planUnion(union, requestedFields);
            case WindowRel window ->
                PlannedRel.ofAllFields(planAllFields(window.getInput())
                        .addWindow(window.getPartitionColumns(), window.getOrderBy(), window.getCalls()));
            case RecursionRel recursion ->
                PlannedRel.ofAllFields(RecursionPlanner.planRecursion(
                        recursion,
                        planAllFields(recursion.getLeft()),
                        context.getSharedQueries()
                                .addIterationResults(
                                        recursion.getRecursionId(),
                                        new RelPlanner(context, sources, /* isRecursiveTerm= */ true)
                                                .planAllFields(recursion.getRight()))));
            case WorkTableRel table -> PlannedRel.ofAllFields(RecursionPlanner.planWorkTable(context, table));
            case SharedRel shared ->
                PlannedRel.ofAllFields(context.getSharedQueries().planReference(shared, this));
            case ExpandRel expand -> planExpand(expand);
            case ProjectSetRel projectSet ->
                PlannedRel.ofAllFields(
                        sources.planSetFunctions(planAllFields(projectSet.getInput()), projectSet.getCalls()));
            default -> throw new IllegalArgumentException("unexpected logical node " + rel.getRelTypeName());
        };
        return PlannedRel.of(
                planned.plan()
                        .addProjection(fields.stream().map(planned::getColumn).toList()),
                fields);
    }

    private PlannedRel planJoins(RelNode root, List<Integer> fields) {
        JoinGraph graph = new JoinGraphBuilder(this).buildGraph(root, fields);
        JoinTree tree = new JoinEnumerator(graph, null).findBestTree();
        return PlannedRel.of(
                new JoinAssembler(List.of())
                        .assembleTree(tree, graph.getOutputs())
                        .addProjection(graph.getOutputs()),
                fields);
    }

    private PlannedRel planFilter(LogicalFilter filter, BitSet requestedFields) {
        List<Expression> conjuncts = Rels.getConjuncts(filter.getCondition());
        BitSet inputFields = findFields(conjuncts);
        inputFields.or(requestedFields);
        if (filter.getInput() instanceof GangwayTableScan scan && Rels.isDeterministic(filter)) {
            return sources.planScan(scan, inputFields.stream().boxed().toList(), conjuncts);
        }
        PlannedRel input = planFields(filter.getInput(), inputFields);
        return input.withPlan(input.plan()
                .addFilter(conjuncts.stream().map(input::resolveFields).toList()));
    }

    private PlannedRel planProject(LogicalProject project, BitSet requestedFields) {
        List<Integer> fields = requestedFields.stream().boxed().toList();
        List<Expression> expressions = fields.stream()
                .map(field -> RexBridge.toExpression(project.getProjects().get(field)))
                .toList();
        PlannedRel input = planFields(project.getInput(), findFields(expressions));
        return PlannedRel.of(
                input.plan()
                        .addProjection(
                                expressions.stream().map(input::resolveFields).toList()),
                fields);
    }

    private PlannedRel planAggregate(LogicalAggregate aggregate) {
        RelNode input = aggregate.getInput();
        List<DataType> types = TypeBridge.getColumnTypes(input);
        IntFunction<Expression> fields = field -> new ColumnReference(field, types.get(field));
        Aggregation aggregation = new Aggregation(
                aggregate.getGroupSet().asList().stream().map(fields::apply).toList(),
                aggregate.getAggCallList().stream()
                        .map(call -> Measure.fromCall(RexBridge.toAggregateCall(call, input), fields))
                        .toList());
        Subplan groupingSets = GroupingSetPlanner.planIfApplicable(this, input, aggregation);
        return PlannedRel.ofAllFields(groupingSets != null ? groupingSets : planAggregation(input, aggregation));
    }

    /** Plans an aggregation whose column references are fields of {@code input}. */
    Subplan planAggregation(RelNode input, Aggregation overFields) {
        Subplan separateScans = SeparateScanPlanner.planIfApplicable(this, input, overFields);
        if (separateScans != null) {
            return separateScans;
        }
        List<Integer> fields =
                findFields(overFields.getInputs()).stream().boxed().toList();
        JoinGraph graph = new JoinGraphBuilder(this).buildGraph(input, fields);
        Aggregation requested =
                overFields.substituteColumns(field -> graph.getOutputs().get(fields.indexOf(field)));

        // Different fields can turn out to be the same expression.
        Aggregation computed = new Aggregation(
                requested.keys().stream().distinct().toList(),
                requested.measures().stream().distinct().toList());
        Subplan plan = AggregatePlanner.planAggregation(graph, computed);
        Stream<Integer> positions = Stream.concat(
                requested.keys().stream().map(computed.keys()::indexOf),
                requested.measures().stream()
                        .map(measure ->
                                computed.keys().size() + computed.measures().indexOf(measure)));
        return plan.addProjection(positions.map(plan.columns()::get).toList());
    }

    private PlannedRel planSort(LogicalSort sort, BitSet requestedFields) {
        long offset = pinRowCount(sort.offset, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)
                .orElse(0);
        long rowCount = pinRowCount(sort.fetch, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)
                .orElse(Limit.UNLIMITED);
        if (rowCount == 0) {
            return PlannedRel.ofAllFields(sources.planValues(TypeBridge.getColumnTypes(sort), List.of()));
        }
        List<SortKey> fieldKeys = RexBridge.toSortKeys(sort.getCollation());
        BitSet inputFields = (BitSet) requestedFields.clone();
        fieldKeys.forEach(key -> inputFields.set(key.column()));
        PlannedRel input = planFields(sort.getInput(), inputFields);
        List<SortKey> keys = fieldKeys.stream()
                .map(key -> new SortKey(
                        input.plan().getPosition(input.getColumn(key.column())),
                        key.isDescending(),
                        key.isNullsFirst()))
                .toList();

        return input.withPlan(SortPlanner.planSort(input.plan(), keys, offset, rowCount));
    }

    private OptionalLong pinRowCount(@Nullable RexNode argument, String clause, SqlState negativeState) {
        if (argument == null || !(context.pinValue(RexBridge.toExpression(argument)) instanceof Long rowCount)) {
            return OptionalLong.empty();
        }
        if (rowCount < 0) {
            throw new SqlException(negativeState, clause + " must not be negative");
        }
        return OptionalLong.of(rowCount);
    }

    private PlannedRel planUnion(LogicalUnion union, BitSet requestedFields) {
        List<Integer> fields = requestedFields.stream().boxed().toList();
        List<Subplan> branches = new ArrayList<>();
        for (RelNode input : union.getInputs()) {
            if (!isEmpty(input)) {
                Subplan branch = planFields(input, requestedFields).plan();
                branches.add(fields.isEmpty() ? branch.addProjection(List.of(Constant.TRUE)) : branch);
            }
        }
        Subplan plan = switch (branches.size()) {
            case 0 ->
                sources.planValues(
                        fields.stream()
                                .map(TypeBridge.getColumnTypes(union)::get)
                                .toList(),
                        List.of());
            case 1 -> branches.getFirst();
            default -> UnionPlanner.planUnion(branches);
        };
        return PlannedRel.of(plan, fields);
    }

    /** Detects a branch that a predicate on a constant column excludes, and pins the value of that predicate. */
    private boolean isEmpty(RelNode rel) {
        return switch (rel) {
            case LogicalFilter filter ->
                isEmpty(filter.getInput())
                        || Rels.getConjuncts(filter.getCondition()).stream()
                                .anyMatch(conjunct -> Predicates.isInvariant(conjunct)
                                        && !Objects.equals(context.pinValue(conjunct), true));
            case LogicalProject project -> isEmpty(project.getInput());
            case LogicalAggregate aggregate -> aggregate.getGroupCount() > 0 && isEmpty(aggregate.getInput());
            case LogicalJoin join -> !join.getJoinType().generatesNullsOnLeft() && isEmpty(join.getLeft());
            case LogicalUnion union -> union.getInputs().stream().allMatch(this::isEmpty);
            default -> false;
        };
    }

    private PlannedRel planExpand(ExpandRel expand) {
        PlannedRel input = planFields(expand.getInput(), findFields(Iterables.concat(expand.getProjections())));
        List<List<Expression>> valuesByColumn = IntStream.range(0, Rels.getColumnCount(expand))
                .mapToObj(field -> expand.getProjections().stream()
                        .map(projection -> input.resolveFields(projection.get(field)))
                        .toList())
                .toList();
        return PlannedRel.ofAllFields(input.plan().addExpansion(valuesByColumn));
    }
}
