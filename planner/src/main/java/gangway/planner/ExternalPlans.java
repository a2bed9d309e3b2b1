package gangway.planner;

import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.planner.template.StageTemplate;
import org.jspecify.annotations.Nullable;

/** Plans the statements that read or write object storage. */
public final class ExternalPlans {
    private ExternalPlans() {}

    /**
     * The stage that has an {@code ExternalSource}.
     *
     * @param cpuNanos the estimated work of all its tasks
     */
    public record SourceStage(PlanNode root, double rowCount, double cpuNanos) {}

    /** Plans {@code source} on {@code workers}. Its rows go to {@code table}, whose columns they have, or else to the coordinator. */
    public static DistributedPlan planSource(
            SourceStage source, int[] workers, @Nullable TableDefinition table, ExecutionTarget target) {
        double rowBytes =
                (double) Long.BYTES * Math.max(1, source.root().getOutputTypes().size());
        return target.createScheduler()
                .scheduleExternalSource(
                        new StageTemplate(
                                source.root(),
                                new Partitioning.Result(),
                                false,
                                source.cpuNanos(),
                                source.rowCount(),
                                rowBytes),
                        workers,
                        table == null ? null : Planner.adoptLayout(table, target));
    }
}
