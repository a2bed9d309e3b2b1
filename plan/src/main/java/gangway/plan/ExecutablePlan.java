package gangway.plan;

import gangway.columnar.DataType;
import java.util.List;

/** How one execution of a statement runs: on the coordinator alone, or on workers under a ticket. */
public sealed interface ExecutablePlan permits LocalPlan, DistributedPlan {
    /** Returns the column types of the result, which has none for a write. */
    List<DataType> getOutputTypes();
}
