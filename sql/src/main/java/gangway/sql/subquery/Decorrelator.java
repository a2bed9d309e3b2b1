package gangway.sql.subquery;

import static gangway.sql.algebra.QueryNodes.concatenate;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Conjuncts;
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
import gangway.sql.algebra.RankFilters;
import gangway.sql.verification.CallPlacements;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query that uses the columns of an outer query into one that does not, and predicates that join the two.
 *
 * <p>It pulls correlated predicates upward for as long as it can, which reads no table twice. Only where an operator
 * needs the outer values themselves does it join in their domain, the set of distinct outer values, as in Neumann and
 * Kemper's general unnesting.
 */
final class Decorrelator {
    /**
     * For each outer row, the original query equals {@code node} filtered by {@code predicates}.
     *
     * @param bindings empty, or for each outer column a column of {@code node} that the predicates equate with it
     */
    record Result(QueryNode node, List<Expression> predicates, Map<ColumnReference, ColumnReference> bindings) {
        static Result ofBound(QueryNode node, Map<ColumnReference, ColumnReference> bindings) {
            List<Expression> predicates = new ArrayList<>();
            bindings.forEach(
                    (outer, inner) -> predicates.add(new Comparison(ComparisonOperator.NOT_DISTINCT, inner, outer)));
            return new Result(node, predicates, bindings);
        }

        Result withNode(QueryNode replacement) {
            return new Result(replacement, predicates, bindings);
        }

        Expression substituteBindings(Expression expression) {
            return QueryNodes.substituteColumns(expression, bindings);
        }

        Expression combineWith(Expression condition) {
            return Expressions.combineConjuncts(concatenate(predicates, Expressions.splitConjuncts(condition)));
        }
    }

    private final ColumnAllocator allocator;
    private final DependentJoins joins;

    private final Correlation correlation;
    private final InputRestrictor restrictor;
    private final Map<Integer, Integer> rewrittenSharedIds = new HashMap<>();
    private final Map<Integer, QueryNode> sharedByPlaceholderId = new HashMap<>();

    Decorrelator(ColumnAllocator allocator, QueryNode outer, QueryNode query) {
        this.allocator = allocator;
        joins = new DependentJoins(allocator);
        correlation = new Correlation(allocator, outer, query);
        restrictor = new InputRestrictor(allocator, correlation);
    }

    /** Returns the outer query to join with. Call it after rewriting, which may have made it shared. */
    QueryNode getOuter() {
        return correlation.getOuter();
    }

    Result rewriteQuery(QueryNode query) {
        Result result = rewriteNode(decorrelateSharedQueries(query));
        return finishResult(result);
    }

    /** Rewrites an aggregate without keys. The result lacks the row for an empty input. */
    Result rewriteGlobalAggregate(Aggregate aggregate) {
        Result result = rewriteSingleGroup((Aggregate) decorrelateSharedQueries(aggregate));
        return finishResult(result);
    }

