package gangway.rpc.query;

import gangway.expression.SessionValues;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.rpc.codec.Codec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of a start message that is the same for all workers. {@code stageRoots} is indexed by stage id. */
public record SharedPlan(
        List<PlanNode> stageRoots,
        SessionValues session,
        @Nullable List<Integer> mergeKeyColumnIds) {
    public static final Codec<SharedPlan> CODEC = Codec.of(SharedPlan.class);

    public Set<Long> findScannedTableIds() {
        return stageRoots.stream()
                .flatMap(root -> PlanNodes.findNodes(root, PlanNode.TableScan.class).stream())
                .map(PlanNode.TableScan::tableId)
                .collect(Collectors.toSet());
    }
}
