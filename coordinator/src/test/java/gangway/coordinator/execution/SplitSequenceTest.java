package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.coordinator.result.ResultSpool;
import gangway.node.spool.SpoolSpace;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitSequenceTest {
    /** After a lease expiry, the next attempt starts without a call of {@link SplitSequence#onAttemptLost}. */
    @Test
    void releasesUnfinishedOutputAfterTicketLoss(@TempDir Path directory) {
        SpoolSpace space = new SpoolSpace(1 << 20, 1 << 20, directory);
        DistributedPlan plan = createScanPlan();
        try (ResultSpool result = ResultSpool.createShared(space, "finance");
                SplitSequence splits = new SplitSequence(30_000, 30_000)) {
            SplitRun wholePlan = new SplitRun(plan, Catalog.INITIAL, result, null, true);
            for (int attempt = 0; attempt < 2; attempt++) {
                var _ = splits.startAttempt(plan, Catalog.INITIAL, 0, Authorization.INTERNAL);
                SplitRun run = splits.createNextRun(wholePlan, () -> ResultSpool.createShared(space, "finance"));
                assertThat(run.isLast()).isFalse();
                var _ = run.spool().appendPages(List.of(new byte[1_000]), 1).join();
            }
        }

        assertThat(space.memory().getReservedBytes()).isZero();
    }

    private static DistributedPlan createScanPlan() {
        int[] workers = {0};
        PlanNode scan = new PlanNode.TableScan(0, 1, List.of(new ScanColumn(1, DataType.BIGINT, null)), List.of());
        StreamGroup output = new StreamGroup(workers, new int[] {Stage.COORDINATOR}, new Partitioning.Result());
        Stage stage = new Stage(0, 0, scan, List.of(output), Stage.COORDINATOR, workers, 0, false);
        return new DistributedPlan(List.of(stage), List.of(), ResourceVector.of(1), List.of(), List.of(), Map.of(), 0);
    }
}
