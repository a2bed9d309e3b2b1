package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.audit.Actor;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.Timeouts;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.TicketState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The only worker has one core, so 3 grants saturate it. */
final class CommitDeferralTest {
    private static final long STATEMENT_KEY = 7;

    private final ControlFixture cluster = new ControlFixture(1, 64, 1);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator");

    @Test
    void admitsSuccessorAtOnceUnlessWorkersAreSaturated() {
        List<Long> ticketIds = fillTeam(2);

        coordinator.releaseTicket(ticketIds.getFirst());

        assertThat(cluster.getState(ticketIds.getLast())).isEqualTo(TicketState.RUNNING);
    }

    @Test
    void sharesOneEntryPerTickWhileWorkersAreSaturated() {
        List<Long> ticketIds = fillTeam(8);
        cluster.entryCount = 0;

        coordinator.releaseTicket(ticketIds.get(0));
        coordinator.releaseTicket(ticketIds.get(1));
        coordinator.submitQuery(ControlFixture.createRequest("busy", null, false, false), 1);
        assertThat(cluster.entryCount).isZero();
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);

        assertThat(cluster.entryCount).isEqualTo(1);
        assertThat(coordinator.listEffects(CoordinatorEffect.TicketGranted.class))
                .hasSize(10);
    }

    @Test
    void neverDelaysIdleTeamOrHttpClient() {
        coordinator.createTeam("idle", ControlFixture.createLimit(8));
        long lastTicketId = fillTeam(8).getLast();

        assertThat(cluster.getState(coordinator.submitRead("idle", 1))).isEqualTo(TicketState.RUNNING);
        assertThat(coordinator.submitTicket(ControlFixture.createRequest("busy", null, false, true), 1))
                .isEqualTo(lastTicketId + 2);
    }

    @Test
    void commitsReportOfIdleTeamInOneEntry() {
        coordinator.createTeam("idle", ControlFixture.createLimit(8));
        fillTeam(8);
        coordinator.submitTicket(createRecordedRead("idle"), 1);
        cluster.entryCount = 0;

        long requestId = reportEndOfRead();

        assertThat(cluster.entryCount).isEqualTo(1);
        assertThat(isCompleted(requestId)).isTrue();
    }

    @Test
    void defersReportOfQueuedTeamToNextTick() {
        fillTeam(8);
        coordinator.submitQuery(createRecordedRead("busy"), 1);
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);

        long requestId = reportEndOfRead();

        assertThat(isCompleted(requestId)).isFalse();
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        assertThat(isCompleted(requestId)).isTrue();
    }

    @Test
    void releasesSnapshotInEntryOfNextCommand() {
        long pinId = coordinator.controller.allocateId();
        coordinator.performEffects(coordinator.controller.pinSnapshot(pinId));
        cluster.entryCount = 0;

        coordinator.performEffects(coordinator.controller.releaseSnapshot(pinId));
        coordinator.createTeam("next", ControlFixture.createLimit(8));

        assertThat(cluster.entryCount).isEqualTo(1);
    }

    private static QueryRequest createRecordedRead(String team) {
        Actor actor = new Actor(team, "ana", 0, false, "127.0.0.1");
        return ControlFixture.createRequest(team, null, false, false)
                .withDetails(new StatementDetails(STATEMENT_KEY, actor, "", 1, 0, "SELECT 1", List.of(), List.of()));
    }

    private long reportEndOfRead() {
        long requestId = coordinator.controller.allocateId();
        StatementReport report = new StatementReport(STATEMENT_KEY, null, new StatementReport.End(null, 1L, 1));
        coordinator.performEffects(coordinator.controller.sendConfirmedReport(
                requestId, new Command.ReportActivity(List.of(report), List.of())));
        return requestId;
    }

    private boolean isCompleted(long requestId) {
        return coordinator
                .listEffects(CoordinatorEffect.RequestCompleted.class)
                .contains(new CoordinatorEffect.RequestCompleted(requestId, null));
    }

    /** Returns {@code threadLimit} running tickets and a queued one. */
    private List<Long> fillTeam(int threadLimit) {
        coordinator.createTeam("busy", ControlFixture.createLimit(threadLimit));
        return Stream.generate(() -> coordinator.submitRead("busy", 1))
                .limit(threadLimit + 1L)
                .toList();
    }
}
