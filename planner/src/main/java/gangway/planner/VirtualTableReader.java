package gangway.planner;

import gangway.plan.catalog.VirtualTableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the rows of a virtual table that a distributed plan reads, which the planner copies into the plan. */
@FunctionalInterface
public interface VirtualTableReader {
    /** Returns all rows, with a boxed value for each column of {@code table}. */
    List<? extends List<? extends @Nullable Object>> readRows(VirtualTableDefinition table);
}
