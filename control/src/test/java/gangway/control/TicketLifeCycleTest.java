package gangway.control;

import static gangway.control.ControlFixture.createLimit;
import static gangway.control.ControlFixture.createRequest;
import static gangway.control.ticket.TicketState.CANCELLED;
import static gangway.control.ticket.TicketState.FAILED;
import static gangway.control.ticket.TicketState.QUEUED;
import static gangway.control.ticket.TicketState.RUNNING;
import static gangway.control.ticket.TicketState.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerLoad;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.TicketHistory;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TicketLifeCycleTest {
    private static final long EXPIRY_MILLIS = Timeouts.LEASE_DURATION_MILLIS + 1_000;

    private final ControlFixture cluster = new ControlFixture(2, 8);
    private final ControlFixture.Coordinator first = cluster.startCoordinator("first");
    private final ControlFixture.Coordinator second = cluster.startCoordinator("second");

    @BeforeEach
    void createTeam() {
        first.createTeam("a", createLimit(4));
    }

    @Test
    void createsOneTicketWhenReplyIsLostAndSubmissionIsResent() {
        first.canReceive = false;
        first.submitQuery(createRequest("a", null, false, false), 1);
        cluster.advanceTime(3 * Timeouts.RESEND_TIMEOUT_MILLIS);
        first.canReceive = true;
        cluster.advanceTime(1_000);

        assertThat(first.listEffects(CoordinatorEffect.TicketGranted.class)).hasSize(1);
        assertThat(((ReadResult.Tickets) first.readState(new ReadRequest.ListUnfinishedTickets())).tickets())
                .hasSize(1);
    }

    @Test
    void improvesThePlanOfAQueuedTicketUnlessItIsTheHead() {
        long running = first.submitRead("a", 4, 4);
        long head = first.submitRead("a", 4, 0);
        long follower = first.submitRead("a", 1, 0);
        for (CoordinatorEffect.TicketAccepted accepted : first.listEffects(CoordinatorEffect.TicketAccepted.class)) {
            first.performEffects(
                    first.controller.improvePlan(accepted.queryId(), Demand.fromVector(ResourceVector.of(0, 1))));
        }

        first.releaseTicket(running);
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);

        assertThat(first.listEffects(CoordinatorEffect.TicketGranted.class))
                .map(granted ->
                        Map.entry(granted.grant().ticketId(), granted.grant().vector()))
                .containsExactly(
                        Map.entry(running, ResourceVector.of(4, 4)),
                        Map.entry(head, ResourceVector.of(4, 0)),
                        Map.entry(follower, ResourceVector.of(0, 1)));
    }

    @Test
    void asksForAnotherPlanWheneverATicketsPositionHasHalved() {
        List<Long> ticketIds = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            first.performEffects(first.controller.submitQuery(
                    first.controller.allocateId(),
                    createRequest("a", null, false, false),
                    new Demand(ResourceVector.of(4), 4, false, /* estimatedCpuNanos= */ 1_000_000_000)));
            ticketIds.add(first.getLast(CoordinatorEffect.TicketAccepted.class).ticketId());
        }
        long lastQueryId = first.getLast(CoordinatorEffect.TicketAccepted.class).queryId();
        List<Integer> reviewedPositions = new ArrayList<>();

        for (int position = 38; position >= 0; position--) {
            for (int pollCount = 0; pollCount < 2; pollCount++) {
                cluster.advanceTime(500);
                first.performEffects(first.controller.reportLoads(List.of()));
                cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
            }
            long reviewCount = first.listEffects(CoordinatorEffect.PlanReviewDue.class).stream()
                    .filter(review -> review.queryId() == lastQueryId)
                    .count();
            reviewedPositions.addAll(Collections.nCopies((int) reviewCount - reviewedPositions.size(), position));
            first.releaseTicket(ticketIds.removeFirst());
        }

        assertThat(reviewedPositions).containsExactly(32, 16, 8, 4, 2, 1);
    }

    @Test
    void relaysTheLoadsThatAnotherCoordinatorHasReported() {
        ControlFixture.Coordinator other = cluster.startCoordinator("other");
        cluster.advanceTime(1_000);

        other.performEffects(other.controller.reportLoads(List.of(new WorkerLoad(1, 0, 7_000, 2))));
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        first.performEffects(first.controller.reportLoads(List.of(new WorkerLoad(1, 1_000, 5, 1))));
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);

        assertThat(first.listEffects(CoordinatorEffect.LoadsUpdated.class))
                .flatMap(CoordinatorEffect.LoadsUpdated::loads)
                .extracting(WorkerLoad::backlogNanos)
                .containsExactly(7_000L);
    }

    @Test
    void givesNewCoordinatorAWholeLease() {
        ControlFixture.Coordinator starting = cluster.startCoordinator("starting");
        starting.canSend = false;

        cluster.advanceTime(Timeouts.LEASE_DURATION_MILLIS - 500);
        assertThat(listCoordinators()).allMatch(ReadResult.CoordinatorStatus::hasLease);
        cluster.advanceTime(1_000);
        assertThat(listCoordinators().getLast().hasLease()).isFalse();
    }

    private List<ReadResult.CoordinatorStatus> listCoordinators() {
        return ((ReadResult.Coordinators) first.readState(new ReadRequest.ListCoordinators())).coordinators();
    }

    @Test
    void registersRunningCoordinatorAgainAfterForcedRecovery() {
        ClusterStateMachine survivor = new ClusterStateMachine(cluster.manager.createSnapshot());
        first.createTeam("lost", createLimit(4));

        cluster.manager.restoreSnapshot(survivor.createRecoverySnapshot(0));
        cluster.advanceTime(1_000);

        assertThat(first.controller.getCatalog().teams()).containsOnlyKeys("a");
        assertThat(cluster.getState(first.submitRead("a", 1))).isEqualTo(TicketState.RUNNING);
    }

    @Test
    void reportsTheLossOfAWorkerThatAForcedRecoveryOmits() {
        ClusterStateMachine survivor = new ClusterStateMachine(cluster.manager.createSnapshot());
        cluster.workers.add(new WorkerIdentity("added", 9, "added", "host", 8, 8));
        cluster.advanceTime(1_000);
        cluster.workers.removeLast();

        cluster.manager.restoreSnapshot(survivor.createRecoverySnapshot(0));
        cluster.advanceTime(1_000);

        assertThat(first.listEffects(CoordinatorEffect.WorkerLost.class))
                .containsExactly(new CoordinatorEffect.WorkerLost(2));
        assertThat(cluster.getState(first.submitRead("a", 1))).isEqualTo(TicketState.RUNNING);
    }

    @Test
    void ignoresCommandsThatAcknowledgeEventsOfLostState() {
        ClusterSnapshot oldState = cluster.manager.createSnapshot();
        first.createTeam("lost", createLimit(4));

        cluster.manager.restoreSnapshot(oldState);
        second.createTeam("ignored", createLimit(4));

        assertThat(cluster.manager.getState().getCatalog().teams()).containsOnlyKeys("a");
    }

    @Test
    void refusesOnlyTheTeamWhoseStatementsFillTheirShareOfMemory() {
        first.createTeam("b", createLimit(4));
        QueryRequest largeRequest = QueryRequest.createSessionless("a", "ana", "", null, "x".repeat(1 << 20), true);
        for (int count = 0; count < 70; count++) {
            first.submitQuery(largeRequest, 1);
            cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());
        }

        assertThat(first.listEffects(CoordinatorEffect.TicketAccepted.class)).hasSize(63);
        assertThat(first.getLast(CoordinatorEffect.QueryEnded.class).error().state())
                .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(cluster.getState(first.submitRead("b", 1))).isEqualTo(TicketState.RUNNING);
        first.releaseTicket(1);
        assertThat(first.submitTicket(largeRequest, 1)).isEqualTo(65);
    }

    @ParameterizedTest
    @MethodSource("listRequestsOfOneMebibyte")
    void countsAllThatARequestStores(Supplier<QueryRequest> request) {
        for (int count = 0; count < 70; count++) {
            first.submitQuery(request.get(), 1);
        }

        assertThat(first.listEffects(CoordinatorEffect.TicketAccepted.class)).hasSize(63);
    }

    static Stream<Supplier<QueryRequest>> listRequestsOfOneMebibyte() {
        return Stream.of(
                () -> createRead("\u00e9".repeat(1 << 19), List.of(), Map.of()),
                () -> createRead("", List.of(new BigDecimal(BigInteger.ONE.shiftLeft(8 << 20))), Map.of()),
                () -> createRead("", List.of(), Map.of("x".repeat(1 << 20), "")));
    }

    private static QueryRequest createRead(String sql, List<Object> parameterValues, Map<String, String> settings) {
        return new QueryRequest(
                "a",
                "ana",
                "",
                0,
                null,
                sql,
                List.of(),
                parameterValues,
                settings,
                false,
                false,
                0,
                false,
                0,
                false,
                0,
                0,
                0,
                0,
                null);
    }

    @Test
    void finishedTicketKeepsOnlyTheStartOfALongError() {
        String text = "x".repeat(100_000);
        long ticketId = first.submitTicket(createRequest("a", null, false, true), 1);

        first.releaseTicket(
                ticketId, List.of(), new Outcome.Failed(new SqlError(SqlState.IO_ERROR, text, text, text, text, 0)));

        assertThat(cluster.getTicket(ticketId).error().toString()).hasSizeBetween(8_000, 9_000);
    }

    @Test
    void joinsTicketWithSameRequestIdAfterSnapshot() {
        QueryRequest request = createRequest("a", "close-a", false, true);
        long ticketId = first.submitTicket(request, 1);
        first.releaseTicket(ticketId);
        cluster.advanceTime(100);
        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());

        second.submitQuery(request, 1);
        assertThat(second.getLast(CoordinatorEffect.TicketJoined.class).ticketId())
                .isEqualTo(ticketId);
    }

    @Test
    void refusesSubmissionToFullQueue() {
        first.commitChange(new CatalogChange.AlterTeam("a", new TeamOptions(null, null, null, 1, null, null)));
        first.submitRead("a", 4);
        first.submitRead("a", 4);
        first.submitQuery(createRequest("a", null, false, false), 4);

        assertThat(first.getLast(CoordinatorEffect.QueryEnded.class).error().state())
                .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }

    @Test
    void retriesAheadOfLaterTicketsUntilAttemptsAreExhausted() {
        long retried = first.submitRead("a", 4, 4);
        long later = first.submitRead("a", 4, 4);
        Outcome retry = new Outcome.Retry(Demand.fromVector(ResourceVector.of(4, 4)), ControlFixture.WORKER_LOST);
        Grant firstGrant = first.getLast(CoordinatorEffect.TicketGranted.class).grant();

        first.releaseTicket(retried, List.of(1), retry);
        Grant secondGrant = first.getLast(CoordinatorEffect.TicketGranted.class).grant();
        assertThat(secondGrant.ticketId()).isEqualTo(retried);
        assertThat(secondGrant.fences()[0]).isEqualTo(firstGrant.fences()[0]);
        assertThat(secondGrant.fences()[1]).isStrictlyBetween(firstGrant.grantIndex(), secondGrant.grantIndex());

        for (int attempt = 2; attempt <= TicketRegistry.MAX_GRANT_COUNT; attempt++) {
            first.releaseTicket(retried, List.of(), retry);
        }
        assertThat(first.getLast(CoordinatorEffect.QueryEnded.class).error()).isEqualTo(ControlFixture.WORKER_LOST);
        assertThat(Stream.of(retried, later).map(cluster::getState)).containsExactly(FAILED, RUNNING);
    }

    @Test
    void handsSurvivingTicketsToAnotherCoordinatorAtExpiry() {
        long runningAttached = first.submitRead("a", 2);
        long runningDetached = first.submitTicket(createRequest("a", null, false, true), 2);
        long queuedWrite = first.submitTicket(createRequest("a", null, true, false), 4);
        long queuedRead = first.submitTicket(createRequest("a", "report", false, false), 4);

        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);
        second.updatePlans(4);

        assertThat(Stream.of(runningAttached, runningDetached, queuedWrite, queuedRead)
                        .map(cluster::getState))
                .containsExactly(FAILED, RUNNING, CANCELLED, QUEUED);
        assertThat(cluster.getTicket(queuedRead).coordinator()).isEqualTo("second");
    }

    @Test
    void finishesRunningReadWithRequestIdOnAnotherCoordinator() {
        long read = first.submitTicket(createRequest("a", "report", false, false), 2);
        long write = first.submitTicket(createRequest("a", "posting", true, false), 2);
        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);
        second.updatePlans(2);
        assertThat(Stream.of(read, write).map(cluster::getState)).containsExactly(RUNNING, FAILED);

        first.setConnected(true);
        cluster.advanceTime(2_000);
        assertThat(first.controller.getQueryCount()).isZero();
        second.releaseTicket(read);
        cluster.advanceTime(1_000);
        assertThat(cluster.getState(read)).isEqualTo(SUCCEEDED);
    }

    @Test
    void returnsQueuedAndStartedTicketsWhenCoordinatorComesBack() {
        first.submitRead("a", 4);
        long started = first.submitTicket(createRequest("a", "report", false, false), 4);
        long queued = first.submitRead("a", 4);
        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);
        second.updatePlans(4);

        first.setConnected(true);
        cluster.advanceTime(2_000);
        first.updatePlans(4);
        var granted = first.getLast(CoordinatorEffect.TicketGranted.class);
        assertThat(granted.grant().ticketId()).isEqualTo(started);

        first.performEffects(first.controller.cancelQuery(
                granted.queryId(), new SqlError(SqlState.QUERY_CANCELED, "the client disconnected")));
        assertThat(cluster.getState(started)).isEqualTo(CANCELLED);
        assertThat(second.controller.getQueryCount()).isZero();
        assertThat(first.getLast(CoordinatorEffect.TicketGranted.class).grant().ticketId())
                .isEqualTo(queued);
    }

    @Test
    void failsReadOfLostCoordinatorWithoutGrantUnlessAClientCanJoinIt() {
        first.submitRead("a", 4);
        long anonymous = first.submitRead("a", 1);
        long identified = first.submitTicket(createRequest("a", "report", false, false), 1);
        long detached = first.submitTicket(createRequest("a", null, false, true), 1);
        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);
        second.updatePlans(1);

        assertThat(Stream.of(anonymous, identified, detached).map(cluster::getState))
                .containsExactly(FAILED, RUNNING, RUNNING);
        assertThat(cluster.getTicket(anonymous).attempt()).isZero();
    }

    @Test
    void delaysTeamByOneLeaseHoweverManyReadsTheLostCoordinatorHad() {
        for (int readIndex = 0; readIndex < 200; readIndex++) {
            first.submitRead("a", 4);
        }
        long next = second.submitRead("a", 4);

        first.setConnected(false);
        cluster.advanceTime(EXPIRY_MILLIS);

        assertThat(cluster.getState(next)).isEqualTo(RUNNING);
    }

    @Test
    void reclaimsGrantOfCoordinatorThatRenewsButReceivesNothing() {
        first.canReceive = false;
        first.submitQuery(createRequest("a", null, false, false), 4);
        long waiting = second.submitRead("a", 4);
        assertThat(cluster.getState(waiting)).isEqualTo(QUEUED);

        cluster.advanceTime(EXPIRY_MILLIS);
        assertThat(cluster.getState(waiting)).isEqualTo(RUNNING);
    }

    @Test
    void expiresLeaseOnTimeBesideAnOlderHolder() {
        long longLived = second.submitRead("a", 2);
        cluster.advanceTime(60_000);
        long lost = first.submitRead("a", 2);
        first.setConnected(false);

        cluster.advanceTime(EXPIRY_MILLIS);
        assertThat(Stream.of(longLived, lost).map(cluster::getState)).containsExactly(RUNNING, FAILED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesGrantOnceWhenReleaseOrItsReplyIsLost(boolean isReleaseDelivered) {
        long released = first.submitRead("a", 4);
        long next = second.submitRead("a", 4);
        long last = second.submitRead("a", 4);
        first.canSend = isReleaseDelivered;
        first.canReceive = false;
        first.releaseTicket(released);
        cluster.advanceTime(2_000);

        first.setConnected(true);
        cluster.advanceTime(2_000);
        assertThat(Stream.of(released, next, last).map(cluster::getState))
                .containsExactly(TicketState.SUCCEEDED, RUNNING, QUEUED);
    }

    @Test
    void expiresLeaseOnTimeDespiteElections() {
        long ticketId = first.submitRead("a", 4);
        first.setConnected(false);
        cluster.advanceTime(4_000);
        cluster.manager.onLeadershipLost();
        cluster.advanceTime(1_000);
        cluster.manager.onLeadershipGained(2, 5_300);
        assertThat(cluster.getState(ticketId)).isEqualTo(RUNNING);

        cluster.advanceTime(1_200);
        assertThat(cluster.getState(ticketId)).isEqualTo(FAILED);
    }

    @Test
    void revokesGrantAtMaxRunTime() {
        first.commitChange(new CatalogChange.AlterTeam("a", new TeamOptions(null, null, 2_000L, null, null, null)));
        long ticketId = first.submitRead("a", 4);
        cluster.advanceTime(1_900);
        assertThat(cluster.getState(ticketId)).isEqualTo(RUNNING);

        cluster.advanceTime(100);
        assertThat(first.getLast(CoordinatorEffect.QueryEnded.class).error().message())
                .contains("max_run_time");
    }

    @ParameterizedTest
    @CsvSource({"2, 2000, 2000", "2, 6000, 6000", "1, 2000, 4000"})
    void appliesAChangedMaxRunTimeToRunningQueriesFromClusterVersion2(
            int clusterVersion, long newRunTimeMillis, long expectedRunTimeMillis) {
        if (clusterVersion == 2) {
            first.performEffects(first.controller.sendCommand(new Command.FinalizeUpgrade(2)));
        }
        first.commitChange(new CatalogChange.AlterTeam("a", new TeamOptions(null, null, 4_000L, null, null, null)));
        long ticketId = first.submitRead("a", 4);
        cluster.advanceTime(1_000);

        first.commitChange(
                new CatalogChange.AlterTeam("a", new TeamOptions(null, null, newRunTimeMillis, null, null, null)));

        cluster.advanceTime(expectedRunTimeMillis - 1_100);
        assertThat(cluster.getState(ticketId)).isEqualTo(RUNNING);
        cluster.advanceTime(100);
        assertThat(cluster.getState(ticketId)).isEqualTo(FAILED);
    }

    @Test
    void cancelledDetachedTicketHasItsCpuTimeWhenReadById() {
        first.performEffects(first.controller.sendCommand(new Command.FinalizeUpgrade(2)));
        long ticketId = first.submitTicket(createRequest("a", null, false, true), 1);
        first.performEffects(first.controller.sendCommand(
                new Command.EndTicket(ticketId, new SqlError(SqlState.QUERY_CANCELED, "cancelled"))));

        first.performEffects(first.controller.sendCommand(new Command.AddCpuTime(ticketId, 700)));
        cluster.advanceTime(200);

        assertThat(((ReadResult.Tickets) first.readState(new ReadRequest.GetTicket(ticketId))).tickets())
                .extracting(Ticket::cpuMillis)
                .containsExactly(700L);
    }

    @Test
    void countsOnlyLostLeasesAgainstTheAttemptsOfADetachedTicket() {
        second.setConnected(false);
        long ticketId = first.submitTicket(createRequest("a", null, true, true), 1);
        for (int count = 0; count < 20; count++) {
            first.releaseTicket(
                    ticketId,
                    List.of(),
                    new Outcome.Retry(Demand.fromVector(ResourceVector.of(1)), ControlFixture.WORKER_LOST));
        }

        for (int lossCount = 0; lossCount < TicketRegistry.MAX_ATTEMPT_COUNT; lossCount++) {
            assertThat(cluster.getState(ticketId)).isEqualTo(RUNNING);
            first.setConnected(false);
            cluster.advanceTime(EXPIRY_MILLIS);
            first.setConnected(true);
            cluster.advanceTime(2_000);
            first.updatePlans(1);
        }
        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.FAILED);
    }

    @Test
    void keepsDetachedTicketQueuedUntilTheWorkersStart() {
        long holder = first.submitRead("a", 4, 4);
        long ticketId = first.submitTicket(createRequest("a", null, false, true), 4, 4);
        cluster.workers.clear();
        cluster.advanceTime(Timeouts.WORKER_TIMEOUT_MILLIS + 200);
        first.releaseTicket(holder);

        first.failPlansFor(4 * Timeouts.PLAN_TIMEOUT_MILLIS);

        assertThat(cluster.getState(ticketId)).isEqualTo(QUEUED);
    }

    @Test
    void managerThatWasPausedBlamesNoWorkerForLostConnections() {
        cluster.advanceTime(1_000);
        cluster.manager.onConnectionLost(cluster.workers.getFirst().address(), cluster.getNowMillis() + 12_000);
        assertThat(cluster.manager.pollEntry(cluster.getNowMillis(), 1)).isNull();

        cluster.manager.onConnectionLost(cluster.workers.getFirst().address(), cluster.getNowMillis());
        assertThat(cluster.manager.pollEntry(cluster.getNowMillis(), 1)).isNotNull();
    }

    @Test
    void failsHeadWithoutReplicaByDeadline() {
        long holder = first.submitRead("a", 4, 4);
        long head = first.submitRead("a", 0, 4);
        long next = first.submitRead("a", 4, 0);
        cluster.workers.removeLast();
        cluster.advanceTime(Timeouts.WORKER_TIMEOUT_MILLIS + 200);
        first.releaseTicket(holder);
        assertThat(cluster.getTicket(head).queueStatus().blockedReason()).startsWith("planning:");

        first.failPlansFor(Timeouts.PLAN_TIMEOUT_MILLIS + 1_000);
        assertThat(cluster.getTicket(head).error().state()).isEqualTo(SqlState.IO_ERROR);
        assertThat(cluster.getState(next)).isEqualTo(RUNNING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsWriteOnlyWhileItsIntentIsOpen(boolean isCancelled) {
        long ticketId = first.submitTicket(createRequest("a", null, true, false), 1);
        long writeId =
                first.getLast(CoordinatorEffect.TicketGranted.class).grant().grantIndex();
        first.releaseTicket(ticketId);
        if (isCancelled) {
            second.performEffects(
                    second.controller.cancelTicket(second.controller.allocateId(), ticketId, ControlFixture.CANCELLED));
        }

        first.performEffects(first.controller.commitTransaction(
                first.controller.allocateId(),
                List.of(new CatalogChange.CreateSchema("ledger", "a")),
                List.of(writeId)));

        assertThat(cluster.getState(ticketId)).isEqualTo(isCancelled ? CANCELLED : SUCCEEDED);
        assertThat(second.controller.getCatalog().hasSchema("ledger")).isEqualTo(!isCancelled);
    }

    @Test
    void usesOneEntryPerSequentialQueryAndNoneWhenIdle() {
        cluster.entryCount = 0;
        for (int index = 0; index < 10; index++) {
            first.releaseTicket(first.submitRead("a", 4));
        }
        assertThat(cluster.entryCount).isEqualTo(10);
        assertThat(((ReadResult.Tickets) second.readState(new ReadRequest.ListUnfinishedTickets())).tickets())
                .isEmpty();

        cluster.advanceTime(1_000);
        cluster.entryCount = 0;
        cluster.advanceTime(60_000);
        assertThat(cluster.entryCount).isZero();
    }

    @Test
    void retainsLatestFinishedTickets() {
        for (int index = 0; index < TicketHistory.RETAINED_TICKET_COUNT + 5; index++) {
            first.releaseTicket(first.submitRead("a", 1));
        }

        List<Long> ticketIds = new ArrayList<>();
        var page = (ReadResult.Tickets) first.readState(new ReadRequest.ListUnfinishedTickets());
        while (page.nextCursor() != 0) {
            page = ((ReadResult.EncodedTickets)
                            first.readState(new ReadRequest.ListFinishedTickets(page.nextCursor(), true)))
                    .decodePage();
            page.tickets().forEach(ticket -> ticketIds.add(ticket.ticketId()));
        }
        assertThat(ticketIds.reversed())
                .isEqualTo(LongStream.range(6, 6 + TicketHistory.RETAINED_TICKET_COUNT)
                        .boxed()
                        .toList());
    }
}
