package gangway.planner.rewrite;

import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.RowFailures;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.ErrorBarrier;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Mark;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.ViewBarriers;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides which conditions pass the barriers of {@link ViewBarriers}, and which barriers are needed afterwards. */
public final class BarrierRules {
    /** What the joins, filters and projections directly above a node evaluate. Join planning may reorder all of them. */
    private enum Exposure {
        NO_CONDITION,
        INFALLIBLE_CONDITION,
        FALLIBLE_CONDITION,
        /** A join key converts a date, so {@link PredicateInference} may derive such a condition for any node below. */
        DATE_KEY;

        boolean canFail() {
            return this == FALLIBLE_CONDITION || this == DATE_KEY;
        }
    }

    private BarrierRules() {}

    static boolean canPass(Expression conjunct, Sort sort) {
        return conjunct.equals(findGuardedCondition(conjunct, sort));
    }

    /** Returns a condition that {@code conjunct} implies and that can pass {@code node}, or null if date guards give none. */
    static @Nullable Expression findGuardedCondition(Expression conjunct, QueryNode node) {
        return node instanceof Sort sort
                        && isBarrier(sort)
                        && !RowFailures.canFailDeliberately(conjunct, /* hasChosenColumns= */ false)
                ? DateGuards.addGuards(conjunct)
                : null;
    }

    static boolean containsBarrier(QueryNode tree) {
        return QueryNodes.listNodes(tree).stream().anyMatch(node -> node instanceof Sort sort && isBarrier(sort));
    }

    /** Removes the barriers that hold nothing back, so that the joins of a view are ordered together with its reader's. */
    static QueryNode removeUnneededBarriers(QueryNode root) {
        return removeBarriers(root, Exposure.NO_CONDITION);
    }

    private static QueryNode removeBarriers(QueryNode node, Exposure exposure) {
        boolean isAnyBarrier = node instanceof ErrorBarrier || (node instanceof Sort sort && isBarrier(sort));
        if (isAnyBarrier && !exposure.canFail()) {
            return removeBarriers(((QueryNode.Unary) node).input(), exposure);
        }
        Exposure inputExposure = exposure == Exposure.DATE_KEY
                ? exposure
                : switch (node) {
                    case Join join when hasDateKey(join) -> Exposure.DATE_KEY;
                    case Filter _, Join _, Mark _ -> addConditions(exposure, QueryNodes.getExpressions(node));
                    // A projection is inlined into the conditions above it.
                    case Extend _
                    when exposure != Exposure.NO_CONDITION -> addConditions(exposure, QueryNodes.getExpressions(node));
                    case ErrorBarrier _ -> exposure;
                    default -> Exposure.NO_CONDITION;
                };
        return QueryNodes.mapNode(node, input -> removeBarriers(input, inputExposure), UnaryOperator.identity());
    }

    private static boolean hasDateKey(Join join) {
        return Expressions.containsNode(join.condition(), RowFailures::isDateConversion);
    }

    private static Exposure addConditions(Exposure exposure, List<Expression> conditions) {
        return exposure == Exposure.FALLIBLE_CONDITION
                        || conditions.stream()
                                .anyMatch(condition ->
                                        RowFailures.canFailDeliberately(condition, /* hasChosenColumns= */ true))
                ? Exposure.FALLIBLE_CONDITION
                : Exposure.INFALLIBLE_CONDITION;
    }

    public static boolean isBarrier(Sort sort) {
        return sort.limit() == null && sort.keys().isEmpty() && ViewBarriers.BARRIER_OFFSET.equals(sort.offset());
    }
}
