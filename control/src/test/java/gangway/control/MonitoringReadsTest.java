package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.TeamUsage;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MonitoringReadsTest {
    private final ControlFixture cluster = new ControlFixture(2, 10);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("first");

    @Test
    void accumulatesUsageAcrossSnapshotUntilTeamIsDropped() {
        coordinator.createTeam("a", ControlFixture.createLimit(4));
        long holder = coordinator.submitRead("a", 4, 2);
        long waiter = coordinator.submitRead("a", 1);
        cluster.advanceTime(2_000);
        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());
        for (long ticketId : List.of(holder, waiter)) {
            coordinator.releaseTicket(ticketId);
            cluster.advanceTime(200);
        }

        TeamUsage usage = readUsage("a");
        assertThat(usage.succeededCount()).isEqualTo(2);
        assertThat(usage.waitBucketCounts()).containsExactly(1L, 0L, 0L, 1L, 0L, 0L, 0L, 0L);
        assertThat(usage.waitMillis()).isBetween(2_000L, 2_200L);
        assertThat(usage.reservedThreadMillis()).isEqualTo(6 * getRunMillis(holder) + getRunMillis(waiter));

        coordinator.commitChange(new CatalogChange.DropTeam("a"));
        coordinator.createTeam("a", TeamOptions.NONE);
        assertThat(readUsage("a")).isEqualTo(TeamUsage.ZERO);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 0, 3_600_000})
    void durationsExcludeAStepOfTheLeadersClock(long stepMillis) {
        cluster.wallClockOffsetMillis = 7_200_000;
        coordinator.createTeam("a", ControlFixture.createLimit(4));
        long holder = coordinator.submitRead("a", 4);
        coordinator.submitRead("a", 1);
        cluster.advanceTime(1_000);
        cluster.manager.restoreSnapshot(cluster.manager.createSnapshot());
        cluster.wallClockOffsetMillis += stepMillis;
        cluster.advanceTime(1_000);

        coordinator.releaseTicket(holder);
        cluster.advanceTime(200);

        assertThat(readUsage("a").waitMillis()).isBetween(2_000L, 2_200L);
        assertThat(cluster.getTicket(holder).runTime().endedMillis()).isBetween(2_000L, 2_200L);
    }

    @Test
    @ExpectedToFail("AO2")
    void waitExcludesTheLeadOfTheNextLeadersClock() {
        coordinator.createTeam("a", ControlFixture.createLimit(4));
        long holder = coordinator.submitRead("a", 4);
        coordinator.submitRead("a", 1);
        cluster.advanceTime(1_000);
        cluster.wallClockOffsetMillis = 3_600_000;
        cluster.manager.onLeadershipGained(2, cluster.getNowMillis());
        cluster.advanceTime(1_000);

        coordinator.releaseTicket(holder);
        cluster.advanceTime(200);

        assertThat(readUsage("a").waitMillis()).isLessThan(60_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void addsCpuTimeOfRevokedGrantToItsFinishedTicket(int laterTicketCount) {
        coordinator.createTeam("a", new TeamOptions(4, null, 2_000L, null, null, null));
        long ticketId = coordinator.submitRead("a", 4);
        cluster.advanceTime(2_000);
        for (int count = 0; count < laterTicketCount; count++) {
            coordinator.releaseTicket(coordinator.submitRead("a", 4));
        }
        assertThat(cluster.getTicket(ticketId).cpuMillis()).isZero();

        coordinator.releaseTicket(ticketId);

        assertThat(cluster.getState(ticketId)).isEqualTo(TicketState.FAILED);
        assertThat(cluster.getTicket(ticketId).cpuMillis()).isEqualTo(ControlFixture.ATTEMPT_CPU_MILLIS);
        assertThat(readUsage("a").cpuMillis()).isEqualTo((1 + laterTicketCount) * ControlFixture.ATTEMPT_CPU_MILLIS);
    }

    @Test
    void searchesTicketsByTeamAndStateWithQueuePositions() {
        for (String team : List.of("a", "b")) {
            coordinator.createTeam(team, ControlFixture.createLimit(4));
        }
        List<Long> ids = Stream.of("a", "b", "a", "b", "b", "b")
                .map(team -> coordinator.submitRead(team, 4))
                .toList();

        assertThat(readTickets(new ReadRequest.SearchTickets("b", TicketState.QUEUED, 2)))
                .map(ticket -> ticket.withForecast(null))
                .containsExactly(cluster.getTicket(ids.get(3)), cluster.getTicket(ids.get(4)));
        assertThat(readTickets(new ReadRequest.SearchTickets(null, TicketState.RUNNING, 9)))
                .extracting(Ticket::ticketId)
                .isEqualTo(ids.subList(0, 2));
        assertThat(readTickets(new ReadRequest.ListQueueHeads()))
                .extracting(Ticket::ticketId)
                .isEqualTo(ids.subList(2, 4));
    }

    private long getRunMillis(long ticketId) {
        Ticket ticket = cluster.getTicket(ticketId);
        return ticket.finishedAtMillis() - ticket.admittedAtMillis();
    }

    private List<Ticket> readTickets(ReadRequest request) {
        return ((ReadResult.Tickets) coordinator.readState(request)).tickets();
    }

    private TeamUsage readUsage(String team) {
        var activities = (ReadResult.TeamActivities) coordinator.readState(new ReadRequest.ListTeamActivities());
        return Iterables.find(activities.teams(), activity -> activity.getName().equals(team))
                .usage();
    }
}
