package gangway.planner.rewrite;

import gangway.expression.Expression;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the logical rewrites to an analyzed tree. An instance is used once. */
public final class LogicalRewriter {
    /** Each round carries a predicate across one more level of nested joins. */
    private static final int MAX_INFERENCE_ROUNDS = 3;

    private final SharedQueries sharedQueries;
    private final ColumnAllocator allocator;

    private LogicalRewriter(QueryNode tree, Set<Integer> inlinedIds) {
        sharedQueries = new SharedQueries(tree, inlinedIds);
        allocator = ColumnAllocator.continueAfter(tree);
    }

    /** Returns a plan that computes only what {@code outputs} need, with each predicate as close to the scans as it can be. Each reference to a query of {@code unsharedIds} gets its own copy. */
    public static LogicalPlan rewriteQuery(QueryNode tree, List<Expression> outputs, Set<Integer> unsharedIds) {
        Set<Integer> inlinedIds = new HashSet<>(unsharedIds);
        while (true) {
            LogicalRewriter rewriter = new LogicalRewriter(tree, inlinedIds);
            QueryNode root = rewriter.rewriteTree(tree, QueryNodes.getColumnIds(outputs));
            Map<Integer, LogicalPlan.SharedQuery> queries =
                    rewriter.sharedQueries.rewriteQueries(rewriter::rewriteTree);
            // Only the rewritten trees show which queries are better not shared.
            if (!inlinedIds.addAll(rewriter.sharedQueries.findPartlyReadIds())) {
                return new LogicalPlan(root, queries, rewriter.allocator);
            }
        }
    }

    private QueryNode rewriteTree(QueryNode tree, BitSet outputIds) {
        QueryNode pruned = ColumnPruner.pruneColumns(
                SubqueryMerger.mergeSubqueries(sharedQueries.replaceReferences(tree)), outputIds);
        QueryNode node =
                FilterPushdown.pushFilters(BarrierRules.removeUnneededBarriers(FilterPushdown.pushFilters(pruned)));
        for (int round = 0; round < MAX_INFERENCE_ROUNDS; round++) {
            QueryNode inferred = PredicateInference.inferFilters(node);
            if (inferred == null) {
                break;
            }
            node = FilterPushdown.pushFilters(inferred);
        }
        node = DisjunctiveJoins.addHashKeys(
                RowLists.convertToJoins(LimitPushdown.pushLimits(node), allocator), allocator);
        node = ColumnPruner.pruneColumns(node, outputIds);
        sharedQueries.recordReads(node);
        return node;
    }
}
