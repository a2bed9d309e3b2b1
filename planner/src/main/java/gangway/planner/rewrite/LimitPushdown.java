package gangway.planner.rewrite;

import com.google.common.collect.Maps;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.sql.algebra.Conjuncts;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNodes;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies {@code ORDER BY ... LIMIT} to the preserved input of left joins too, since each of its rows gives at least one result row. */
final class LimitPushdown {
    private LimitPushdown() {}

    static QueryNode pushLimits(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, LimitPushdown::pushLimits, UnaryOperator.identity());
        if (!(node instanceof Sort sort)
                || sort.limit() == null
                || sort.offset() != null
                || !QueryNodes.isDeterministic(sort)) {
            return node;
        }
        QueryNode input = limitPreservedInput(sort.input(), sort.keys(), sort.limit());
        return input == null ? node : QueryNodes.replaceInput(sort, input);
    }

    /** Returns {@code node} with the limit below its lowest left join whose preserved input has {@code keys}, or null if there is none. */
    private static @Nullable QueryNode limitPreservedInput(QueryNode node, List<OrderKey> keys, Expression limit) {
        if (keys.isEmpty() || !QueryNodes.isDeterministic(node)) {
            return null;
        }
        if (node instanceof Extend extend) {
            Map<ColumnReference, Expression> aliases =
                    Maps.filterValues(QueryNodes.getDerivedColumns(extend), ColumnReference.class::isInstance);
            QueryNode input = limitPreservedInput(
                    extend.input(),
                    OrderKey.mapExpressions(keys, key -> QueryNodes.substituteColumns(key, aliases)),
                    limit);
            return input == null ? null : QueryNodes.replaceInput(extend, input);
        }
        if (!(node instanceof Join join)
                || join.kind() != Join.Kind.LEFT
                || !keys.stream()
                        .allMatch(key -> Conjuncts.usesOnly(key.expression(), QueryNodes.getOutputIds(join.left())))) {
            return null;
        }
        QueryNode left = limitPreservedInput(join.left(), keys, limit);
        return new Join(
                Join.Kind.LEFT,
                left == null ? new Sort(join.left(), keys, null, limit) : left,
                join.right(),
                join.condition());
    }
}
