package gangway.rpc.query;

import gangway.expression.SessionValues;
import gangway.plan.node.PlanNode;
import gangway.rpc.codec.Codec;
import java.util.List;

/** The part of a start message that is the same for all workers. {@code stageRoots} is indexed by stage id. */
public record SharedPlan(List<PlanNode> stageRoots, SessionValues session) {
    public static final Codec<SharedPlan> CODEC = Codec.of(SharedPlan.class);
}
