package gangway.planner;

import gangway.plan.DistributedPlan;
import gangway.plan.ExecutablePlan;
import gangway.plan.LocalPlan;
import gangway.plan.catalog.DataLayout;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One execution of a statement. It may be used by one thread at a time. */
public interface BoundQuery {
    /**
     * Returns the plan if the statement reads no stored table and does little work, otherwise null. The local plan of an
     * {@code INSERT} writes nothing: it yields complete rows of the target table, for {@link Planner#planInsert}.
     */
    @Nullable
    LocalPlan findLocalPlan();

    /**
     * Plans one attempt of a statement that has no local plan. Throws 53400 if no plan fits the thread limit, 58030 if
     * a shard has no readable replica, and 40001 if a table was altered or dropped since the analysis.
     */
    DistributedPlan planDistributed(ExecutionTarget target);

    /**
     * Returns the lines of {@code EXPLAIN} for a plan that this object returned.
     *
     * @param stageNotes further lines for a stage id, such as the measurements of {@code EXPLAIN ANALYZE}
     */
    List<String> explainPlan(ExecutablePlan plan, DataLayout layout, IntFunction<List<String>> stageNotes);
}
