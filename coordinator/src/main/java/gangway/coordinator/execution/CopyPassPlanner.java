package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.control.catalog.Catalog;
import gangway.control.layout.CopyPass;
import gangway.plan.DistributedPlan;
import gangway.plan.ScanAssignment;
import gangway.plan.node.PlanNode;
import gangway.planner.ExecutionTarget;
import gangway.planner.LayoutCopyPlanner;
import gangway.rpc.query.TaskAssignment;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Plans the ticket of a {@link CopyPass}, in a catalog that has its staging table. */
public record CopyPassPlanner(CopyPass pass) implements Function<ExecutionTarget, DistributedPlan> {
    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        pass.checkFiles((Catalog) target.layout());
        BitSet shards = new BitSet();
        pass.newWriteIdsByShard().keySet().forEach(shards::set);
        return LayoutCopyPlanner.planCopy(
                pass.source(), shards, pass.rowCount(), pass.staging().definition(), pass.isDeletion(), target);
    }

    TaskAssignment.ShardScan bindScan(ScanAssignment scan) {
        List<Integer> shards = Ints.asList(scan.shards());
        return new TaskAssignment.ShardScan(
                scan.scanId(),
                scan.shards(),
                List.copyOf(Lists.transform(shards, pass::getScannedWriteIds)),
                /* isCacheable= */ false,
                pass.isDeletion()
                        ? List.copyOf(Lists.transform(
                                shards,
                                shard ->
                                        requireNonNull(pass.newWriteIdsByShard().get(shard))))
                        : null,
                /* history= */ null);
    }

    /** The files are named after the table that gets them at the swap. */
    PlanNode bindRoot(PlanNode root) {
        return root instanceof PlanNode.TableWrite write
                ? new PlanNode.TableWrite(
                        write.input(),
                        write.table()
                                .withIdentity(pass.source().id(), pass.source().name()),
                        write.operation())
                : root;
    }
}
