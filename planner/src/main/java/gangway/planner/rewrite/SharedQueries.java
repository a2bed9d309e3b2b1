package gangway.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.Or;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNode.Filter;
import gangway.planner.algebra.QueryNode.Shared;
import gangway.planner.algebra.QueryNode.SharedScan;
import gangway.planner.algebra.QueryNodes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Separates the shared queries of a statement from their references, and restricts each to the rows and columns that they read. */
final class SharedQueries {
    /** The first copy of each query. A query follows those to which it refers. */
    private final SequencedMap<Integer, QueryNode> queriesById = new LinkedHashMap<>();

    private final Multiset<Integer> referencedIds = HashMultiset.create();
    private final SetMultimap<Integer, ColumnReference> columnsById = LinkedHashMultimap.create();
    private final SetMultimap<Integer, Expression> conditionsById = LinkedHashMultimap.create();

    SharedQueries(QueryNode tree) {
        collectQueries(tree);
    }

    /** Replaces each {@link Shared} node by a {@link SharedScan}, or by its query if it is the only reference. */
    QueryNode replaceReferences(QueryNode node) {
        if (!(node instanceof Shared(int id, QueryNode query))) {
            return QueryNodes.mapNode(node, this::replaceReferences, UnaryOperator.identity());
        }
        return referencedIds.count(id) == 1
                ? replaceReferences(query)
                : new SharedScan(
                        id,
                        QueryNodes.getOutputColumns(requireNonNull(queriesById.get(id))),
                        QueryNodes.getOutputColumns(query));
    }

    /** Records what the references in a rewritten tree read. */
    void recordReads(QueryNode node) {
        if (node instanceof Filter(SharedScan scan, Expression condition)) {
            recordRead(
                    scan,
                    Predicates.weakenPredicate(
                            condition, term -> !FunctionRegistry.isVolatile(term) && !RowFailures.canFail(term)));
        } else if (node instanceof SharedScan scan) {
            recordRead(scan, Constant.TRUE);
        } else {
            QueryNodes.getInputs(node).forEach(this::recordReads);
        }
    }

    /** Applies {@code rewriter} to each query that is read, after all trees that may read it. */
    Map<Integer, LogicalPlan.SharedQuery> rewriteQueries(BiFunction<QueryNode, BitSet, QueryNode> rewriter) {
        Map<Integer, LogicalPlan.SharedQuery> rewritten = new HashMap<>();
        queriesById.reversed().forEach((id, query) -> {
            Set<Expression> conditions = conditionsById.get(id);
            if (!conditions.isEmpty()) {
                QueryNode filtered =
                        conditions.contains(Constant.TRUE) ? query : new Filter(query, new Or(List.copyOf(conditions)));
                List<ColumnReference> columns = List.copyOf(columnsById.get(id));
                rewritten.put(
                        id,
                        new LogicalPlan.SharedQuery(
                                rewriter.apply(filtered, QueryNodes.getColumnIds(columns)), columns));
            }
        });
        return rewritten;
    }

    private void recordRead(SharedScan scan, Expression condition) {
        columnsById.putAll(scan.id(), scan.queryColumns());
        conditionsById.put(
                scan.id(),
                QueryNodes.substituteColumns(condition, QueryNodes.mapColumns(scan.columns(), scan.queryColumns())));
    }

    private void collectQueries(QueryNode node) {
        if (!(node instanceof Shared(int id, QueryNode query))) {
            QueryNodes.getInputs(node).forEach(this::collectQueries);
        } else if (referencedIds.add(id, 1) == 0) {
            collectQueries(query);
            queriesById.put(id, query);
        }
    }
}
