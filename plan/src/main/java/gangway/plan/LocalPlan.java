package gangway.plan;

import gangway.columnar.DataType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.List;

/** A plan without stored tables and with capped work, which the coordinator runs on one driver with no ticket. */
public record LocalPlan(PlanNode root) implements ExecutablePlan {
    /** Returns whether the plan has a set-returning call and reads no system table. */
    public boolean generatesRows() {
        return !PlanNodes.findNodes(root, PlanNode.ProjectSet.class).isEmpty()
                && PlanNodes.findNodes(root, PlanNode.VirtualScan.class).isEmpty();
    }

    @Override
    public List<DataType> getOutputTypes() {
        return root.getOutputTypes();
    }
}
