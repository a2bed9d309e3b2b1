package gangway.plan;

import gangway.columnar.DataType;
import gangway.plan.node.PlanNode;
import java.util.List;

/** A plan without stored tables and with capped work, which the coordinator runs on one driver with no ticket. */
public record LocalPlan(PlanNode root) implements ExecutablePlan {
    @Override
    public List<DataType> getOutputTypes() {
        return root.getOutputTypes();
    }
}
