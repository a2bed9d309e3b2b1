package gangway.control;

import static gangway.control.ControlFixture.createLimit;
import static gangway.control.ticket.TicketState.QUEUED;
import static gangway.control.ticket.TicketState.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Admission;
import gangway.control.protocol.Command;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.WorkerMessage;
import gangway.control.state.AdmissionPass;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueueStatus;
import gangway.control.ticket.Ticket;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AdmissionPolicyTest {
    /** Each worker has a floor of 2 threads, and 8 others. */
    private final ControlFixture cluster = new ControlFixture(2, 10);

    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator-0");

    @BeforeEach
    void createTeams() {
        List.of("a", "b", "c").forEach(team -> coordinator.createTeam(team, createLimit(6)));
    }

    @Test
    void reservesNothingForVectorThatFitsOnlyOnSomeWorkers() {
        long holder = coordinator.submitRead("a", 0, 6);
        long wide = coordinator.submitRead("a", 6, 6);

        assertThat(((ReadResult.Reservations) coordinator.readState(new ReadRequest.ListReservations())).reservations())
                .extracting(ReadResult.Reservation::ticketId)
                .containsExactly(holder);
        assertThat(cluster.getTicket(wide).queueStatus())
                .isEqualTo(new QueueStatus(
                        1,
                        "thread_limit: needs 6 threads on worker \"worker-1\", where team \"a\" has reserved 6 of 6",
                        holder))
                .isEqualTo(coordinator
                        .getLast(CoordinatorEffect.TicketQueued.class)
                        .status());

        coordinator.releaseTicket(holder);
        assertThat(cluster.getState(wide)).isEqualTo(RUNNING);
    }

    @Test
    void blocksOnlyOwnTeamWhileHeadWaitsForTeamLimit() {
        coordinator.submitRead("a", 1, 0);
        long head = coordinator.submitRead("a", 6, 6);
        long sameTeam = coordinator.submitRead("a", 0, 1);
        long otherTeam = coordinator.submitRead("b", 6, 6);

        assertThat(cluster.getTicket(sameTeam).queueStatus())
                .extracting(QueueStatus::position, QueueStatus::blockedByTicketId)
                .containsExactly(2, head);
        assertThat(cluster.getState(otherTeam)).isEqualTo(RUNNING);
    }

    @Test
    void admitsOnlyWhatLeavesRoomForEarmark() {
        coordinator.submitRead("a", 6, 0);
        long wide = coordinator.submitRead("b", 6, 6);
        long fitsBeside = coordinator.submitRead("c", 0, 2);
        long intrudes = coordinator.submitRead("c", 0, 1);

        assertThat(cluster.getTicket(wide).queueStatus().blockedReason()).startsWith("worker capacity:");
        assertThat(cluster.getState(fitsBeside)).isEqualTo(RUNNING);
        assertThat(cluster.getTicket(intrudes).queueStatus().blockedReason())
                .startsWith("earmark:")
                .endsWith("ticket " + wide);
    }

    @Test
    void prefersTeamWithSmallerWeightedShare() {
        coordinator.commitChange(new CatalogChange.AlterTeam("b", new TeamOptions(null, 4.0, null, null, null, null)));
        coordinator.submitRead("a", 0, 1);
        coordinator.submitRead("b", 0, 3);
        long holder = coordinator.submitRead("c", 6, 0);
        long earlier = coordinator.submitRead("a", 6, 0);
        long weighted = coordinator.submitRead("b", 6, 0);

        coordinator.releaseTicket(holder);

        assertThat(Stream.of(earlier, weighted).map(cluster::getState)).containsExactly(QUEUED, RUNNING);
    }

    @Test
    void admitsAgedHeadBeforeSmallerShareWithoutAnyCommand() {
        coordinator.submitRead("a", 0, 6);
        long holder = coordinator.submitRead("c", 6, 0);
        long aged = coordinator.submitRead("a", 6, 0);
        cluster.advanceTime(1_000);
        coordinator.submitRead("b", 6, 6);
        coordinator.releaseTicket(holder);

        cluster.advanceTime(AdmissionScheduler.AGING_THRESHOLD_MILLIS - 1_100);
        assertThat(cluster.getState(aged)).isEqualTo(QUEUED);
        cluster.advanceTime(100);
        assertThat(cluster.getState(aged)).isEqualTo(RUNNING);
    }

    @Test
    void backfillsOnlyThreadsThatHeadDoesNotNeed() {
        coordinator.commitChange(new CatalogChange.AlterTeam(
                "a", new TeamOptions(null, null, null, null, TeamSettings.QueueOrder.BACKFILL, null)));
        long holder = coordinator.submitRead("a", 3, 3);
        long head = coordinator.submitRead("a", 4, 4);
        long overtaker = coordinator.submitRead("a", 2, 0);
        long excess = coordinator.submitRead("a", 1, 0);
        assertThat(Stream.of(head, overtaker, excess).map(cluster::getState)).containsExactly(QUEUED, RUNNING, QUEUED);

        coordinator.releaseTicket(holder);
        assertThat(cluster.getState(head)).isEqualTo(RUNNING);
    }

    @Test
    void keepsTicketsInOrderWhileTeamIsPaused() {
        coordinator.commitChange(new CatalogChange.SetTeamPaused("a", true));
        List<Long> tickets = List.of(coordinator.submitRead("a", 1), coordinator.submitRead("a", 1));
        assertThat(tickets).map(cluster::getState).containsOnly(QUEUED);

        coordinator.commitChange(new CatalogChange.SetTeamPaused("a", false));
        assertThat(tickets)
                .map(ticketId -> cluster.getTicket(ticketId).admissionIndex())
                .containsExactly(1L, 2L);
    }

    @Test
    void answersLoweredLimitWhenReservationsAreWithinIt() {
        long holder = coordinator.submitRead("a", 6);
        long queued = coordinator.submitRead("a", 6);
        long requestId = coordinator.commitChange(new CatalogChange.AlterTeam("a", createLimit(2)));
        coordinator.updatePlans(2);
        assertThat(coordinator.getLast(CoordinatorEffect.RequestCompleted.class).requestId())
                .isNotEqualTo(requestId);

        coordinator.releaseTicket(holder);
        assertThat(coordinator.getLast(CoordinatorEffect.RequestCompleted.class).requestId())
                .isEqualTo(requestId);
        assertThat(cluster.getTicket(queued))
                .extracting(Ticket::state, Ticket::reservedThreads)
                .containsExactly(RUNNING, 2L);
    }

    @Test
    void refusesLimitAboveCapacityAndCapacityBelowLimit() {
        coordinator.commitChange(new CatalogChange.AlterTeam("a", createLimit(11)));
        assertThat(coordinator
                        .getLast(CoordinatorEffect.RequestCompleted.class)
                        .error()
                        .state())
                .isEqualTo(SqlState.INVALID_PARAMETER_VALUE);

        cluster.workers.add(new WorkerIdentity("small", 9, "small", "host", 5, 1));
        cluster.advanceTime(100);
        assertThat(cluster.workerMessages)
                .contains(new WorkerMessage.RegistrationRefusal(
                        9, "the worker has 5 threads, but thread_limit is 6 for team \"a\""));
    }

    @Test
    void grantsOneMinimalVectorPerTeamBesideEarmark() {
        coordinator.submitRead("a", 6, 6);
        coordinator.submitRead("b", 2, 2);
        coordinator.submitRead("b", 4, 4);

        long first = submitDemand("c", new Demand(ResourceVector.of(3, 3), 2, true, 1));
        long second = submitDemand("c", new Demand(ResourceVector.of(3, 3), 2, true, 1));

        assertThat(cluster.getTicket(first))
                .extracting(Ticket::state, Ticket::reservedThreads)
                .containsExactly(RUNNING, 2L);
        assertThat(cluster.getState(second)).isEqualTo(QUEUED);
        coordinator.releaseTicket(first);
        assertThat(cluster.getState(second)).isEqualTo(RUNNING);
    }

    @Test
    void sizesVectorByTeamsTicketsOnAllCoordinators() {
        Demand demand = new Demand(ResourceVector.of(6), 1, false, 0);
        long alone = submitDemand("a", demand);
        assertThat(cluster.getTicket(alone).reservedThreads()).isEqualTo(6);
        coordinator.releaseTicket(alone);

        ControlFixture.Coordinator other = cluster.startCoordinator("coordinator-1");
        other.submitRead("a", 0, 1);
        other.submitRead("a", 0, 1);

        assertThat(cluster.getTicket(submitDemand("a", demand)).reservedThreads())
                .isEqualTo(2);
    }

    @Test
    void admitsByWeightWhenNoWaitingTeamHoldsThreads() {
        coordinator.commitChange(new CatalogChange.AlterTeam("b", new TeamOptions(null, 3.0, null, null, null, null)));
        List<Long> tickets = new ArrayList<>();
        Stream.of("a", "b", "c", "a", "b", "c").forEach(team -> tickets.add(coordinator.submitRead(team, 6)));
        List<String> admittedTeams = new ArrayList<>();

        while (admittedTeams.size() < 200) {
            Long running = Iterables.find(tickets, ticketId -> cluster.getState(ticketId) == RUNNING);
            admittedTeams.add(cluster.getTicket(running).team());
            cluster.advanceTime(100);
            coordinator.releaseTicket(running);
            tickets.set(tickets.indexOf(running), coordinator.submitRead(admittedTeams.getLast(), 6));
        }

        assertThat(Collections.frequency(admittedTeams, "b")).isBetween(114, 126);
        assertThat(Collections.frequency(admittedTeams, "c")).isBetween(37, 43);
    }

    @Test
    void grantsSpacePriorityToOneTicketPerWorker() {
        List<Long> tickets = List.of(coordinator.submitRead("a", 1), coordinator.submitRead("b", 1));
        Outcome retry = new Outcome.Retry(
                Demand.fromVector(ResourceVector.of(1)), new SqlError(SqlState.DISK_FULL, "exhausted"));

        tickets.forEach(ticketId -> coordinator.releaseTicket(ticketId, List.of(), retry));

        assertThat(coordinator
                        .getLast(CoordinatorEffect.TicketGranted.class)
                        .grant()
                        .hasSpacePriority())
                .isTrue();
        assertThat(cluster.getTicket(tickets.getLast()).queueStatus().blockedReason())
                .startsWith("space priority:");
        assertThat(cluster.getState(coordinator.submitRead("c", 1))).isEqualTo(RUNNING);
        coordinator.releaseTicket(tickets.getFirst());
        assertThat(cluster.getState(tickets.getLast())).isEqualTo(RUNNING);
    }

    @Test
    void admitsATicketThatWaivesTheSpacePriorityBesideItsHolder() {
        List<Long> tickets = List.of(coordinator.submitRead("a", 1), coordinator.submitRead("b", 1));
        Outcome retry = new Outcome.Retry(
                Demand.fromVector(ResourceVector.of(1)), new SqlError(SqlState.DISK_FULL, "no space"));
        tickets.forEach(ticketId -> coordinator.releaseTicket(ticketId, List.of(), retry));

        coordinator.performEffects(
                coordinator.controller.sendCommand(new Command.WaiveSpacePriority(tickets.getLast())));

        assertThat(tickets).map(cluster::getState).containsExactly(RUNNING, RUNNING);
        assertThat(coordinator
                        .getLast(CoordinatorEffect.TicketGranted.class)
                        .grant()
                        .hasSpacePriority())
                .isFalse();
    }

    @Test
    void keepsQuarterOfBackfillLimitForShortTickets() {
        coordinator.commitChange(new CatalogChange.AlterTeam(
                "a", new TeamOptions(4, null, null, null, TeamSettings.QueueOrder.BACKFILL, null)));

        List<Long> longTickets = Stream.generate(
                        () -> submitDemand("a", new Demand(ResourceVector.of(1), 1, false, 9_000_000_000L)))
                .limit(4)
                .toList();

        assertThat(longTickets).map(cluster::getState).containsExactly(RUNNING, RUNNING, RUNNING, QUEUED);
        assertThat(cluster.getState(submitDemand("a", new Demand(ResourceVector.of(1), 1, true, 1))))
                .isEqualTo(RUNNING);
    }

    @Test
    void admitsShortTicketOfBackfillTeamBeforeTeamWithLowerShare() {
        coordinator.commitChange(new CatalogChange.AlterTeam(
                "a", new TeamOptions(null, null, null, null, TeamSettings.QueueOrder.BACKFILL, null)));
        submitDemand("a", new Demand(ResourceVector.of(3), 3, false, 9_000_000_000L));
        long holder = submitDemand("b", new Demand(ResourceVector.of(5), 5, false, 9_000_000_000L));
        long longTicket = submitDemand("c", new Demand(ResourceVector.of(5), 5, false, 9_000_000_000L));
        long shortTicket = submitDemand("a", new Demand(ResourceVector.of(2), 2, false, 1));
        assertThat(cluster.getState(shortTicket)).isEqualTo(QUEUED);

        coordinator.releaseTicket(holder);

        assertThat(List.of(longTicket, shortTicket)).map(cluster::getState).containsExactly(QUEUED, RUNNING);
    }

    @Test
    void tellsWorkersHowLongTheTeamsFirstShortTicketHasWaited() {
        long holder = coordinator.submitRead("a", 6);
        submitDemand("a", new Demand(ResourceVector.of(6), 6, false, 9_000_000_000L));
        submitDemand("a", new Demand(ResourceVector.of(6), 6, false, 9_000_000_000L));
        cluster.advanceTime(1_000);
        submitDemand("a", new Demand(ResourceVector.of(1), 1, false, 1));
        cluster.advanceTime(500);

        coordinator.releaseTicket(holder);

        assertThat(coordinator
                        .getLast(CoordinatorEffect.TicketGranted.class)
                        .grant()
                        .shortQueueAgeMillis())
                .isBetween(500L, 600L);
    }

    @Test
    void refusesLogWhoseDecisionsDifferUnderTheSamePolicyVersion() {
        ClusterStateMachine replica =
                new ClusterStateMachine(cluster.manager.getState().createSnapshot());
        LogEntry entry =
                new LogEntry(0, 0, List.of(), LogEntry.CURRENT_POLICY_VERSION, List.of(new Admission(7, 1, false)));

        assertThatIllegalStateException()
                .isThrownBy(() -> replica.applyEntry(entry))
                .withMessageContaining("ticketId=7");
    }

    @Test
    void detectsASnapshotWithGrantsThatTheUpgradedLeaderLacks() {
        coordinator.submitRead("a", 1);
        ClusterStateMachine replica =
                new ClusterStateMachine(cluster.manager.getState().createSnapshot());

        assertThatIllegalStateException()
                .isThrownBy(
                        () -> replica.applyEntry(new LogEntry(0, 0, List.of(), LogEntry.CURRENT_POLICY_VERSION, null)))
                .isInstanceOf(AdmissionPass.UnloggedGrantsException.class);
    }

    @Test
    void replaysLogOfAnotherPolicyFromItsDecisions() {
        List<Long> tickets = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            tickets.add(submitDemand(
                    List.of("a", "b", "c").get(index % 3),
                    new Demand(ResourceVector.of(6, 1 + index % 5), 3, index % 2 == 0, 1)));
            if (index % 3 == 2) {
                coordinator.releaseTicket(Iterables.find(tickets, ticketId -> cluster.getState(ticketId) == RUNNING));
            }
            cluster.advanceTime(100);
        }
        cluster.advanceTime(1_000);

        ClusterStateMachine replica = new ClusterStateMachine();
        for (LogEntry entry : cluster.log) {
            var _ = replica.applyEntry(new LogEntry(
                    entry.clusterTimeMillis(),
                    entry.wallTimeMillis(),
                    entry.records(),
                    entry.policyVersion() - 1,
                    entry.previousAdmissions()));
            replica = new ClusterStateMachine(replica.createSnapshot());
        }

        ClusterStateMachine original = cluster.manager.getState();
        assertThat(replica.readState(new ReadRequest.ListReservations()))
                .isEqualTo(original.readState(new ReadRequest.ListReservations()));
        assertThat(replica.createSnapshot().tickets().usageByTeam())
                .isEqualTo(original.createSnapshot().tickets().usageByTeam());
        assertThat(replica.getStateIndex()).isEqualTo(original.getStateIndex());

        var _ = replica.applyEntry(
                new LogEntry(0, 0, List.of(), LogEntry.CURRENT_POLICY_VERSION, replica.getLastAdmissions()));
        assertThat(replica.getStateIndex()).isGreaterThan(original.getStateIndex() + tickets.size());
        assertThat(replica.getLastAdmissions()).isNotNull();
    }

    private long submitDemand(String team, Demand demand) {
        coordinator.performEffects(coordinator.controller.submitQuery(
                coordinator.controller.allocateId(), ControlFixture.createRequest(team, null, false, false), demand));
        return coordinator.getLast(CoordinatorEffect.TicketAccepted.class).ticketId();
    }
}
