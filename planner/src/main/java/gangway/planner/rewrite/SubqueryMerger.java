package gangway.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.ErrorBarrier;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Scan;
import gangway.sql.algebra.QueryNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregates of scalar subqueries together if the subqueries differ only in those, as in
 * {@code SELECT (SELECT count(*) FROM lines WHERE id = o.id), (SELECT sum(amount) FROM lines WHERE id = o.id)}.
 */
final class SubqueryMerger {
    /** Bounds the search for each subquery, so that planning time stays linear in their number. */
    private static final int MAX_SEARCH_DEPTH = 64;

    private SubqueryMerger() {}

    static QueryNode mergeSubqueries(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, SubqueryMerger::mergeSubqueries, UnaryOperator.identity());
        QueryNode merged =
                node instanceof Join join && findAggregate(join) != null && !QueryNodes.isVolatile(join.right())
                        ? mergeInto(join.left(), join, 0)
                        : null;
        return merged == null ? node : merged;
    }

    /** Returns the right input of a join that has the form of a scalar subquery's, without its select list. */
    private static @Nullable Aggregate findAggregate(Join join) {
        QueryNode right = join.right();
        while (join.kind() == Join.Kind.INNER && right instanceof Extend extend) {
            right = extend.input();
        }
        if (!(right instanceof Aggregate aggregate)) {
            return null;
        }
        boolean isUncorrelated = join.kind() == Join.Kind.INNER
                && aggregate.keys().isEmpty()
                && join.condition().equals(Constant.TRUE);
        return isUncorrelated || (join.kind() == Join.Kind.LEFT && ColumnPruner.matchesOneRow(join)) ? aggregate : null;
    }

    /** Returns {@code node} with the columns of the right input of {@code later}, or null if no join below it is equivalent. */
    private static @Nullable QueryNode mergeInto(QueryNode node, Join later, int depth) {
        QueryNode merged =
                node instanceof Join earlier && earlier.kind() == later.kind() ? mergeJoins(earlier, later) : null;
        boolean keepsLeftColumns = node instanceof Extend
                || node instanceof Filter
                || (node instanceof Join join && join.kind() != Join.Kind.FULL);
        if (merged != null || !keepsLeftColumns || depth == MAX_SEARCH_DEPTH) {
            return merged;
        }
        QueryNode input = mergeInto(QueryNodes.getInputs(node).getFirst(), later, depth + 1);
        if (input == null) {
            return null;
        }
        return node instanceof Join join
                ? new Join(join.kind(), input, join.right(), join.condition())
                : QueryNodes.replaceInput((QueryNode.Unary) node, input);
    }

    private static @Nullable QueryNode mergeJoins(Join earlier, Join later) {
        Aggregate target = findAggregate(earlier);
        Aggregate source = requireNonNull(findAggregate(later));
        Map<ColumnReference, Expression> renames = new HashMap<>();
        UnaryOperator<Expression> renamer = expression -> QueryNodes.substituteColumns(expression, renames);
        if (target == null
                || !matchTrees(
                        new Aggregate(source.input(), source.keys(), List.of()),
                        new Aggregate(target.input(), target.keys(), List.of()),
                        renames)) {
            return null;
        }
        // The trees may contain copies of outer scans with their column ids, so renames can map one outer column to
        // another.
        Map<ColumnReference, Expression> keyRenames =
                QueryNodes.mapColumns(Definition.getColumns(source.keys()), Definition.getColumns(target.keys()));
        if (!QueryNodes.substituteColumns(later.condition(), keyRenames).equals(earlier.condition())) {
            return null;
        }
        Aggregate merged = new Aggregate(
                target.input(),
                target.keys(),
                QueryNodes.concatenate(
                        target.aggregates(),
                        Definition.mapValues(source.aggregates(), call -> call.mapExpressions(renamer))));
        QueryNode right = replaceAggregate(later.right(), replaceAggregate(earlier.right(), merged));
        return QueryNodes.addColumns(
                new Join(earlier.kind(), earlier.left(), right, earlier.condition()),
                source.keys().stream()
                        .map(key -> new Definition<>(key.column(), renamer.apply(key.column())))
                        .toList());
    }

    private static QueryNode replaceAggregate(QueryNode node, QueryNode replacement) {
        return node instanceof Extend extend
                ? new Extend(replaceAggregate(extend.input(), replacement), extend.definitions())
                : replacement;
    }

    /** Returns whether the trees differ only in their column ids, and adds the target's column for each of the source's to {@code renames}. */
    private static boolean matchTrees(QueryNode source, QueryNode target, Map<ColumnReference, Expression> renames) {
        boolean isSameOperator = switch (source) {
            case Scan scan ->
                target instanceof Scan other
                        && scan.table().equals(other.table())
                        && scan.definitions().equals(other.definitions());
            case Join join -> target instanceof Join other && join.kind() == other.kind();
            case Aggregate aggregate ->
                target instanceof Aggregate other
                        && aggregate.aggregates().isEmpty()
                        && other.aggregates().isEmpty();
            case Filter _, Extend _, ErrorBarrier _ -> source.getClass().equals(target.getClass());
            default -> false;
        };
        if (!isSameOperator
                || !Streams.zip(
                                QueryNodes.getInputs(source).stream(),
                                QueryNodes.getInputs(target).stream(),
                                (left, right) -> matchInputs(left, right, renames))
                        .allMatch(Boolean::booleanValue)) {
            return false;
        }
        renames.putAll(
                QueryNodes.mapColumns(QueryNodes.getDefinedColumns(source), QueryNodes.getDefinedColumns(target)));
        return Lists.transform(
                        QueryNodes.getExpressions(source),
                        expression -> QueryNodes.substituteColumns(expression, renames))
                .equals(QueryNodes.getExpressions(target));
    }

    /** Like {@link #matchTrees}, but adds only output columns, because a copy of a scan inside {@code source} reuses column ids. */
    private static boolean matchInputs(QueryNode source, QueryNode target, Map<ColumnReference, Expression> renames) {
        Map<ColumnReference, Expression> inputRenames = new HashMap<>();
        if (!matchTrees(source, target, inputRenames)) {
            return false;
        }
        inputRenames.keySet().retainAll(Set.copyOf(QueryNodes.getOutputColumns(source)));
        renames.putAll(inputRenames);
        return true;
    }
}
