package gangway.control;

import static gangway.control.ticket.Priority.BATCH;
import static gangway.control.ticket.Priority.NORMAL;
import static gangway.control.ticket.Priority.URGENT;
import static gangway.control.ticket.TicketState.QUEUED;
import static gangway.control.ticket.TicketState.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlState;
import gangway.control.admission.FairQueue;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings.QueueOrder;
import gangway.control.catalog.User;
import gangway.control.catalog.UserAccess;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FairOrderTest {
    private static final String TEAM = "finance";
    private static final long LONG_CPU_NANOS = 500_000_000;
    private static final Demand SERIAL_DEMAND = new Demand(ResourceVector.of(1), 1, true, LONG_CPU_NANOS);
    private static final Demand REPORT_DEMAND = new Demand(ResourceVector.of(16), 1, true, LONG_CPU_NANOS);
    private static final Demand LOOKUP_DEMAND = new Demand(ResourceVector.of(1), 1, true, 0);

    private final ControlFixture cluster = new ControlFixture(1, 256);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator-0");

    @BeforeEach
    void createTeam() {
        coordinator.createTeam(TEAM, new TeamOptions(1, null, null, null, QueueOrder.FAIR, null));
        setMaxPriority("cfo", URGENT);
    }

    @Test
    void servesPrioritiesInOrderAndUsersInTurnAsThePositionsSay() {
        setPaused(true);
        long batch = submitTicket("ana", BATCH);
        List<Long> ana = submitTickets("ana", NORMAL, 3);
        List<Long> ben = submitTickets("ben", NORMAL, 2);
        long cem = submitTicket("cem", NORMAL);
        long urgent = submitTicket("cfo", URGENT);
        List<Long> expected = List.of(urgent, ana.get(0), ben.get(0), cem, ana.get(1), ben.get(1), ana.get(2), batch);

        assertThat(listTickets(QUEUED))
                .allSatisfy(ticket -> assertThat(ticket.queueStatus().position())
                        .isEqualTo(expected.indexOf(ticket.ticketId()) + 1)
                        .isEqualTo(cluster.getTicket(ticket.ticketId())
                                .queueStatus()
                                .position()));
        setPaused(false);
        assertThat(drainQueue()).isEqualTo(expected);
    }

    @Test
    void keepsABlockedHeadAndChoosesItsSuccessorByTheChangedPriority() {
        List<Long> tickets = submitTickets("ana", BATCH, 4);

        setPriority(tickets.get(3), URGENT);

        assertThat(drainQueue()).containsExactly(tickets.get(0), tickets.get(1), tickets.get(3), tickets.get(2));
        assertThat(cluster.getTicket(tickets.get(3)).priority()).isEqualTo(URGENT);
    }

    @ParameterizedTest
    @CsvSource({"FAIR, 8, 24", "FAIR, 16, 32", "FAIR, 32, 36", "BACKFILL, 8, 36"})
    void admitsAsManyLongTicketsAsFillTheCores(QueueOrder order, int coreCount, int expectedCount) {
        ControlFixture.Coordinator submitter = new ControlFixture(1, 256, coreCount).startCoordinator("coordinator-0");
        submitter.createTeam(TEAM, new TeamOptions(48, null, null, null, order, null));

        for (int count = 0; count < 48; count++) {
            submitter.performEffects(submitter.controller.submitQuery(
                    submitter.controller.allocateId(), createRequest("ana", NORMAL, null), SERIAL_DEMAND));
        }

        assertThat(submitter.listEffects(CoordinatorEffect.TicketGranted.class)).hasSize(expectedCount);
    }

    @Test
    void keepsTheLastTenthOfTheQueueFromAUserWhoFloodsIt() {
        coordinator.commitChange(new CatalogChange.AlterTeam(TEAM, new TeamOptions(null, null, null, 20, null, null)));
        setPaused(true);

        submitTickets("ana", NORMAL, 18);
        submitTickets("ana", BATCH, 5);
        assertThat(coordinator
                        .getLast(CoordinatorEffect.QueryEnded.class)
                        .error()
                        .message())
                .contains("user \"ana\" has 18 tickets");
        submitTickets("ben", NORMAL, 3);
        submitTicket("cem", NORMAL);
        submitTicket("dan", NORMAL);

        assertThat(listTickets(QUEUED).stream().skip(17))
                .extracting(Ticket::userName)
                .containsExactly("ana", "ben", "cem");
    }

    @Test
    void keepsMemoryFromAUserWhoFloodsTheQueueWithLargeStatements() {
        setPaused(true);
        String sql = "x".repeat(1 << 20);

        for (int index = 0; index < 70; index++) {
            submitTicket(QueryRequest.createSessionless(TEAM, "ana", "", null, sql, false), SERIAL_DEMAND);
        }
        submitTicket(QueryRequest.createSessionless(TEAM, "ben", "", null, sql, false), SERIAL_DEMAND);

        assertThat(listTickets(QUEUED))
                .hasSizeBetween(55, 64)
                .last()
                .extracting(Ticket::userName)
                .isEqualTo("ben");
    }

    @Test
    void keepsThePriorityOfATicketThatIsNotQueued() {
        long running = submitTicket("ana", NORMAL);

        setPriority(running, BATCH);
        setPriority(running + 1, BATCH);

        assertThat(cluster.getTicket(running).priority()).isEqualTo(NORMAL);
    }

    @Test
    void admitsTheOldestTicketAfterABoundedNumberOfOthers() {
        setPaused(true);
        long batch = submitTicket("ana", BATCH);
        submitTickets("cfo", URGENT, 40);
        setPaused(false);

        assertThat(drainQueue().indexOf(batch)).isEqualTo(FairQueue.MAX_BYPASS_COUNT);
    }

    @Test
    void startsAColleaguesReportAtOnceBesideAFloodAndLeavesRoomForLookups() {
        coordinator.commitChange(new CatalogChange.AlterTeam(TEAM, ControlFixture.createLimit(48)));
        setPaused(true);
        Stream.generate(() -> createRequest("ana", NORMAL, null))
                .limit(100)
                .forEach(request -> submitTicket(request, REPORT_DEMAND));
        setPaused(false);
        assertThat(listTickets(RUNNING)).hasSize(36);
        assertThat(getLastGrant().cpuRank()).isEqualTo(3);

        long report = submitTicket(createRequest("ben", NORMAL, null), REPORT_DEMAND);
        assertThat(getLastGrant())
                .extracting(Grant::ticketId, Grant::vector, Grant::cpuRank)
                .containsExactly(report, ResourceVector.of(8), 2);
        assertThat(cluster.getState(submitTicket(createRequest("ben", NORMAL, null), REPORT_DEMAND)))
                .isEqualTo(QUEUED);
        assertThat(cluster.getState(submitTicket(createRequest("cem", BATCH, null), REPORT_DEMAND)))
                .isEqualTo(QUEUED);

        long lookup = submitTicket(createRequest("ana", NORMAL, null), LOOKUP_DEMAND);
        assertThat(cluster.getState(lookup)).isEqualTo(RUNNING);
        long urgent = submitTicket(createRequest("cfo", URGENT, null), REPORT_DEMAND);
        assertThat(getLastGrant())
                .extracting(Grant::ticketId, Grant::vector, Grant::cpuRank)
                .containsExactly(urgent, ResourceVector.of(2), 1);
    }

    @Test
    void requeuesARetryBeforeItsUsersLaterTickets() {
        List<Long> tickets = submitTickets("ana", NORMAL, 3);

        coordinator.releaseTicket(
                tickets.getFirst(), List.of(), new Outcome.Retry(SERIAL_DEMAND, ControlFixture.WORKER_LOST));

        assertThat(drainQueue()).isEqualTo(tickets);
    }

    @Test
    void changesTheOrderOfAFullQueueInBothDirections() {
        setOrder(QueueOrder.FIFO);
        List<Long> ana = submitTickets("ana", NORMAL, 6);
        List<Long> ben = submitTickets("ben", NORMAL, 2);

        setOrder(QueueOrder.FAIR);
        assertThat(List.of(finishRunning(), finishRunning(), finishRunning()))
                .containsExactly(ana.get(0), ana.get(1), ben.get(0));
        setOrder(QueueOrder.FIFO);

        assertThat(drainQueue()).containsExactly(ana.get(2), ana.get(3), ana.get(4), ana.get(5), ben.get(1));
    }

    @Test
    void keepsAChangedPriorityThroughAdoptionARepeatAndTheDropOfItsUser() {
        setPaused(true);
        submitTicket(createRequest("ana", NORMAL, "first"), SERIAL_DEMAND);
        long changed = submitTicket(createRequest("cfo", BATCH, "second"), SERIAL_DEMAND);
        setPriority(changed, URGENT);
        ControlFixture.Coordinator adopter = cluster.startCoordinator("coordinator-1");
        adopter.submitQuery(createRequest("cfo", NORMAL, "second"), 1);
        adopter.commitChange(new CatalogChange.DropUser("cfo"));

        coordinator.setConnected(false);
        cluster.advanceTime(10_000);

        Ticket ticket = cluster.getTicket(changed);
        assertThat(listTickets(QUEUED)).hasSize(2);
        assertThat(ticket).extracting(Ticket::coordinator, Ticket::priority).containsExactly("coordinator-1", URGENT);
        assertThat(ticket.queueStatus().position()).isEqualTo(1);
        ClusterStateMachine restored =
                new ClusterStateMachine(cluster.manager.getState().createSnapshot());
        assertThat(restored.readState(new ReadRequest.GetTicket(changed)))
                .isEqualTo(new ReadResult.Tickets(List.of(ticket), 0));
    }

    @Test
    void refusesAPriorityAboveTheUsersLimitAndUrgencyInOtherOrders() {
        setMaxPriority("etl", BATCH);
        assertRefusal(createRequest("ana", URGENT, null), SqlState.INSUFFICIENT_PRIVILEGE);
        assertRefusal(createRequest("etl", NORMAL, null), SqlState.INSUFFICIENT_PRIVILEGE);
        long unnamed =
                submitTicket(QueryRequest.createSessionless(TEAM, "etl", "", null, "SELECT 1", false), SERIAL_DEMAND);
        assertThat(cluster.getTicket(unnamed).priority()).isEqualTo(BATCH);

        setOrder(QueueOrder.BACKFILL);
        assertRefusal(createRequest("cfo", URGENT, null), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void countsOnlyTheTimeInTheQueueAsTheWaitOfARetriedWrite() {
        long write = submitTicket(createRequest("ana", NORMAL, null).withWrite(true), SERIAL_DEMAND);
        cluster.advanceTime(1_000);
        setPaused(true);
        coordinator.releaseTicket(write, List.of(), new Outcome.Retry(SERIAL_DEMAND, ControlFixture.WORKER_LOST));
        cluster.advanceTime(3_000);
        setPaused(false);
        coordinator.releaseTicket(write);
        cluster.advanceTime(20_000);
        assertThat(cluster.getTicket(write).computeTotalWaitMillis(cluster.getNowMillis()))
                .isEqualTo(3_000);

        coordinator.performEffects(
                coordinator.controller.sendCommand(new Command.EndTicket(write, ControlFixture.CANCELLED)));
        assertThat(cluster.getTicket(write).computeTotalWaitMillis(cluster.getNowMillis()))
                .isEqualTo(3_000);
    }

    private void assertRefusal(QueryRequest request, SqlState expectedState) {
        int earlierCount =
                coordinator.listEffects(CoordinatorEffect.TicketAccepted.class).size();
        coordinator.submitQuery(request, 1);
        assertThat(coordinator.listEffects(CoordinatorEffect.TicketAccepted.class))
                .hasSize(earlierCount);
        assertThat(coordinator
                        .getLast(CoordinatorEffect.QueryEnded.class)
                        .error()
                        .state())
                .isEqualTo(expectedState);
    }

    private static QueryRequest createRequest(String userName, Priority priority, String requestId) {
        return QueryRequest.createSessionless(
                TEAM,
                userName,
                "",
                requestId,
                "SELECT 1",
                Map.of(Priority.SETTING, priority.getSqlName()),
                requestId != null);
    }

    private long submitTicket(QueryRequest request, Demand demand) {
        coordinator.performEffects(
                coordinator.controller.submitQuery(coordinator.controller.allocateId(), request, demand));
        return coordinator.getLast(CoordinatorEffect.TicketAccepted.class).ticketId();
    }

    private long submitTicket(String userName, Priority priority) {
        return submitTicket(createRequest(userName, priority, null), SERIAL_DEMAND);
    }

    private List<Long> submitTickets(String userName, Priority priority, int count) {
        return Stream.generate(() -> submitTicket(userName, priority))
                .limit(count)
                .toList();
    }

    private Grant getLastGrant() {
        return coordinator.getLast(CoordinatorEffect.TicketGranted.class).grant();
    }

    private List<Ticket> listTickets(TicketState state) {
        return ((ReadResult.Tickets)
                        cluster.manager.getState().readState(new ReadRequest.SearchTickets(TEAM, state, 1_000)))
                .tickets();
    }

    private long finishRunning() {
        long ticketId = listTickets(RUNNING).getFirst().ticketId();
        coordinator.releaseTicket(ticketId);
        // A release that nobody awaits is committed with the next tick.
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        return ticketId;
    }

    /** Finishes one ticket after another, and returns them in that order. */
    private List<Long> drainQueue() {
        List<Long> ticketIds = new ArrayList<>();
        while (!listTickets(RUNNING).isEmpty()) {
            ticketIds.add(finishRunning());
        }
        return ticketIds;
    }

    private void setPriority(long ticketId, Priority priority) {
        coordinator.performEffects(coordinator.controller.sendCommand(new Command.SetPriority(ticketId, priority)));
    }

    private void setMaxPriority(String userName, Priority priority) {
        coordinator.commitChange(new CatalogChange.CreateUser(new User(
                userName,
                null,
                List.of(TEAM),
                false,
                0,
                Map.of(Priority.LIMIT_SETTING, priority.getSqlName()),
                UserAccess.DEFAULT)));
    }

    private void setPaused(boolean isPaused) {
        coordinator.commitChange(new CatalogChange.SetTeamPaused(TEAM, isPaused));
    }

    private void setOrder(QueueOrder order) {
        coordinator.commitChange(
                new CatalogChange.AlterTeam(TEAM, new TeamOptions(null, null, null, null, order, null)));
    }
}
