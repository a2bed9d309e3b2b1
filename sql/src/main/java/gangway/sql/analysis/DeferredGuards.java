package gangway.sql.analysis;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.subquery.DomainSources;
import gangway.sql.subquery.Subquery;
import gangway.sql.subquery.SubqueryJoins;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Guards the operations of an uncorrelated subquery that {@link SubqueryGuards} leaves, such as arithmetic that can
 * overflow. They are common and rarely fail, so they get a guard only if it takes linear time and cannot fail itself. That
 * depends on the outer query, so the decision waits until the subquery is joined.
 */
final class DeferredGuards {
    private final ColumnAllocator allocator;
    private final SubqueryJoins joins;
    private final ListMultimap<Integer, Expression> conditionsByResultId = ArrayListMultimap.create();

    DeferredGuards(ColumnAllocator allocator) {
        this.allocator = allocator;
        this.joins = new SubqueryJoins(allocator);
    }

    /** Records that only the rows that satisfy {@code condition} use the column {@code resultId} of {@code subquery}. */
    void addCondition(int resultId, Subquery subquery, Expression condition) {
        QueryNode query = switch (subquery) {
            case Subquery.SingleRow row -> row.query();
            // A correlated membership test can need a nested loop.
            case Subquery.AnyRow any -> any.test().equals(Expression.Constant.TRUE) ? any.query() : null;
            case Subquery.SharedValue _ -> null;
        };
        if (query != null && QueryNodes.getFreeIds(query).isEmpty()) {
            conditionsByResultId.put(resultId, condition);
        }
    }

    /** Joins {@code subquery} to {@code outer}, in terms of whose columns {@code rewriter} expresses a condition. */
    QueryNode attachSubquery(QueryNode outer, int resultId, Subquery subquery, UnaryOperator<Expression> rewriter) {
        if (conditionsByResultId.containsKey(resultId)) {
            Definition<Expression> guard = allocator.defineColumn(Expressions.combineConjuncts(
                    conditionsByResultId.get(resultId).stream().map(rewriter).toList()));
            QueryNode extended = QueryNodes.addColumns(outer, List.of(guard));
            Subquery guarded = guardSubquery(subquery, guard.column());
            if (guarded.getFreeIds().get(guard.column().index())
                    && DomainSources.findSafeSource(extended, Expressions.getColumnIndexes(guard.column())) != null) {
                return joins.attachSubquery(extended, guarded);
            }
        }
        return joins.attachSubquery(outer, subquery);
    }

    private static Subquery guardSubquery(Subquery subquery, Expression guard) {
        return switch (subquery) {
            case Subquery.SingleRow row -> new Subquery.SingleRow(guardNode(row.query(), guard));
            case Subquery.AnyRow any -> new Subquery.AnyRow(guardNode(any.query(), guard), any.test(), any.result());
            case Subquery.SharedValue _ -> subquery;
        };
    }

    private static QueryNode guardNode(QueryNode node, Expression guard) {
        if (!acceptsGuard(node)) {
            return node;
        }
        UnaryOperator<Expression> mapper =
                value -> Predicates.canRejectRow(value) ? SubqueryGuards.guardValue(guard, value) : value;
        return QueryNodes.mapNode(
                node,
                input -> guardNode(input, guard),
                value -> node instanceof QueryNode.Filter
                        ? Expressions.combineConjuncts(Expressions.splitConjuncts(value).stream()
                                .map(mapper)
                                .toList())
                        : mapper.apply(value));
    }

    /** Near a join, a guard would hide the keys. No condition passes an aggregate without keys, so its input may be any. */
    private static boolean acceptsGuard(QueryNode node) {
        return QueryNodes.isDeterministic(node)
                && switch (node) {
                    case QueryNode.Scan _, QueryNode.Rows _ -> true;
                    case QueryNode.Aggregate aggregate -> aggregate.keys().isEmpty() || acceptsGuard(aggregate.input());
                    case QueryNode.Filter _, QueryNode.Extend _, QueryNode.Sort _ ->
                        acceptsGuard(((QueryNode.Unary) node).input());
                    default -> false;
                };
    }
}
