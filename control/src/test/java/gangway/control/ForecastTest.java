package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings.QueueOrder;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.plan.ResourceVector;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cluster has one core, and each team one thread. */
final class ForecastTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final ControlFixture cluster = new ControlFixture(1, 256, 1);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator-0");

    @Test
    void sumsTheWorkAheadInNoticesReadsAndTheTeamsActivity() {
        createTeam("finance", 1, QueueOrder.FIFO);
        long running = submitTicket("finance", "ana", 10 * SECOND_NANOS);
        long first = submitTicket("finance", "ana", 30 * SECOND_NANOS);
        long second = submitTicket("finance", "ana", SECOND_NANOS);
        long last = submitTicket("finance", "ana", 5 * SECOND_NANOS);
        cluster.advanceTime(200);
        assertThat(coordinator
                        .getLast(CoordinatorEffect.TicketQueued.class)
                        .forecast()
                        .waitMillis())
                .isCloseTo(41_000, withinPercentage(2));

        cluster.advanceTime(3_800);

        assertThat(readForecast(running)).isEqualTo(new Forecast(0, 10_000));
        assertThat(readForecast(first).waitMillis()).isCloseTo(6_000, withinPercentage(5));
        assertThat(readForecast(second).waitMillis()).isCloseTo(36_000, withinPercentage(2));
        assertThat(readForecast(last).waitMillis())
                .isCloseTo(37_000, withinPercentage(2))
                .isEqualTo(readEmptyQueueMillis("finance"));
        assertThat(cluster.getTicket(last).forecast())
                .as("in the replicated state")
                .isNull();
    }

    @Test
    void dividesTheCoresByWeight() {
        createTeam("finance", 1, QueueOrder.FIFO);
        createTeam("sales", 3, QueueOrder.FIFO);
        submitTickets("sales", "ana", 100, SECOND_NANOS);
        long last = submitTickets("finance", "ana", 11, SECOND_NANOS).getLast();
        cluster.advanceTime(200);

        assertThat(readForecast(last).waitMillis()).isCloseTo(40_000, withinPercentage(2));
    }

    @Test
    void learnsThePaceOfQueriesThatOutlastTheirEstimates() {
        createTeam("finance", 1, QueueOrder.FIFO);
        List<Long> ticketIds = submitTickets("finance", "ana", 16, SECOND_NANOS / 1000);

        for (long ticketId : ticketIds.subList(0, 5)) {
            cluster.advanceTime(2_000);
            coordinator.releaseTicket(ticketId);
        }
        cluster.advanceTime(1_000);

        assertThat(readForecast(ticketIds.getLast()).waitMillis()).isCloseTo(19_000, withinPercentage(20));

        assertThat(readForecast(ticketIds.getLast()).runMillis()).isCloseTo(2_000, withinPercentage(20));

        ticketIds.subList(5, 16).forEach(coordinator::releaseTicket);
        cluster.advanceTime(30_000);
        assertThat(readForecast(submitTicket("finance", "ana", 0)).runMillis())
                .as("after an idle period")
                .isOne();
    }

    @Test
    void expectsASlowPaceOfSaturatedWorkersToEnd() {
        coordinator.createTeam("finance", ControlFixture.createLimit(16));
        List<Long> ticketIds = submitTickets("finance", "ana", 116, SECOND_NANOS / 100);
        cluster.advanceTime(2_000);

        assertThat(readForecast(ticketIds.getLast()).waitMillis()).isBetween(1_500L, 3_500L);

        cluster.advanceTime(58_000);
        assertThat(readForecast(ticketIds.getLast()).waitMillis()).isGreaterThan(30_000);
    }

    @Test
    void keepsTheRunTimeOfAQueryBehindAnIdleGrant() {
        createTeam("finance", 1, QueueOrder.FIFO);
        submitTicket("finance", "ana", 0);
        cluster.advanceTime(60_000);

        assertThat(readForecast(submitTicket("finance", "ana", SECOND_NANOS)).runMillis())
                .isBetween(1_000L, 2_100L);
    }

    @Test
    void followsTheFairOrderAndLetsShortTicketsPass() {
        createTeam("finance", 1, QueueOrder.FAIR);
        submitTickets("finance", "ana", 100, SECOND_NANOS);
        long colleague = submitTicket("finance", "ben", SECOND_NANOS);
        long lookup = submitTicket("finance", "ana", 0);
        cluster.advanceTime(200);

        assertThat(readForecast(colleague).waitMillis()).isBetween(1_500L, 2_100L);
        assertThat(readForecast(lookup).waitMillis()).isLessThan(2_100);
    }

    @Test
    void hasNoForecastWhileTheTeamIsPausedAndNoRunTimeOfAStream() {
        createTeam("finance", 1, QueueOrder.FIFO);
        long copy = submitTicket("finance", "ana", Demand.UNBOUNDED_CPU_NANOS);
        long queued = submitTicket("finance", "ana", SECOND_NANOS);
        assertThat(readForecast(queued).waitMillis()).isBetween(500L, 2_000L);

        coordinator.commitChange(new CatalogChange.SetTeamPaused("finance", true));

        assertThat(readForecast(copy).runMillis()).isEqualTo(Forecast.UNKNOWN);
        assertThat(readForecast(queued)).isNull();
        assertThat(readEmptyQueueMillis("finance")).isNull();
    }

    @Test
    void derivesProgressFromTheAgeOfTheGrant() {
        createTeam("finance", 1, QueueOrder.FIFO);
        Ticket ticket = readTicket(submitTicket("finance", "ana", 10 * SECOND_NANOS));
        long startMillis = ticket.runTime().grantedAtMillis();

        assertThat(ticket.computeProgress(startMillis + 2_500)).isEqualTo(0.25);
        assertThat(ticket.computeExpectedFinishMillis(startMillis + 2_500)).isEqualTo(startMillis + 10_000);
        assertThat(ticket.computeProgress(startMillis + 50_000)).isEqualTo(0.9);
        assertThat(ticket.computeExpectedFinishMillis(startMillis + 50_000)).isEqualTo(startMillis + 55_000);
    }

    private void createTeam(String name, double weight, QueueOrder order) {
        coordinator.createTeam(name, new TeamOptions(1, weight, null, null, order, null));
    }

    private long submitTicket(String team, String userName, long cpuNanos) {
        coordinator.performEffects(coordinator.controller.submitQuery(
                coordinator.controller.allocateId(),
                QueryRequest.createSessionless(team, userName, "", null, "SELECT 1", false),
                new Demand(ResourceVector.of(1), 1, true, cpuNanos)));
        return coordinator.getLast(CoordinatorEffect.TicketAccepted.class).ticketId();
    }

    private List<Long> submitTickets(String team, String userName, int count, long cpuNanos) {
        return Stream.generate(() -> submitTicket(team, userName, cpuNanos))
                .limit(count)
                .toList();
    }

    private Ticket readTicket(long ticketId) {
        return ((ReadResult.Tickets) coordinator.readState(new ReadRequest.GetTicket(ticketId)))
                .tickets()
                .getFirst();
    }

    private Forecast readForecast(long ticketId) {
        return readTicket(ticketId).forecast();
    }

    private Long readEmptyQueueMillis(String team) {
        return ((ReadResult.TeamActivities) coordinator.readState(new ReadRequest.ListTeamActivities()))
                .teams().stream()
                        .filter(activity -> activity.getName().equals(team))
                        .findFirst()
                        .orElseThrow()
                        .emptyQueueMillis();
    }
}
