package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.CatalogChange;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.TicketState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AuditRegistryTest {
    private static final long EXPIRY_MILLIS = Timeouts.LEASE_DURATION_MILLIS + 1_000;
    private static final StatementReport.End SUCCESS = new StatementReport.End(null, null, 1);
    private static final SqlError DENIAL = new SqlError(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied");

    private final ControlFixture cluster = new ControlFixture(2, 8);
    private final ControlFixture.Coordinator first = cluster.startCoordinator("first");
    private final ControlFixture.Coordinator second = cluster.startCoordinator("second");

    @BeforeEach
    void createTeams() {
        first.createTeam("a", ControlFixture.createLimit(4));
        first.createTeam("b", ControlFixture.createLimit(4));
    }

    private static StatementDetails describeStatement(long key, String team, String sql) {
        return new StatementDetails(
                key, new Actor(team, "ana", 0, false, "127.0.0.1"), "", 1, 0, sql, List.of("public.t"), List.of());
    }

    private static QueryRequest createRead(long key, String team) {
        return ControlFixture.createRequest(team, null, false, false)
                .withDetails(describeStatement(key, team, "/* tag */ SELECT 1"));
    }

    private void sendReport(ControlFixture.Coordinator coordinator, StatementReport report) {
        coordinator.performEffects(
                coordinator.controller.sendCommand(new Command.ReportActivity(List.of(report), List.of())));
        cluster.advanceTime(200);
    }

    /** Also requires that a manager which starts from a snapshot has the same state. */
    private ReadResult.AuditRecords readOutbox() {
        cluster.advanceTime(200);
        ClusterSnapshot snapshot = cluster.manager.getState().createSnapshot();
        assertThat(new ClusterStateMachine(snapshot).createSnapshot().tickets().audit())
                .isEqualTo(snapshot.tickets().audit());
        return (ReadResult.AuditRecords)
                cluster.manager.getState().readState(new ReadRequest.ListAuditRecords("", true));
    }

    private List<AuditRecord.StatementRecord> listRecords() {
        return Lists.transform(readOutbox().records(), AuditRecord.StatementRecord.class::cast);
    }

    @Test
    void mergesTheTicketsOfOneStatement() {
        long failedId = first.submitTicket(createRead(7, "a"), 1);
        first.releaseTicket(
                failedId, List.of(), new Outcome.Failed(new SqlError(SqlState.SERIALIZATION_FAILURE, "conflict")));
        long lastId = first.submitTicket(createRead(7, "a"), 1);
        sendReport(first, new StatementReport(7, null, SUCCESS));
        assertThat(listRecords()).isEmpty();
        first.releaseTicket(lastId, List.of(), new Outcome.Succeeded(null, true, 5L));

        assertThat(listRecords()).singleElement().satisfies(statement -> {
            assertThat(statement.details().sql()).isEqualTo("/* tag */ SELECT 1");
            assertThat(statement.ticket().ticketId()).isEqualTo(lastId);
            assertThat(statement.cpuMillis()).isEqualTo(2 * ControlFixture.ATTEMPT_CPU_MILLIS);
            assertThat(statement.end()).isEqualTo(new StatementReport.End(null, 5L, 1));
        });
    }

    @Test
    void recordsTheStatementsOfALostCoordinatorAndCorrectsThemWhenItReturns() {
        first.releaseTicket(first.submitTicket(createRead(1, "a"), 1));
        sendReport(first, new StatementReport(2, describeStatement(2, "a", "ANALYZE t"), null));
        first.releaseTicket(first.submitTicket(createRead(2, "a"), 1));
        cluster.advanceTime(200);
        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);
        assertThat(listRecords())
                .extracting(statement -> statement.end().error() == null
                        ? null
                        : statement.end().error().state())
                .containsExactly(null, SqlState.CONNECTION_FAILURE);

        first.setConnected(true);
        cluster.advanceTime(EXPIRY_MILLIS);
        sendReport(first, new StatementReport(2, null, SUCCESS));
        sendReport(first, new StatementReport(2, null, SUCCESS));

        List<AuditRecord.StatementRecord> records = listRecords();
        assertThat(records).hasSize(3);
        assertThat(records.getLast().isReplacement()).isTrue();
        assertThat(records.getLast().statementId()).isEqualTo(records.get(1).statementId());
        assertThat(records.getLast().end().error()).isNull();
    }

    @Test
    void recordsSuccessOfReadWhoseReleaseCameAfterTheLease() {
        first.performEffects(first.controller.sendCommand(new Command.FinalizeUpgrade(2)));
        long ticketId = first.submitTicket(createRead(7, "a"), 1);
        first.setConnected(false);
        first.releaseTicket(ticketId);
        sendReport(first, new StatementReport(7, null, new StatementReport.End(null, 5L, 1)));
        cluster.advanceTime(EXPIRY_MILLIS);
        first.setConnected(true);
        cluster.advanceTime(EXPIRY_MILLIS);

        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.FAILED);
        assertThat(listRecords().getLast().end()).isEqualTo(new StatementReport.End(null, 5L, 1));
    }

    @Test
    @ExpectedToFail("LK3")
    void recordsSuccessOfReadWhoseCoordinatorNeverReachesTheManagersAgain() {
        long ticketId = first.submitTicket(createRead(7, "a"), 1);
        first.setConnected(false);
        first.releaseTicket(ticketId);
        sendReport(first, new StatementReport(7, null, new StatementReport.End(null, 5L, 1)));
        cluster.advanceTime(EXPIRY_MILLIS);

        assertThat(listRecords().getLast().end().error()).isNull();
    }

    @Test
    void failedCommitReportsNothing() {
        CatalogChange report = new CatalogChange.ReportStatements(
                List.of(new StatementReport(1, describeStatement(1, "a", "DDL"), SUCCESS)));
        first.performEffects(first.controller.commitTransaction(
                first.controller.allocateId(), List.of(report, new CatalogChange.DropTeam("missing")), List.of()));
        assertThat(listRecords()).isEmpty();
        first.commitChange(report);
        assertThat(listRecords()).hasSize(1);
    }

    @Test
    void onlyOneWriterRemovesARecord() {
        for (long key = 1; key <= 3; key++) {
            sendReport(first, new StatementReport(key, describeStatement(key, "a", "TABLE t"), SUCCESS));
        }
        assertThat(((ReadResult.AuditRecords) second.readState(new ReadRequest.ListAuditRecords("second", false)))
                        .records())
                .isEmpty();
        assertThat(((ReadResult.AuditRecords) first.readState(new ReadRequest.ListAuditRecords("first", false)))
                        .records())
                .hasSize(3);

        first.commitChange(new CatalogChange.RemoveAuditRecords(0, 2));
        second.commitChange(new CatalogChange.RemoveAuditRecords(0, 1));

        assertThat(second.getLast(CoordinatorEffect.RequestCompleted.class)
                        .error()
                        .state())
                .isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(listRecords())
                .extracting(statement -> statement.details().key())
                .containsExactly(3L);
    }

    @Test
    void openTransactionsOfOtherTeamsLeaveRoomForABusyTeam() {
        String sql = "x".repeat(500_000);
        long key = 0;
        for (String team : List.of("first_holder", "second_holder", "third_holder")) {
            for (int index = 0; index < 150; index++) {
                key++;
                sendReport(first, new StatementReport(key, describeStatement(key, team, sql), null));
            }
        }
        for (int index = 0; index < 8; index++) {
            key++;
            sendReport(first, new StatementReport(key, describeStatement(key, "a", sql), SUCCESS));
        }

        assertThat(listRecords()).hasSize(8);
        assertThat(readOutbox().byteCount()).isLessThan(128 << 20);
        assertThat(cluster.getState(first.submitTicket(createRead(-1, "a"), 1))).isEqualTo(TicketState.RUNNING);
    }

    @Test
    void overflowingTeamIsRefusedAloneAndItsGapIsCounted() {
        String sql = "x".repeat(500_000);
        int sentCount = 150;
        for (long key = 1; key <= sentCount; key++) {
            sendReport(
                    first,
                    new StatementReport(
                            key, describeStatement(key, "a", sql), new StatementReport.End(DENIAL, null, 1)));
        }
        long keptCount = readOutbox().endPosition();
        assertThat(keptCount).isLessThan(sentCount);
        first.submitQuery(createRead(-1, "a"), 1);
        assertThat(first.getLast(CoordinatorEffect.QueryEnded.class).error().state())
                .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        first.commitChange(new CatalogChange.ReportStatements(
                List.of(new StatementReport(-2, describeStatement(-2, "a", "DDL"), SUCCESS))));
        assertThat(first.getLast(CoordinatorEffect.RequestCompleted.class)
                        .error()
                        .state())
                .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(cluster.getState(first.submitTicket(createRead(-3, "b"), 1))).isEqualTo(TicketState.RUNNING);

        first.commitChange(new CatalogChange.RemoveAuditRecords(0, (int) keptCount));

        assertThat(listRecords())
                .singleElement()
                .extracting(statement -> statement.end().statementCount())
                .isEqualTo(sentCount - keptCount);
        assertThat(cluster.getState(first.submitTicket(createRead(-4, "a"), 1))).isEqualTo(TicketState.RUNNING);
    }

    @Test
    @ExpectedToFail(value = "LK11: a full outbox refuses statements", withExceptions = AssertionError.class)
    void acceptsStatementsWhileTheHistoryIsNotWritten() {
        String sql = "x".repeat(500_000);
        for (long key = 1; key <= 150; key++) {
            sendReport(first, new StatementReport(key, describeStatement(key, "a", sql), SUCCESS));
        }

        first.submitQuery(createRead(-1, "a"), 1);

        assertThat(((ReadResult.Tickets) first.readState(new ReadRequest.ListUnfinishedTickets())).tickets())
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "MB3: the CPU time arrives after the ticket's end", withExceptions = AssertionError.class)
    void recordsTheCpuTimeOfACancelledTicket() {
        SqlError error = new SqlError(SqlState.QUERY_CANCELED, "cancelled");
        first.performEffects(first.controller.sendCommand(new Command.FinalizeUpgrade(2)));
        long ticketId = first.submitTicket(createRead(7, "a"), 1);
        second.performEffects(second.controller.sendCommand(new Command.EndTicket(ticketId, error)));

        first.performEffects(first.controller.sendCommand(new Command.AddCpuTime(ticketId, 700)));
        sendReport(first, new StatementReport(7, null, new StatementReport.End(error, null, 1)));

        assertThat(listRecords().getLast().cpuMillis()).isEqualTo(700);
    }
}
