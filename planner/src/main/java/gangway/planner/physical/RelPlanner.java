package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import gangway.plan.node.PlanNode.Limit;
import gangway.plan.node.SortKey;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.ErrorBarrier;
import gangway.sql.algebra.QueryNode.Expand;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Generate;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Mark;
import gangway.sql.algebra.QueryNode.Recursion;
import gangway.sql.algebra.QueryNode.Rows;
import gangway.sql.algebra.QueryNode.Scan;
import gangway.sql.algebra.QueryNode.Shared;
import gangway.sql.algebra.QueryNode.SharedScan;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNode.Window;
import gangway.sql.algebra.QueryNode.WorkTable;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a logical tree bottom-up. A <em>field</em> is the id of a logical column. Each node requests from its inputs only the
 * fields that it and its parent use.
 */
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

    PlanContext getContext() {
        return context;
    }

    boolean isRecursiveTerm() {
        return isRecursiveTerm;
    }

    /** Returns a plan with one column for each of {@code expressions}, which refer to the fields of {@code node}. */
    Subplan planExpressions(QueryNode node, List<? extends Expression> expressions) {
        PlannedRel input = planFields(node, QueryNodes.getColumnIds(expressions));
        return input.plan()
                .addProjection(expressions.stream().map(input::resolveFields).toList());
    }

    /** Returns a plan whose columns are exactly the requested fields of {@code node}, in ascending order. */
    PlannedRel planFields(QueryNode node, BitSet requestedFields) {
        Checkpoints.passCheckpoint();
        if (isRecursiveTerm
                && context.getSharedQueries().findEnclosingRecursions(node).isEmpty()) {
            PlannedRel invariant = new RelPlanner(context, sources).planFields(node, requestedFields);
            return invariant.withPlan(invariant.plan().gatherRows());
        }
        List<ColumnReference> fields = QueryNodes.getOutputColumns(node).stream()
                .filter(column -> requestedFields.get(column.index()))
                .distinct()
                .sorted(Comparator.comparingInt(ColumnReference::index))
                .toList();
        PlannedRel planned = switch (node) {
            case Scan scan -> sources.planScan(scan, requestedFields, List.of());
            case Rows rows -> PlannedRel.of(sources.planValues(rows.columns(), rows.rows()), rows.columns());
            case Join _, Mark _ -> planJoins(node, fields);
            case Filter filter ->
                JoinGraphBuilder.isFlattenable(filter)
                        ? planJoins(filter, fields)
                        : planFilter(filter, requestedFields);
            case Extend extend ->
                PlannedRel.of(
                        planExpressions(
                                extend.input(),
                                selectValues(
                                        fields,
                                        QueryNodes.getDefinedColumns(extend),
                                        QueryNodes.getExpressions(extend))),
                        fields);
            case Aggregate aggregate ->
                PlannedRel.of(planAggregate(aggregate), QueryNodes.getDefinedColumns(aggregate));
            case Sort sort -> planSort(sort, fields);
            case ErrorBarrier barrier -> planFields(barrier.input(), requestedFields);
            case Union union -> PlannedRel.of(UnionPlanner.planUnion(planBranches(union, fields)), fields);
            case Window window -> WindowPlanner.planWindows(this, window, requestedFields, List.of());
            case Expand expand -> planExpand(expand, fields);
            case Generate generate -> planGenerate(generate, fields);
            case Recursion recursion ->
                PlannedRel.of(planRecursion(recursion), recursion.terms().columns());
            case WorkTable table -> PlannedRel.of(RecursionPlanner.planWorkTable(context, table), table.columns());
            case SharedScan scan -> PlannedRel.of(context.getSharedQueries().planReference(scan, this), scan.columns());
            case Shared _, QueryNode.DependentJoin _ ->
                throw new IllegalArgumentException("node was not rewritten: " + node.getClass());
        };
        return PlannedRel.of(
                planned.plan()
                        .addProjection(
                                fields.stream().map(planned::resolveFields).toList()),
                fields);
    }

    private PlannedRel planJoins(QueryNode root, List<ColumnReference> fields) {
        JoinGraph graph = new JoinGraphBuilder(this).buildGraph(root, fields);
        JoinTree tree = new JoinEnumerator(graph, null).findBestTree();
        return PlannedRel.of(
                new JoinAssembler(List.of())
                        .assembleTree(tree, graph.getOutputs())
                        .addProjection(graph.getOutputs()),
                fields);
    }

    private PlannedRel planFilter(Filter filter, BitSet requestedFields) {
        List<Expression> conjuncts = Expressions.splitConjuncts(filter.condition());
        BitSet inputFields = QueryNodes.getUsedIds(filter);
        inputFields.or(requestedFields);
        if (filter.input() instanceof Scan scan && QueryNodes.isDeterministic(filter)) {
            return sources.planScan(scan, inputFields, conjuncts);
        }
        PlannedRel input = filter.input() instanceof Window window && !isRecursiveTerm
                ? WindowPlanner.planWindows(this, window, inputFields, conjuncts)
                : planFields(filter.input(), inputFields);
        return input.withPlan(input.plan()
                .addFilter(conjuncts.stream().map(input::resolveFields).toList()));
    }

    private Subplan planAggregate(Aggregate aggregate) {
        List<Expression> keys = aggregate.keys().stream().map(Definition::value).toList();
        if (!QueryNodes.isDeterministic(aggregate)) {
            return planAggregate(OperandList.precomputeVolatileOperands(aggregate, context.getAllocator()));
        }
        Aggregation aggregation = new Aggregation(
                keys,
                aggregate.aggregates().stream()
                        .map(call -> Measure.fromCall(call.value()))
                        .toList());
        Subplan groupingSets = GroupingSetPlanner.planIfApplicable(this, aggregate.input(), aggregation);
        return groupingSets != null ? groupingSets : planAggregation(aggregate.input(), aggregation);
    }

    /** Plans an aggregation whose column references are fields of {@code input}. */
    Subplan planAggregation(QueryNode input, Aggregation aggregation) {
        // A graph inlines the projections above its joins by itself.
        Aggregation overFields =
                JoinGraphBuilder.isFlattenable(input) ? aggregation : SumSplitter.inlineAmounts(aggregation, input);
        UnionParts parts = overFields.isDecomposable()
                        && !(overFields.keys().isEmpty()
                                && overFields.measures().isEmpty())
                ? tryPlanUnionParts(input, overFields.getInputs())
                : null;
        JoinGraph graph = parts == null
                ? new JoinGraphBuilder(this).buildGraph(input, overFields.getInputs())
                : new JoinGraph(
                        List.of(Collections.max(parts.plans, Comparator.comparingDouble(Subplan::rowCount))),
                        Map.of(),
                        List.of(),
                        parts.outputs);
        Aggregation requested = overFields.withInputs(graph.getOutputs());
        Map<Measure, SumSplitter.SplitSum> splitSums = SumSplitter.splitSums(requested, graph, context);
        // Different fields can turn out to be the same expression.
        Aggregation computed = new Aggregation(
                requested.keys().stream().distinct().toList(),
                requested.measures().stream()
                        .flatMap(measure -> splitSums.containsKey(measure)
                                ? splitSums.get(measure).listMeasures().stream()
                                : Stream.of(measure))
                        .distinct()
                        .toList());
        Subplan plan = parts == null || parts.plans.size() == 1
                ? AggregatePlanner.planAggregation(graph, computed)
                : AggregatePlanner.aggregateParts(parts.plans, computed);
        Function<Measure, Expression> results = measure ->
                plan.columns().get(computed.keys().size() + computed.measures().indexOf(measure));
        return plan.addProjection(Stream.concat(
                        requested.keys().stream()
                                .map(key -> plan.columns().get(computed.keys().indexOf(key))),
                        requested.measures().stream()
                                .map(measure -> splitSums.containsKey(measure)
                                        ? splitSums.get(measure).combineResults(results)
                                        : results.apply(measure)))
                .toList());
    }

    private PlannedRel planGenerate(Generate generate, List<ColumnReference> fields) {
        List<ColumnReference> retained = List.copyOf(Predicates.findColumns(
                Iterables.concat(selectInputFields(generate, fields), QueryNodes.getExpressions(generate))));
        List<Call> calls = generate.calls().stream()
                .map(call -> (Call) Subplan.toPositional(call.value(), retained))
                .toList();
        return PlannedRel.of(
                sources.planSetFunctions(planExpressions(generate.input(), retained), calls),
                retained,
                QueryNodes.getDefinedColumns(generate));
    }

    private Subplan planRecursion(Recursion recursion) {
        Union terms = recursion.terms();
        Subplan initial =
                planExpressions(terms.inputs().getFirst(), terms.rows().getFirst());
        Subplan step = new RelPlanner(context, sources, /* isRecursiveTerm= */ true)
                .planExpressions(terms.inputs().getLast(), terms.rows().getLast());
        return RecursionPlanner.planRecursion(
                recursion, initial, context.getSharedQueries().addIterationResults(recursion.id(), step));
    }

    private PlannedRel planSort(Sort sort, List<ColumnReference> fields) {
        long offset = pinRowCount(sort.offset(), "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)
                .orElse(0);
        long rowCount = pinRowCount(sort.limit(), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)
                .orElse(Limit.UNLIMITED);
        if (rowCount == 0) {
            return PlannedRel.of(sources.planValues(fields, List.of()), fields);
        }
        OperandList operands = new OperandList(fields);
        List<SortKey> keys = operands.addSortKeys(listVaryingKeys(sort));
        UnionParts parts = keys.isEmpty() || operands.getExpressions().stream().anyMatch(FunctionRegistry::isVolatile)
                ? null
                : tryPlanUnionParts(sort.input(), operands.getExpressions());
        List<Subplan> inputs = parts == null
                ? List.of(planExpressions(sort.input(), operands.getExpressions()))
                : parts.plans.stream()
                        .map(part -> part.addProjection(parts.outputs))
                        .toList();
        return PlannedRel.of(SortPlanner.planSort(inputs, keys, offset, rowCount), fields);
    }

    /** Omits the constant keys, so that a limit needs no further rows if no other key remains. */
    private static List<OrderKey> listVaryingKeys(Sort sort) {
        Map<ColumnReference, Expression> derivedColumns =
                sort.input() instanceof Extend extend ? QueryNodes.getDerivedColumns(extend) : Map.of();
        return sort.keys().stream()
                .filter(key -> {
                    Expression value = QueryNodes.substituteColumns(key.expression(), derivedColumns);
                    return !Predicates.isInvariant(value) || !RowFailures.cannotFail(value);
                })
                .toList();
    }

    private OptionalLong pinRowCount(@Nullable Expression argument, String clause, SqlState negativeState) {
        if (argument == null || !(context.pinValue(argument) instanceof Long rowCount)) {
            return OptionalLong.empty();
        }
        if (rowCount < 0) {
            throw new SqlException(negativeState, clause + " must not be negative");
        }
        return OptionalLong.of(rowCount);
    }

    /** The plans of {@link UnionPlanner#planParts}, and the requested expressions over their common columns. */
    private record UnionParts(List<Subplan> plans, List<Expression> outputs) {}

    /** Returns null, and plans nothing, unless {@code node} is a union below at most a few projections. */
    private @Nullable UnionParts tryPlanUnionParts(QueryNode node, List<Expression> expressions) {
        QueryNode source = node;
        List<Map<ColumnReference, Expression>> projections = new ArrayList<>();
        while (source instanceof Extend extend
                && QueryNodes.isDeterministic(extend)
                && projections.size() < JoinGraphBuilder.MAX_INLINED_PROJECTIONS) {
            projections.add(QueryNodes.getDerivedColumns(extend));
            source = extend.input();
        }
        if (!(source instanceof Union union) || isRecursiveTerm) {
            return null;
        }
        List<Expression> inlined = new ArrayList<>(expressions);
        projections.forEach(
                values -> inlined.replaceAll(expression -> QueryNodes.substituteColumns(expression, values)));
        List<ColumnReference> fields = List.copyOf(Predicates.findColumns(inlined));
        List<Subplan> branches = planBranches(union, fields);
        List<Subplan> plans = branches.size() == 1 ? branches : UnionPlanner.planParts(branches);
        PlannedRel first = PlannedRel.of(plans.getFirst(), fields);
        return new UnionParts(plans, inlined.stream().map(first::resolveFields).toList());
    }

    /** Returns at least one plan. */
    private List<Subplan> planBranches(Union union, List<ColumnReference> fields) {
        List<Subplan> branches = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            if (!isEmpty(union.inputs().get(index))) {
                List<Expression> values =
                        selectValues(fields, union.columns(), union.rows().get(index));
                branches.add(
                        planExpressions(union.inputs().get(index), values.isEmpty() ? List.of(Constant.TRUE) : values));
            }
        }
        return branches.isEmpty() ? List.of(sources.planValues(fields, List.of())) : branches;
    }

    /** Detects a branch that a predicate on a constant column excludes, and pins the value of that predicate. */
    private boolean isEmpty(QueryNode node) {
        return switch (node) {
            case Filter filter ->
                isEmpty(filter.input())
                        || Expressions.splitConjuncts(filter.condition()).stream()
                                .anyMatch(conjunct -> Predicates.isInvariant(conjunct)
                                        && !Objects.equals(context.pinValue(conjunct), true));
            case Extend _, ErrorBarrier _ -> isEmpty(((QueryNode.Unary) node).input());
            case Aggregate aggregate -> !aggregate.keys().isEmpty() && isEmpty(aggregate.input());
            case Join join -> join.kind() != Join.Kind.FULL && isEmpty(join.left());
            case Union union -> union.inputs().stream().allMatch(this::isEmpty);
            default -> false;
        };
    }

    private PlannedRel planExpand(Expand expand, List<ColumnReference> requestedFields) {
        List<ColumnReference> fields =
                QueryNodes.concatenate(selectInputFields(expand, requestedFields), expand.columns());
        List<List<Expression>> rows = expand.rows().stream()
                .map(row -> selectValues(fields, expand.columns(), row))
                .toList();
        PlannedRel input = planFields(expand.input(), QueryNodes.getColumnIds(Iterables.concat(rows)));
        List<List<Expression>> valuesByColumn = IntStream.range(0, fields.size())
                .mapToObj(index -> rows.stream()
                        .map(row -> input.resolveFields(row.get(index)))
                        .toList())
                .toList();
        return PlannedRel.of(input.plan().addExpansion(valuesByColumn), fields);
    }

    private static List<ColumnReference> selectInputFields(QueryNode.Unary node, List<ColumnReference> fields) {
        return fields.stream()
                .filter(Predicate.not(QueryNodes.getDefinedColumns(node)::contains))
                .toList();
    }

    /** Returns {@code fields}, with each of {@code columns} replaced by the element of {@code values} at its index. */
    private static List<Expression> selectValues(
            List<ColumnReference> fields, List<ColumnReference> columns, List<Expression> values) {
        Map<ColumnReference, Expression> valuesByColumn = QueryNodes.mapColumns(columns, values);
        return fields.stream()
                .map(field -> valuesByColumn.getOrDefault(field, field))
                .toList();
    }
}
