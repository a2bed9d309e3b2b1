package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.state.TicketHistory;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.TicketState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RequestRetentionTest {
    private final ControlFixture cluster = new ControlFixture(1, 8);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator-0");

    @Test
    void keepsIdsAndTicketsThroughAnotherTeamsTrafficAndASnapshot() {
        coordinator.createTeam("a", ControlFixture.createLimit(4));
        coordinator.createTeam("b", ControlFixture.createLimit(4));
        QueryRequest read = ControlFixture.createRequest("a", "read", false, true);
        long ticketId = coordinator.submitTicket(read, 1);
        coordinator.releaseTicket(ticketId);
        assertThat(commitRequest("a", "write")).isNull();

        for (int index = 0; index < TicketHistory.RETAINED_TICKET_COUNT + 1000; index++) {
            coordinator.releaseTicket(
                    coordinator.submitTicket(ControlFixture.createRequest("b", "flood-" + index, false, true), 1));
        }
        cluster.advanceTime(100);
        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());

        assertThat(commitRequest("a", "write")).isEqualTo(SqlState.UNIQUE_VIOLATION);
        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.SUCCEEDED);
        coordinator.submitQuery(read, 1);
        assertThat(coordinator.getLast(CoordinatorEffect.TicketJoined.class).ticketId())
                .isEqualTo(ticketId);
    }

    @Test
    void refusesNewIdsOfOnlyTheTeamThatExceedsItsQuota() {
        String largeId = "x".repeat(1 << 20);
        for (int index = 0; index < 31; index++) {
            assertThat(commitRequest("a", index + largeId)).isNull();
        }

        assertThat(commitRequest("a", largeId)).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(commitRequest("a", 0 + largeId)).isEqualTo(SqlState.UNIQUE_VIOLATION);
        assertThat(commitRequest("b", largeId)).isNull();
    }

    @Test
    void forgetsAnIdAndFreesItsQuotaAfter24Hours() {
        String largeId = "x".repeat(20 << 20);
        assertThat(commitRequest("a", largeId)).isNull();
        cluster.skipTime(Duration.ofHours(24).toMillis());
        assertThat(commitRequest("a", "recent")).isNull();
        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());
        assertThat(commitRequest("a", largeId)).isEqualTo(SqlState.UNIQUE_VIOLATION);

        cluster.skipTime(1);

        assertThat(commitRequest("a", largeId)).isNull();
        assertThat(commitRequest("a", "recent")).isEqualTo(SqlState.UNIQUE_VIOLATION);
    }

    private @Nullable SqlState commitRequest(String team, String requestId) {
        RequestRecord request = new RequestRecord(team, List.of(new RequestKey("ana", 0, requestId)), List.of());
        coordinator.performEffects(coordinator.controller.commitTransaction(
                coordinator.controller.allocateId(), List.of(), List.of(), request));
        SqlError error =
                coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
        return error == null ? null : error.state();
    }

    @Test
    void keepsTheStatementHashOfACommitWhoseSubmissionIsForgotten() {
        RequestKey key = new RequestKey("ana", 0, "hashed");
        coordinator.performEffects(coordinator.controller.commitTransaction(
                coordinator.controller.allocateId(), List.of(), List.of(), RequestRecord.createDetached("a", key, 42)));
        assertThat(commitRequest("a", "unhashed")).isNull();

        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());

        assertThat(coordinator.readState(new ReadRequest.GetStatementHash(key, 1)))
                .isEqualTo(new ReadResult.StatementHash(42));
        assertThat(coordinator.readState(new ReadRequest.GetStatementHash(new RequestKey("ana", 0, "unhashed"), 2)))
                .isEqualTo(new ReadResult.StatementHash(0));
    }
}
