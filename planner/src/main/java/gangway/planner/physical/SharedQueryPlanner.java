package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.planner.cost.Costs;
import gangway.planner.rewrite.LogicalPlan;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.Repeatability;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Plans each shared query once, and its references as scans of the stored rows. Those stay on the workers that computed them,
 * so a reference keeps the query's partitioning.
 */
final class SharedQueryPlanner {
    /** Stored rows are written and read, and often shuffled again, because their readers cannot scan a sharded table. */
    private static final int TRANSFERS_PER_STORED_ROW = 4;

    private final Map<Integer, Subplan> plansById = new HashMap<>();
    private final Set<Integer> cheapIds = new HashSet<>();

    /** The shared queries that read the work table of a recursion, in dependency order. */
    private final ListMultimap<Integer, Integer> idsByRecursion = ArrayListMultimap.create();

    private final Map<Integer, LogicalPlan.SharedQuery> queriesById;
    private int lastId;

    SharedQueryPlanner(Map<Integer, LogicalPlan.SharedQuery> queriesById) {
        this.queriesById = new HashMap<>(queriesById);
        lastId = queriesById.keySet().stream().max(Integer::compare).orElse(0);
    }

    /** Returns the ids of the recursions outside {@code node} whose work tables it reads, directly or through shared queries. */
    BitSet findEnclosingRecursions(QueryNode node) {
        BitSet ids = new BitSet();
        QueryNodes.getInputs(node).forEach(input -> ids.or(findEnclosingRecursions(input)));
        switch (node) {
            case QueryNode.WorkTable table -> ids.set(table.recursionId());
            case QueryNode.SharedScan scan ->
                ids.or(findEnclosingRecursions(
                        requireNonNull(queriesById.get(scan.id())).root()));
            case QueryNode.Recursion recursion -> ids.clear(recursion.id());
            default -> {}
        }
        return ids;
    }

    Subplan planReference(QueryNode.SharedScan reference, RelPlanner planner) {
        int id = reference.id();
        LogicalPlan.SharedQuery definition = requireNonNull(queriesById.get(id));
        BitSet recursionIds = findEnclosingRecursions(reference);
        Subplan query = plansById.get(id);
        if (query == null) {
            double earlierWork = planner.getContext().sumFinishedWork();
            query = planner.planExpressions(definition.root(), definition.columns())
                    .forbidReplication();
            if (isCheap(definition.root(), query, query.work() + query.context().sumFinishedWork() - earlierWork)
                    && isRepeatable(id, id)) {
                cheapIds.add(id);
            }
            plansById.put(id, query);
            if (recursionIds.isEmpty()) {
                addMaterializedStage(id, query);
            } else {
                idsByRecursion.put(recursionIds.length() - 1, id); // The innermost recursion has the greatest id.
            }
        }
        Subplan scan = createScan(id, query);
        Subplan rows = scan.addProjection(
                Lists.transform(reference.queryColumns(), PlannedRel.of(scan, definition.columns())::resolveFields));
        // The single task that consumes the rows may have to run on another worker.
        return rows.locality().isPartitioned() || !recursionIds.isEmpty()
                ? rows
                : rows.broadcastRows().forbidReplication();
    }

    /** Returns the ids of the planned queries that each reference had better evaluate for itself. */
    Set<Integer> getCheapIds() {
        return cheapIds;
    }

    private static boolean isCheap(QueryNode query, Subplan plan, double work) {
        return work
                        < Costs.STAGE_WORK
                                + TRANSFERS_PER_STORED_ROW * Costs.estimateTransfer(plan.rowCount(), plan.getRowBytes())
                && QueryNodes.listNodes(query).stream()
                        .noneMatch(node -> node instanceof QueryNode.Aggregate || node instanceof QueryNode.Window);
    }

    /** Like {@link Repeatability#isRepeatable(QueryNode, int)}, for a query whose nested shared queries have become scans. */
    private boolean isRepeatable(int id, int enclosingId) {
        QueryNode query = requireNonNull(queriesById.get(id)).root();
        return Repeatability.isRepeatable(query)
                && QueryNodes.listNodes(query).stream()
                        .noneMatch(node -> node instanceof QueryNode.SharedScan scan
                                && scan.id() > enclosingId
                                && !isRepeatable(scan.id(), enclosingId));
    }

    /** Stores the rows of {@code plan}, which computes the {@code fields} of {@code node}, and returns a reference to them. */
    QueryNode sharePlan(QueryNode node, List<ColumnReference> fields, Subplan plan) {
        int id = ++lastId;
        queriesById.put(id, new LogicalPlan.SharedQuery(node, fields));
        plansById.put(id, plan.forbidReplication());
        addMaterializedStage(id, plan.forbidReplication());
        return new QueryNode.SharedScan(id, fields, fields);
    }

    /** Stores the rows of {@code plan}, which is partitioned, and returns a factory of their scans. */
    Supplier<Subplan> storeRows(Subplan plan) {
        int id = ++lastId;
        addMaterializedStage(id, plan);
        return () -> createScan(id, plan);
    }

    private static void addMaterializedStage(int id, Subplan query) {
        PlanNode root = new PlanNode.Materialize(id, query.node(), new PlanNode.ValuesList(List.of(), List.of()));
        query.addNode(root, query.columns(), query.rowCount(), 0).finishStage(new Partitioning.Broadcast());
    }

    /** Makes each iteration of {@code step} first store the shared queries that read its work table. */
    Subplan addIterationResults(int recursionId, Subplan step) {
        PlanNode node = step.node();
        for (int id : idsByRecursion.removeAll(recursionId).reversed()) {
            node = new PlanNode.Materialize(
                    id, requireNonNull(plansById.remove(id)).node(), node);
        }
        return step.addNode(node, step.columns(), step.rowCount(), 0);
    }

    private static Subplan createScan(int id, Subplan query) {
        PlanContext context = query.context();
        Locality locality =
                query.locality().isPartitioned() ? query.locality().withMaterializedScheme(id) : Locality.SINGLE;
        List<ColumnReference> columns = new ArrayList<>();
        for (ColumnReference column : query.columns()) {
            columns.add(context.createColumn(column.type(), context.estimateValues(column)));
            locality = locality.addEquality(column, columns.getLast());
        }
        return new Subplan(
                context,
                new PlanNode.MaterializedScan(id, query.node().getOutputTypes()),
                columns,
                locality,
                query.rowCount(),
                Costs.estimateCopy(query.rowCount(), query.getRowBytes()));
    }
}
