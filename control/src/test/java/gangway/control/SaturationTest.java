package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.ticket.Demand;
import gangway.plan.ResourceVector;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The worker has two cores, so 32 reserved threads saturate it. */
final class SaturationTest {
    private final ControlFixture cluster = new ControlFixture(1, 256, 2);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator-0");

    @BeforeEach
    void createTeams() {
        coordinator.createTeam("finance", ControlFixture.createLimit(48));
        coordinator.createTeam("sales", ControlFixture.createLimit(48));
    }

    @Test
    void grantsMinimalVectorsOnlyToSmallTicketsOfBusyTeamsOnSaturatedWorkers() {
        long holder = coordinator.submitRead("sales", 32);

        assertThat(grantThreads(/* isSmall= */ true))
                .as("the team's only ticket")
                .isEqualTo(4);
        assertThat(grantThreads(/* isSmall= */ true)).isOne();
        assertThat(grantThreads(/* isSmall= */ false)).isEqualTo(4);

        coordinator.releaseTicket(holder);
        assertThat(grantThreads(/* isSmall= */ true)).isEqualTo(4);
    }

    private long grantThreads(boolean isSmall) {
        coordinator.performEffects(coordinator.controller.submitQuery(
                coordinator.controller.allocateId(),
                ControlFixture.createRequest("finance", null, false, false),
                new Demand(ResourceVector.of(4), 1, isSmall, 1)));
        cluster.advanceTime(200);
        return cluster.getTicket(coordinator
                        .getLast(CoordinatorEffect.TicketAccepted.class)
                        .ticketId())
                .reservedThreads();
    }
}
