package gangway.planner.rewrite;

import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.expression.function.RowFailures;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the logical rewrites to an analyzed tree. An instance is used once. */
public final class LogicalRewriter {
    /** Each round carries a predicate across one more level of nested joins. */
    private static final int MAX_INFERENCE_ROUNDS = 3;

    private final SharedQueries sharedQueries;
    private final ColumnAllocator allocator;
    private final boolean hasBarrier;
    private final Set<Expression> checkedExpressions = new LinkedHashSet<>();
    private final List<QueryNode.Scan> pastScans = new ArrayList<>();

    private LogicalRewriter(QueryNode tree, Set<Integer> inlinedIds) {
        hasBarrier = BarrierRules.containsBarrier(tree);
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
                rewriter.pastScans.forEach(scan -> PastTable.rejectAbsentColumns(scan.table(), scan.definitions()));
                return new LogicalPlan(root, queries, rewriter.allocator, List.copyOf(rewriter.checkedExpressions));
            }
        }
    }

    private QueryNode rewriteTree(QueryNode tree, BitSet outputIds) {
        QueryNode pruned = ColumnPruner.pruneColumns(
                SubqueryMerger.mergeSubqueries(sharedQueries.replaceReferences(tree)), outputIds);
        if (hasBarrier) {
            // Inlining and inference can carry an expression from anywhere in the tree to a barrier.
            QueryNodes.listNodes(pruned).stream()
                    .filter(node -> !(node instanceof QueryNode.Generate))
                    .flatMap(node -> QueryNodes.getExpressions(node).stream())
                    .filter(RowFailures::dependsOnValidConstants)
                    .forEach(checkedExpressions::add);
        }
        QueryNode node = ScalarKeyOperands.moveToOuterInputs(FilterPushdown.pushFilters(pruned));
        node = FilterPushdown.pushFilters(BarrierRules.removeUnneededBarriers(node));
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
        for (QueryNode.Scan scan : Iterables.filter(QueryNodes.listNodes(node), QueryNode.Scan.class)) {
            if (scan.table() instanceof TableDefinition table && PastTable.isPastTableId(table.id())) {
                pastScans.add(scan);
            }
        }
        return node;
    }
}
