package gangway.planner;

import gangway.columnar.DataType;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.Partitioning;
import gangway.plan.catalog.PastTable;
import gangway.plan.node.Determinism;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.BoundScan;
import gangway.planner.template.StageTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound read without its estimates and workers. Equal ones have the same valid answers, given the same rows, user and settings.
 * Parameters, and stable calls without a column such as {@code now()}, have become constants.
 *
 * @param scannedShards a bitmap for each scan
 * @param tableIds the tables whose present rows it scans; their definitions are part of their versions
 */
public record PlanIdentity(
        List<PlanNode> stageRoots,
        List<Partitioning> stageOutputs,
        List<long[]> scannedShards,
        List<Long> tableIds,
        List<PastTable> pastTables) {
    /** Returns null for a write, and for a read whose answer depends on more than that. */
    static @Nullable PlanIdentity tryCreate(BoundPlan plan, List<PastTable> pastTables) {
        // The patterns do not compile once a record has another component. Those that they omit are estimates and
        // placement.
        if (!(plan instanceof BoundPlan(List<StageTemplate> stages, List<BoundScan> scans, var write, var _))
                || write != null) {
            return null;
        }
        List<PlanNode> roots = new ArrayList<>();
        List<Partitioning> outputs = new ArrayList<>();
        for (StageTemplate stage : stages) {
            if (stage
                    instanceof
                    StageTemplate(
                            PlanNode root,
                            Partitioning output,
                            var _,
                            var _,
                            var _,
                            var _,
                            var _,
                            var _,
                            var _,
                            var _)) {
                roots.add(root);
                outputs.add(output);
            }
        }
        PlanIdentity identity = new PlanIdentity(
                roots,
                outputs,
                scans.stream().map(scan -> scan.shards().toLongArray()).toList(),
                scans.stream()
                        .map(scan -> scan.template().table().id())
                        .filter(tableId -> !PastTable.isPastTableId(tableId))
                        .toList(),
                pastTables);
        return identity.classifyDeterminism() == Determinism.VOLATILE
                        || identity.streamNodes()
                                .flatMap(node -> PlanNodes.listExpressions(node).stream())
                                .anyMatch(FunctionRegistry::readsStatementState)
                ? null
                : identity;
    }

    public Determinism classifyDeterminism() {
        return Determinism.combineParts(streamNodes().map(Determinism::classifyOperator));
    }

    public List<DataType> getOutputTypes() {
        return stageRoots.getLast().getOutputTypes();
    }

    private Stream<PlanNode> streamNodes() {
        return stageRoots.stream().flatMap(root -> PlanNodes.findNodes(root, PlanNode.class).stream());
    }
}
