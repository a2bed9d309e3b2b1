package gangway.planner;

import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExportTarget;
import gangway.plan.node.PlanNode;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.StageTemplate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the statements that read or write object storage. */
public final class ExternalPlans {
    private static final double EXPORT_NANOS_PER_BYTE = 5;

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

    /** Plans {@code query} with its last stage writing to {@code export}. */
    public static DistributedPlan planExport(BoundQuery query, ExportTarget export, ExecutionTarget target) {
        return query.planDistributed(target, plan -> {
            List<StageTemplate> stages = new ArrayList<>(plan.stages());
            StageTemplate last = stages.removeLast();
            stages.add(last.withRoot(
                    new PlanNode.ExternalWrite(last.root(), export),
                    last.work() + EXPORT_NANOS_PER_BYTE * last.rowCount() * last.rowBytes()));
            return new BoundPlan(stages, plan.scans(), null);
        });
    }
}
