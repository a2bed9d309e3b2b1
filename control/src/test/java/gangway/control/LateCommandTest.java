package gangway.control;

import static gangway.control.ControlFixture.CANCELLED;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings.QueueOrder;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.Timeouts;
import gangway.control.state.CoordinatorRegistry;
import gangway.control.ticket.Priority;
import gangway.control.ticket.TicketState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of a coordinator that is cut off for longer than its lease. */
final class LateCommandTest {
    private static final long PARTITION_MILLIS = 2 * Timeouts.LEASE_DURATION_MILLIS;
    private static final long RECOVERY_MILLIS = 4 * Timeouts.RESEND_TIMEOUT_MILLIS;
    private static final CatalogChange CREATION = new CatalogChange.CreateSchema("late", "a");

    private ControlFixture cluster;
    private ControlFixture.Coordinator healthy;
    private ControlFixture.Coordinator isolated;

    @BeforeEach
    void startAtNewestVersion() {
        startCoordinators(ControlFixture.createAtNewestVersion(1, 1));
    }

    private void startCoordinators(ControlFixture fixture) {
        cluster = fixture;
        healthy = cluster.startCoordinator("healthy");
        isolated = cluster.startCoordinator("isolated");
        healthy.createTeam("a", new TeamOptions(1, null, null, null, QueueOrder.FAIR, null));
    }

    static Stream<CatalogChange> listChanges() {
        return Stream.of(
                CREATION,
                new CatalogChange.AlterTeam("a", ControlFixture.createLimit(1)),
                new CatalogChange.RecordSignOn("ana", 7, List.of("finance"), 0),
                new CatalogChange.EraseHistory(7),
                new CatalogChange.CreateLocation("lake", "s3://lake/", "default"));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void refusesCommitThatArrivesAfterTheExpiry(CatalogChange change) {
        long version = getCatalog().version();
        isolated.setConnected(false);
        long requestId = isolated.commitChange(change);
        cluster.advanceTime(PARTITION_MILLIS);
        reconnect();

        assertThat(getCatalog().version()).isEqualTo(version);
        assertThat(listErrors(requestId)).containsExactly(Command.REFUSED_WITHOUT_LEASE);
        assertThat(listErrors(isolated.commitChange(CREATION))).containsExactly((SqlError) null);
    }

    @Test
    void doesNotKeepCommitForTheNextLease() {
        isolated.canSend = false;
        cluster.advanceTime(PARTITION_MILLIS);
        long requestId = isolated.commitChange(CREATION);
        assertThat(listErrors(requestId)).containsExactly(Command.REFUSED_WITHOUT_LEASE);
        reconnect();

        assertThat(getCatalog().hasSchema("late")).isFalse();
    }

    @Test
    void confirmsCommitThatPrecededTheExpiry() {
        isolated.canReceive = false;
        long requestId = isolated.commitChange(CREATION);
        cluster.advanceTime(PARTITION_MILLIS);
        reconnect();

        assertThat(getCatalog().hasSchema("late")).isTrue();
        assertThat(listErrors(requestId)).containsExactly((SqlError) null);
    }

    @Test
    void refusesCommandsWithoutAReplyAndDoesNotConfirmThem() {
        healthy.submitRead("a", 1);
        long ticketId = healthy.submitRead("a", 1);
        isolated.setConnected(false);
        List<Long> requestIds = Stream.of(
                        new Command.SetPriority(ticketId, Priority.BATCH),
                        new Command.EndTicket(ticketId, CANCELLED),
                        new Command.EraseTickets(List.of(ticketId)),
                        new Command.DrainCoordinator("healthy"))
                .map(this::sendConfirmedCommand)
                .toList();
        cluster.advanceTime(PARTITION_MILLIS);
        reconnect();

        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.QUEUED);
        assertThat(cluster.getTicket(ticketId).priority()).isEqualTo(Priority.NORMAL);
        assertThat(cluster.manager.getState().getErasureCount()).isZero();
        assertThat(healthy.listEffects(CoordinatorEffect.DrainStarted.class)).isEmpty();
        requestIds.forEach(id -> assertThat(listErrors(id)).containsExactly(Command.REFUSED_WITHOUT_LEASE));

        long requestId = sendConfirmedCommand(new Command.SetPriority(ticketId, Priority.BATCH));
        assertThat(listErrors(requestId)).containsExactly((SqlError) null);
        assertThat(cluster.getTicket(ticketId).priority()).isEqualTo(Priority.BATCH);
    }

