package gangway.sql.analysis;

import com.google.common.collect.Lists;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.subquery.Subquery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Recognizes a repeated expression, although each analysis of a subquery in it allocates new column ids. */
final class SubqueryEquivalence {
    /** The subqueries as they were written, without guards. */
    private final Map<ColumnReference, Subquery> subqueriesByResult = new HashMap<>();

    private final Map<Expression, ColumnReference> resultsByInlinedValue = new HashMap<>();
    private final Map<ColumnReference, ColumnReference> canonicalColumns = new HashMap<>();
    private final Map<List<Object>, ColumnReference> resultsBySignature = new HashMap<>();

    void addSubquery(ColumnReference result, Subquery subquery) {
        subqueriesByResult.put(result, subquery);
    }

    /** Records that {@code inlinedValue} computes {@code result} of {@code query} in the outer query. */
    void addInlinedResult(Expression inlinedValue, QueryNode query, Definition<Expression> result) {
        if (!Expressions.getColumnIndexes(inlinedValue).isEmpty()) {
            resultsByInlinedValue.put(inlinedValue, result.column());
            addSubquery(result.column(), new Subquery.SingleRow(new QueryNode.Extend(query, List.of(result))));
        }
    }

    /** Returns the first of {@code candidates} that repeats {@code value}, or {@code value} if there is none or it is one itself. */
    Expression findEquivalent(Expression value, Collection<Expression> candidates) {
        if (!Expressions.containsNode(
                        value, node -> node instanceof ColumnReference && subqueriesByResult.containsKey(node))
                || candidates.contains(value)) {
            return value;
        }
        Expression canonical = renameColumns(restoreResults(value), Map.of());
        return candidates.stream()
                .filter(candidate ->
                        renameColumns(restoreResults(candidate), Map.of()).equals(canonical))
                .findFirst()
                .orElse(value);
    }

    private Expression restoreResults(Expression value) {
        ColumnReference result = resultsByInlinedValue.get(value);
        return result != null ? result : Expressions.mapChildren(restoreNullIf(value), this::restoreResults);
    }

    /** Returns the call for the {@code CASE} that {@code nullif} of a column expands to, because that of an inlined value is a call. */
    private static Expression restoreNullIf(Expression value) {
        return value instanceof Expression.Case choice
                        && choice.branches().size() == 1
                        && choice.branches().getFirst().result().equals(new Expression.Constant(null, choice.type()))
                        && WrittenConditions.normalizeConditions(
                                        choice.branches().getFirst().condition())
                                instanceof Expression.Comparison equality
                        && equality.operator() == ComparisonOperator.EQUAL
                        && equality.left().equals(choice.otherwise())
                ? new Expression.Call("nullif(any,any)", List.of(equality.left(), equality.right()), choice.type())
                : value;
    }

    private Expression renameColumns(Expression value, Map<ColumnReference, ColumnReference> localColumns) {
        return Expressions.rewriteBottomUp(value, node -> {
            if (!(node instanceof ColumnReference column)) {
                return node;
            }
            ColumnReference local = localColumns.get(column);
            return local != null ? local : findCanonicalColumn(column);
        });
    }

    private ColumnReference findCanonicalColumn(ColumnReference column) {
        Subquery subquery = subqueriesByResult.get(column);
        if (subquery != null && !canonicalColumns.containsKey(column)) {
            canonicalColumns.put(
                    column, resultsBySignature.computeIfAbsent(createSignature(column, subquery), _ -> column));
        }
        return canonicalColumns.getOrDefault(column, column);
    }

    /** Describes {@code result} with the columns of {@code subquery} numbered by position, outside the range of allocated ids. */
    private List<Object> createSignature(ColumnReference result, Subquery subquery) {
        List<QueryNode> nodes = QueryNodes.listNodes(
                subquery instanceof Subquery.AnyRow any
                        ? new QueryNode.Extend(
                                any.query(), List.of(new Definition<>(result, restoreResults(any.test()))))
                        : ((Subquery.SingleRow) subquery).query());
        Map<ColumnReference, ColumnReference> localColumns = new HashMap<>();
        nodes.stream()
                .flatMap(node -> QueryNodes.getDefinedColumns(node).stream())
                .forEach(column -> localColumns.putIfAbsent(
                        column, new ColumnReference(Integer.MAX_VALUE - localColumns.size(), column.type())));
        UnaryOperator<Expression> renamer = value -> renameColumns(value, localColumns);
        List<Object> signature = new ArrayList<>(List.of(subquery.getClass(), renamer.apply(result)));
        for (QueryNode node : nodes) {
            QueryNode renamed = QueryNodes.mapNode(node, UnaryOperator.identity(), renamer);
            signature.add(List.of(
                    node.getClass(),
                    QueryNodes.getInputs(node).size(),
                    QueryNodes.getDefinedColumns(node).stream().map(renamer).toList(),
                    QueryNodes.getExpressions(renamed),
                    getProperties(renamed)));
        }
        return signature;
    }

    /** Returns what distinguishes operators of one class with equal inputs, columns and expressions. */
    private static Object getProperties(QueryNode node) {
        return switch (node) {
            case QueryNode.Scan scan -> List.of(scan.table(), scan.definitions());
            case QueryNode.Rows rows -> rows.rows().size();
            case QueryNode.Expand expand -> expand.rows().size();
            case QueryNode.Aggregate aggregate -> Lists.transform(aggregate.aggregates(), Definition::value);
            case QueryNode.Window window ->
                List.of(window.orderBy(), Lists.transform(window.functions(), Definition::value));
            case QueryNode.Sort sort -> QueryNodes.replaceInput(sort, QueryNodes.createSingleRow());
            case QueryNode.Join join -> join.kind();
            case QueryNode.Recursion recursion -> recursion.isDistinct();
            default -> List.of();
        };
    }
}
