package gangway.rpc.query;

import gangway.expression.SessionValues;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.RowChecker;
import gangway.plan.node.WriteRules;
import gangway.rpc.codec.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of a start message that is the same for all workers. {@code stageRoots} is indexed by stage id. */
public record SharedPlan(
        List<PlanNode> stageRoots,
        SessionValues session,
        @Nullable List<Integer> mergeKeyColumnIds,
        List<RowChecker.Check> checks,
        WriteRules writeRules) {
    public static final Codec<SharedPlan> CODEC = Codec.of(SharedPlan.class);

    public Set<Long> findScannedTableIds() {
        Set<Long> tableIds = stageRoots.stream()
                .flatMap(root -> PlanNodes.findNodes(root, PlanNode.TableScan.class).stream())
                .map(PlanNode.TableScan::tableId)
                .collect(Collectors.toCollection(HashSet::new));
        if (stageRoots.getLast() instanceof PlanNode.TableWrite write && write.readsTable()) {
            tableIds.add(write.table().id());
        }
        return tableIds;
    }
}