    @Test
    void doesNotConfirmCommandThatWasDroppedWithTheRegistration() {
        isolated.setConnected(false);
        long requestId = sendConfirmedCommand(new Command.SetPriority(1, Priority.BATCH));
        cluster.advanceTime(PARTITION_MILLIS + CoordinatorRegistry.RETENTION_MILLIS);
        healthy.commitChange(CREATION);
        reconnect();

        assertThat(listErrors(requestId))
                .extracting(SqlError::state)
                .containsExactly(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    }

    @Test
    void repeatsBarrierUnderTheNextLease() {
        isolated.setConnected(false);
        long requestId = isolated.controller.allocateId();
        isolated.performEffects(isolated.controller.synchronizeCatalog(requestId));
        cluster.advanceTime(PARTITION_MILLIS);
        healthy.commitChange(CREATION);
        reconnect();

        assertThat(listErrors(requestId)).containsExactly((SqlError) null);
        assertThat(isolated.controller.getCatalog().hasSchema("late")).isTrue();
    }

    @Test
    void doesNotSubmitDetachedStatementAgain() {
        isolated.setConnected(false);
        isolated.submitQuery(ControlFixture.createRequest("a", null, true, true), 1);
        cluster.advanceTime(PARTITION_MILLIS);
        reconnect();

        assertThat(isolated.listEffects(CoordinatorEffect.TicketAccepted.class)).isEmpty();
        assertThat(isolated.getLast(CoordinatorEffect.QueryEnded.class).error().state())
                .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateCancellationSparesReadThatAnotherCoordinatorHasAdopted(boolean isCancelledAfterExpiry) {
        long ticketId = isolated.submitTicket(ControlFixture.createRequest("a", "report", false, false), 1);
        long queryId = isolated.getLast(CoordinatorEffect.TicketAccepted.class).queryId();
        isolated.canSend = false;
        cluster.advanceTime(isCancelledAfterExpiry ? PARTITION_MILLIS : 0);
        isolated.performEffects(isolated.controller.cancelQuery(queryId, CANCELLED));
        cluster.advanceTime(isCancelledAfterExpiry ? 0 : PARTITION_MILLIS);
        healthy.updatePlans(1);
        reconnect();

        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.RUNNING);
    }

    @Test
    void refusesCommitFromBeforeTheFinalization() {
        startCoordinators(new ControlFixture(1, 1));
        isolated.setConnected(false);
        long requestId = isolated.commitChange(CREATION);
        cluster.advanceTime(PARTITION_MILLIS);
        healthy.performEffects(healthy.controller.sendCommand(new Command.FinalizeUpgrade(2)));
        reconnect();

        assertThat(getCatalog().hasSchema("late")).isFalse();
        assertThat(listErrors(requestId))
                .extracting(SqlError::state)
                .containsExactly(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        assertThat(listErrors(isolated.commitChange(CREATION))).containsExactly((SqlError) null);
    }

    private void reconnect() {
        isolated.setConnected(true);
        cluster.advanceTime(RECOVERY_MILLIS);
    }

    private long sendConfirmedCommand(Command command) {
        long requestId = isolated.controller.allocateId();
        isolated.performEffects(isolated.controller.sendConfirmedCommand(requestId, command));
        return requestId;
    }

    private List<SqlError> listErrors(long requestId) {
        return isolated.listEffects(CoordinatorEffect.RequestCompleted.class).stream()
                .filter(completed -> completed.requestId() == requestId)
                .map(CoordinatorEffect.RequestCompleted::error)
                .toList();
    }

    private Catalog getCatalog() {
        return cluster.manager.getState().getCatalog();
    }
}
