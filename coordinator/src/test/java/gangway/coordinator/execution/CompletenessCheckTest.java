package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.query.FailureCause;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.ScanAssignment;
import gangway.plan.Task;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.StreamId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CompletenessCheckTest {
    private static final ScanAssignment PLANNED_SCAN = new ScanAssignment(0, 1, new int[] {2, 5});
    private static final DistributedPlan PLAN = new DistributedPlan(
            List.of(),
            List.of(new Task(0, 0, 1, List.of(PLANNED_SCAN), 0)),
            ResourceVector.of(1),
            List.of(),
            List.of(),
            Map.of(),
            0);

    @Test
    void acceptsOnlyExactlyOneReadOfPlannedShards() {
        assertThat(checkScans(PLANNED_SCAN)).isNull();
        assertThat(checkScans()).isNotNull();
        assertThat(checkScans(PLANNED_SCAN, PLANNED_SCAN)).isNotNull();
        assertThat(checkScans(new ScanAssignment(0, 1, new int[] {2}))).isNotNull();
    }

    @Test
    void refusesMissingTask() {
        assertThat(CompletenessCheck.findViolation(PLAN, List.of(), List.of())
                        .error()
                        .message())
                .contains("stage 0 on worker 0");
    }

    @Test
    void refusesResultWithoutEndMarker() {
        InboundStream stream = new InboundStream(new StreamId(7, 0, 0, 0, StreamId.COORDINATOR), 100, (_, _) -> {});

        assertThat(CompletenessCheck.findViolation(PLAN, createReports(PLANNED_SCAN), List.of(stream))
                        .error()
                        .message())
                .contains("no end marker");
    }

    private static FailureCause checkScans(ScanAssignment... scans) {
        return CompletenessCheck.findViolation(PLAN, createReports(scans), List.of());
    }

    private static List<QueryReport> createReports(ScanAssignment... scans) {
        return List.of(new QueryReport(
                7,
                0,
                0,
                true,
                null,
                1,
                List.of(new TaskReport(0, 1, 0, 0, 0, 0, 0, 0, List.of(scans), null, List.of(), null)),
                null,
                0,
                0,
                1));
    }
}