    /**
     * Makes each correlated shared query compute its rows for all outer values, from which its references then select. This
     * comes first, because the other rewrites would treat its references differently.
     */
    private QueryNode decorrelateSharedQueries(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, this::decorrelateSharedQueries, UnaryOperator.identity());
        if (!(node instanceof Shared(int id, QueryNode query)) || !correlation.isCorrelated(query)) {
            return node;
        }
        Result bound = bindOuterColumns(rewriteNode(query));
        int rewrittenId = rewrittenSharedIds.computeIfAbsent(id, _ -> allocator.createSharedId());
        // The domain inside defines the outer columns again, so a leaf hides it from the search for correlated
        // references.
        WorkTable placeholder =
                new WorkTable(-1 - allocator.createSharedId(), QueryNodes.getOutputColumns(bound.node()));
        sharedByPlaceholderId.put(placeholder.recursionId(), new Shared(rewrittenId, bound.node()));
        return QueryNodes.addFilter(placeholder, bound.predicates());
    }

    private Result finishResult(Result result) {
        // The domains share one source until replacePlaceholders copies it for each, so the operator limit must apply
        // first.
        List<QueryNode> _ = QueryNodes.listNodes(result.node());
        return result.withNode(replacePlaceholders(result.node()));
    }

    private QueryNode replacePlaceholders(QueryNode node) {
        QueryNode replaced =
                node instanceof WorkTable table ? sharedByPlaceholderId.getOrDefault(table.recursionId(), node) : node;
        return QueryNodes.mapNode(replaced, this::replacePlaceholders, UnaryOperator.identity());
    }

    private Result rewriteNode(QueryNode node) {
        if (!correlation.isCorrelated(node)) {
            return new Result(node, List.of(), Map.of());
        }
        rejectVolatile(node);
        return switch (node) {
            case QueryNode.DependentJoin _ ->
                throw new IllegalArgumentException("node is a dependent join, expected a decorrelated one");
            case Scan _, WorkTable _, Shared _, SharedScan _ ->
                throw new IllegalStateException("a scan or shared query is correlated");
            case Rows _ -> evaluateForDomain(node);
            case Aggregate aggregate ->
                aggregate.keys().isEmpty()
                        ? evaluateForDomain(node)
                        : rewriteGroups(aggregate, rewriteNode(aggregate.input()));
            case Filter filter -> addCondition(rewriteNode(filter.input()), filter.condition());
            case Extend extend -> rewriteRowOperator(extend);
            case Generate generate -> rewriteRowOperator(generate);
            case Expand expand -> rewriteRowOperator(expand);
            // The predicates that connect the inputs of an inner join would move above the barrier.
            case ErrorBarrier barrier ->
                QueryNodes.listNodes(barrier).stream()
                                .anyMatch(input -> input instanceof Join join && join.kind() == Join.Kind.INNER)
                        ? rewriteNode(barrier.input())
                        : rewriteRowOperator(barrier);
            case Window window -> rewriteWindow(window, rewriteNode(window.input()));
            case Sort sort -> sort.isLimited() ? rewriteLimit(sort) : rewriteNode(sort.input());
            case Join join when join.kind() == Join.Kind.INNER -> rewriteInnerJoin(join);
            case Join join when join.kind() == Join.Kind.FULL -> rewriteFullJoin(join);
            case Join join -> {
                Result left = rewritePreservedInput(join, join.left(), join.right());
                yield left.withNode(joins.createJoin(
                        join.kind(),
                        left.node(),
                        QueryNodes.mapAllExpressions(join.right(), left::substituteBindings),
                        left.substituteBindings(join.condition())));
            }
            case Mark mark -> {
                Result left = rewritePreservedInput(mark, mark.left(), mark.right());
                yield left.withNode(joins.createMark(new Mark(
                        left.node(),
                        QueryNodes.mapAllExpressions(mark.right(), left::substituteBindings),
                        left.substituteBindings(mark.condition()),
                        QueryNodes.mapOptional(mark.membershipTest(), left::substituteBindings),
                        mark.mark())));
            }
            case Union union -> rewriteUnion(union);
            case Recursion recursion -> {
                Result terms = rewriteUnion(
                        (Union) decorrelateSharedQueries(correlateWorkTables(recursion.terms(), recursion.id())));
                yield terms.withNode(new Recursion(recursion.id(), (Union) terms.node(), recursion.isDistinct()));
            }
        };
    }

    private Result rewriteLimit(Sort sort) {
        // Computing the results after the limit leaves a search that needs no domain, such as an as-of lookup.
        if (sort.input() instanceof Extend extend
                && correlation.usesOuter(extend)
                && QueryNodes.isDeterministic(extend)
                && !QueryNodes.getUsedIds(sort)
                        .intersects(QueryNodes.getColumnIds(QueryNodes.getDefinedColumns(extend)))) {
            return rewriteNode(new Extend(QueryNodes.replaceInput(sort, extend.input()), extend.definitions()));
        }
        Result input = rewriteNode(sort.input());
        Integer rowCount = findConstantLimit(sort);
        AsOfLookup lookup = findAsOfLookup(sort, input);
        if (rowCount != null
                && lookup != null
                && !sort.keys().isEmpty()
                && lookup.isNearestFirst(
                        sort.keys().getFirst().expression(),
                        sort.keys().getFirst().isDescending())) {
            return lookup.keepNearestRows(sort.keys(), rowCount, allocator);
        }
        Filter ranked = RankFilters.convertLimit(allocator, sort);
        return addCondition(rewriteWindow((Window) ranked.input(), input), ranked.condition());
    }

    /** Needs no aggregation if one row decides all results, as under {@code LIMIT 1}. */
    private Result rewriteSingleGroup(Aggregate aggregate) {
        rejectVolatile(aggregate);
        Result input = rewriteNode(aggregate.input());
        List<AggregateComputation> calls = Lists.transform(aggregate.aggregates(), Definition::value);
        AsOfLookup lookup = findAsOfLookup(aggregate, input);
        if (calls.size() == 1
                && (calls.getFirst().function() == AggregateFunction.MAX
                        || calls.getFirst().function() == AggregateFunction.MIN)
                && calls.getFirst().filter().equals(Constant.TRUE)
                && lookup != null) {
            OrderKey key = new OrderKey(
                    calls.getFirst().arguments().getFirst(),
                    calls.getFirst().function() == AggregateFunction.MAX,
                    false);
            if (lookup.isNearestFirst(key.expression(), key.isDescending())) {
                return aggregateOneRow(aggregate, lookup.keepNearestRows(List.of(key), 1, allocator));
            }
        }
        QueryNode source = aggregate.input();
        while (source instanceof Extend extend) {
            source = extend.input();
        }
        boolean checksOneRow = source instanceof Sort sort
                && Objects.equals(findConstantLimit(sort), 1)
                && !correlation.usesOuter(aggregate)
                && calls.stream()
                        .allMatch(call -> call.equals(AggregateComputation.ofCount())
                                || (call.function() == AggregateFunction.ANY_VALUE
                                        && call.filter().equals(Constant.TRUE)));
        return checksOneRow ? aggregateOneRow(aggregate, input) : rewriteGroups(aggregate, input);
    }

    private static Result aggregateOneRow(Aggregate aggregate, Result row) {
        List<Definition<Expression>> results = new ArrayList<>();
        for (Definition<AggregateComputation> call : aggregate.aggregates()) {
            Expression value = call.value().arguments().isEmpty()
                    ? new Constant(1L, DataType.BIGINT)
                    : call.value().arguments().getFirst();
            DataType type = call.column().type();
            results.add(new Definition<>(
                    call.column(), value.type().equals(type) ? value : new Expression.Cast(value, type, false)));
        }
        return row.withNode(new Extend(row.node(), results));
    }

    private static @Nullable Integer findConstantLimit(Sort sort) {
        return sort.offset() == null
                        && sort.limit() instanceof Constant(Long rowCount, DataType _)
                        && rowCount > 0
                        && rowCount <= Integer.MAX_VALUE
                ? rowCount.intValue()
                : null;
    }

    /** Returns null unless {@code node} is uncorrelated apart from equalities and one inequality of its {@code input}. */
    private @Nullable AsOfLookup findAsOfLookup(QueryNode node, Result input) {
        List<Expression> partitionBy = new ArrayList<>();
        List<Comparison> bounds = new ArrayList<>();
        for (Expression predicate : input.predicates()) {
            Comparison key = correlation.findKeyComparison(predicate);
            Comparison bound = correlation.orientComparison(predicate);
            if (key != null) {
                partitionBy.add(key.left());
            } else if (bound != null && bound.operator().isInequality()) {
                bounds.add(bound);
            } else if (!correlation.usesOnlyOuter(predicate)) {
                return null;
            }
        }
        return bounds.size() == 1 && input.bindings().isEmpty() && !correlation.usesOuter(node)
                ? new AsOfLookup(input, bounds.getFirst(), partitionBy)
                : null;
    }

    private Result rewriteGroups(Aggregate aggregate, Result rewrittenInput) {
        Result input = partitionInput(aggregate, rewrittenInput);
        Map<Expression, ColumnReference> addedKeys = new LinkedHashMap<>();
        Function<Expression, ColumnReference> keyColumns =
                value -> addedKeys.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
        List<Expression> predicates = new ArrayList<>();
        for (Expression predicate : input.predicates()) {
            Comparison key = correlation.findKeyComparison(predicate);
            predicates.add(
                    key == null
                            ? predicate
                            : new Comparison(key.operator(), keyColumns.apply(key.left()), key.right()));
        }
        Map<ColumnReference, ColumnReference> bindings = new LinkedHashMap<>();
        input.bindings().forEach((outerColumn, column) -> bindings.put(outerColumn, keyColumns.apply(column)));
        QueryNode grouped = new Aggregate(
                input.node(), concatenate(aggregate.keys(), Definition.fromMap(addedKeys)), aggregate.aggregates());
        return new Result(
                QueryNodes.mapNode(grouped, UnaryOperator.identity(), input::substituteBindings), predicates, bindings);
    }

    private Result rewriteWindow(Window window, Result rewrittenInput) {
        Result input = partitionInput(window, rewrittenInput);
        List<Expression> partitionBy = new ArrayList<>(window.partitionBy());
        for (Expression predicate : input.predicates()) {
            Comparison key = correlation.findKeyComparison(predicate);
            if (key != null) {
                partitionBy.add(key.left());
            }
        }
        return applyOperator(new Window(input.node(), partitionBy, window.orderBy(), window.functions()), input);
    }

    /** Rewrites the input of {@code node} so that its predicates select one whole partition, or nothing. */
    private Result partitionInput(QueryNode.Unary node, Result input) {
        boolean selectsPartition = input.predicates().stream()
                .allMatch(predicate ->
                        correlation.usesOnlyOuter(predicate) || correlation.findKeyComparison(predicate) != null);
        return selectsPartition ? prepareInput(node, input) : bindOuterColumns(input);
    }

    private Result rewriteRowOperator(QueryNode.Unary node) {
        return applyOperator(node, prepareInput(node, rewriteNode(node.input())));
    }

    /** An operator that can fail must not see the rows that match no outer value. */
    private Result prepareInput(QueryNode node, Result input) {
        boolean canFail = QueryNodes.getExpressions(node).stream().anyMatch(Predicates::canRejectRow);
        if (correlation.usesOuter(node) || (canFail && !input.bindings().isEmpty())) {
            return bindOuterColumns(input);
        }
        return canFail ? restrictor.removeUnmatchedRows(input) : input;
    }

    private static Result applyOperator(QueryNode.Unary node, Result input) {
        return input.withNode(QueryNodes.mapNode(node, _ -> input.node(), input::substituteBindings));
    }

    private Result addCondition(Result input, Expression condition) {
        List<Expression> local = new ArrayList<>();
        List<Expression> predicates = new ArrayList<>(input.predicates());
        for (Expression conjunct : Conjuncts.factorConjuncts(condition)) {
            (correlation.usesOuter(conjunct) ? predicates : local).add(conjunct);
        }
        // A conjunct that divides or parses must not see the rows that match no outer row.
        QueryNode restricted = restrictor.restrictTables(
                input.node(),
                QueryNodes.getColumnIds(
                        local.stream().filter(Predicates::dividesOrParses).toList()),
                predicates);
        return new Result(QueryNodes.addFilter(restricted, local), predicates, input.bindings());
    }

    private Result rewriteInnerJoin(Join join) {
        Result left = rewriteNode(join.left());
        Result right = rewriteNode(join.right());
        Result product = new Result(
                new Join(Join.Kind.INNER, left.node(), right.node(), Constant.TRUE),
                concatenate(left.predicates(), right.predicates()),
                left.bindings().isEmpty() ? right.bindings() : left.bindings());
        return addCondition(product, join.condition());
    }

    private Result rewritePreservedInput(QueryNode join, QueryNode left, QueryNode right) {
        Result result = rewriteNode(left);
        return correlation.usesOuter(join) || correlation.isCorrelated(right) ? bindOuterColumns(result) : result;
    }

    private Result rewriteFullJoin(Join join) {
        Result left = bindOuterColumns(rewriteNode(join.left()));
        Result right = bindOuterColumns(rewriteNode(join.right()));
        List<Expression> conjuncts = Expressions.splitConjuncts(left.substituteBindings(join.condition()));
        List<Definition<Expression>> merged = new ArrayList<>();
        Map<ColumnReference, ColumnReference> bindings = correlation.createBindings();
        bindings.forEach((outerColumn, column) -> {
            Expression leftValue = left.substituteBindings(outerColumn);
            Expression rightValue = right.substituteBindings(outerColumn);
            conjuncts.add(new Comparison(ComparisonOperator.NOT_DISTINCT, leftValue, rightValue));
            merged.add(new Definition<>(column, new Coalesce(List.of(leftValue, rightValue), column.type())));
        });
        return Result.ofBound(
                new Extend(
                        new Join(Join.Kind.FULL, left.node(), right.node(), Expressions.combineConjuncts(conjuncts)),
                        merged),
                bindings);
    }

    private Result rewriteUnion(Union union) {
        List<QueryNode> inputs = new ArrayList<>();
        List<List<Expression>> rows = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            Result input = bindOuterColumns(rewriteNode(union.inputs().get(index)));
            inputs.add(input.node());
            rows.add(Stream.concat(union.rows().get(index).stream(), correlation.getColumns().stream())
                    .map(input::substituteBindings)
                    .toList());
        }
        Map<ColumnReference, ColumnReference> bindings = correlation.createBindings();
        return Result.ofBound(new Union(inputs, concatenate(union.columns(), bindings.values()), rows), bindings);
    }

    /** One recursion serves all outer rows, so its work table also holds the outer values to which each row belongs. */
    private QueryNode correlateWorkTables(QueryNode node, int recursionId) {
        if (!(node instanceof WorkTable table && table.recursionId() == recursionId)) {
            return QueryNodes.mapNode(node, input -> correlateWorkTables(input, recursionId), UnaryOperator.identity());
        }
        Map<ColumnReference, ColumnReference> bindings = correlation.createBindings();
        Result bound =
                Result.ofBound(new WorkTable(recursionId, concatenate(table.columns(), bindings.values())), bindings);
        return QueryNodes.addFilter(bound.node(), bound.predicates());
    }

    /** Returns an equivalent result that has bindings, and no predicates but theirs. */
    private Result bindOuterColumns(Result result) {
        Result bound = Result.ofBound(result.node(), result.bindings());
        if (result.bindings().isEmpty()) {
            Result domain = correlation.createDomain();
            bound = domain.withNode(joins.joinLateral(domain.node(), result.node()));
        }
        List<Expression> remaining = new ArrayList<>(result.predicates());
        remaining.removeAll(bound.predicates());
        remaining.replaceAll(bound::substituteBindings);
        return bound.withNode(QueryNodes.addFilter(bound.node(), remaining));
    }

    private Result evaluateForDomain(QueryNode node) {
        Result domain = correlation.createDomain();
        return domain.withNode(
                joins.joinLateral(domain.node(), QueryNodes.mapAllExpressions(node, domain::substituteBindings)));
    }

    /** The rewritten operator no longer runs once for each outer row, which a volatile function would reveal. */
    private void rejectVolatile(QueryNode node) {
        if (QueryNodes.getExpressions(node).stream().anyMatch(FunctionRegistry::isVolatile)
                || readsInnerOperand(node)) {
            throw createVolatileError();
        }
    }

    static SqlException createVolatileError() {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a volatile function in this correlated subquery is not supported",
                CallPlacements.CORRELATED_HINT);
    }

    /** Returns whether {@code node} reads a volatile operand that the subquery itself computes. */
    private boolean readsInnerOperand(QueryNode node) {
        BitSet ids = allocator.findVolatileOperands(node);
        return QueryNodes.getInputs(node).stream().anyMatch(input -> DependentJoins.emitsAny(input, ids));
    }
}
