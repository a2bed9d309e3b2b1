package gangway.sql.subquery;

import static gangway.sql.algebra.QueryNodes.concatenate;

import gangway.expression.Expression;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Conjuncts;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.ErrorBarrier;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Scan;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.subquery.Decorrelator.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Removes the rows of a subquery that match no outer row, before an operator that can fail sees them. */
record InputRestrictor(ColumnAllocator allocator, Correlation correlation) {
    /** Uses a semi join on the equalities, because a join with the domain would repeat a row for each outer value that it matches. */
    Result removeUnmatchedRows(Result input) {
        return input.withNode(addSemiJoin(
                input.node(),
                input.predicates().stream()
                        .map(correlation::findKeyComparison)
                        .filter(Objects::nonNull)
                        .toList()));
    }

    /** Keeps the rows of {@code node} for which an outer row satisfies {@code comparisons}, or all if there is no safe source. */
    private QueryNode addSemiJoin(QueryNode node, List<Comparison> comparisons) {
        List<Definition<Expression>> outerKeys = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (Comparison comparison : comparisons) {
            outerKeys.add(allocator.defineColumn(comparison.right()));
            conjuncts.add(new Comparison(
                    comparison.operator(),
                    comparison.left(),
                    outerKeys.getLast().column()));
        }
        QueryNode source = outerKeys.isEmpty()
                ? null
                : DomainSources.findSafeSource(
                        new Extend(correlation.getOuter(), outerKeys),
                        QueryNodes.getColumnIds(Definition.getColumns(outerKeys)));
        return source == null ? node : new Join(Join.Kind.SEMI, node, source, Expressions.combineConjuncts(conjuncts));
    }

    /**
     * Restricts each table of {@code node} that has one of {@code columnIds} to the rows that may satisfy {@code predicates}. A barrier
     * above a join would separate it from its keys.
     */
    QueryNode restrictTables(QueryNode node, BitSet columnIds, List<Expression> predicates) {
        if (!QueryNodes.getOutputIds(node).intersects(columnIds) || !QueryNodes.isDeterministic(node)) {
            return node;
        }
        UnaryOperator<QueryNode> restrictor = input -> restrictTables(input, columnIds, predicates);
        return switch (node) {
            case Filter _, Extend _ -> QueryNodes.mapNode(node, restrictor, UnaryOperator.identity());
            case Join(Join.Kind kind, QueryNode left, QueryNode right, Expression condition)
            when kind != Join.Kind.FULL ->
                new Join(
                        kind,
                        restrictor.apply(left),
                        kind == Join.Kind.INNER ? restrictor.apply(right) : right,
                        condition);
            case Scan _ -> restrictTable(node, predicates);
            // Such as the barrier of a view.
            case Sort sort
            when sort.isLimited() && QueryNodes.getFreeIds(sort).isEmpty() -> restrictTable(node, predicates);
            default -> node;
        };
    }

    private QueryNode restrictTable(QueryNode table, List<Expression> predicates) {
        BitSet outputIds = QueryNodes.getOutputIds(table);
        List<Comparison> candidates = predicates.stream()
                .map(correlation::orientComparison)
                .filter(Objects::nonNull)
                .filter(comparison -> Conjuncts.usesOnly(comparison.left(), outputIds))
                .toList();
        List<Comparison> comparisons = candidates.stream()
                .filter(comparison -> !Predicates.canRejectRow(comparison))
                .toList();
        List<Comparison> keys = comparisons.stream()
                .filter(comparison -> correlation.findKeyComparison(comparison) != null)
                .toList();
        if (keys.isEmpty() && !comparisons.equals(candidates)) {
            // Without a barrier, the join can restrict the scan by all of its bounds.
            return table;
        }
        QueryNode restricted = keys.equals(comparisons) ? addSemiJoin(table, keys) : table;
        // A semi join takes linear time with at most one comparison besides its keys.
        for (Comparison bound : comparisons) {
            if (!keys.contains(bound)) {
                restricted = addSemiJoin(restricted, concatenate(keys, List.of(bound)));
            }
        }
        return restricted instanceof Join ? new ErrorBarrier(restricted) : table;
    }
}
