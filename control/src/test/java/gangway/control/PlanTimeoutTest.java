package gangway.control;

import static gangway.control.ControlFixture.createRequest;
import static gangway.control.ticket.TicketState.FAILED;
import static gangway.control.ticket.TicketState.QUEUED;
import static gangway.control.ticket.TicketState.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.Command;
import gangway.control.protocol.Timeouts;
import org.junit.jupiter.api.Test;

/** Only a missing replica times a queued ticket out, however long its coordinator takes to plan it. */
final class PlanTimeoutTest {
    private final ControlFixture cluster = new ControlFixture(2, 8);
    private final ControlFixture.Coordinator first = cluster.startCoordinator("first");
    private final ControlFixture.Coordinator adopter = cluster.startCoordinator("adopter");
    private final long headId;
    private final long nextId;

    PlanTimeoutTest() {
        first.createTeam("a", ControlFixture.createLimit(4));
        long holderId = first.submitRead("a", 4, 4);
        headId = first.submitTicket(createRequest("a", null, false, true), 4, 4);
        nextId = first.submitTicket(createRequest("a", null, false, true), 4, 4);
        first.performEffects(first.controller.sendCommand(new Command.DrainCoordinator("first")));
        first.releaseTicket(holderId);
    }

    @Test
    void ticketsWaitInOrderForABusyAdopter() {
        cluster.advanceTime(10 * Timeouts.PLAN_TIMEOUT_MILLIS);
        adopter.updatePlans(4, 4);

        assertThat(cluster.getState(headId)).isEqualTo(RUNNING);
        assertThat(cluster.getState(nextId)).isEqualTo(QUEUED);
    }

    @Test
    void planThatStartedBeforeTheTimeoutCannotFailItsTicket() {
        adopter.failPlans();
        cluster.advanceTime(10 * Timeouts.PLAN_TIMEOUT_MILLIS);
        adopter.failPlans();
        cluster.advanceTime(1_000);
        adopter.updatePlans(4, 4);

        assertThat(cluster.getState(headId)).isEqualTo(RUNNING);
    }

    @Test
    void ticketFailsWhenAReplicaStaysMissing() {
        adopter.failPlansFor(Timeouts.PLAN_TIMEOUT_MILLIS - 1_000);
        assertThat(cluster.getState(headId)).isEqualTo(QUEUED);

        adopter.failPlansFor(2_000);
        assertThat(cluster.getTicket(headId).error().message()).contains("readable replica");
    }

    @Test
    void onlyTheFirstRestartOfAWorkerRestartsTheTimeout() {
        adopter.failPlansFor(10_000);
        restartWorker(100);
        adopter.failPlansFor(10_000);
        assertThat(cluster.getState(headId)).isEqualTo(QUEUED);

        restartWorker(101);
        adopter.failPlansFor(7_000);
        assertThat(cluster.getState(headId)).isEqualTo(FAILED);
    }

    @Test
    void coordinatorWithoutALeaderFailsNoTicket() {
        adopter.setConnected(false);
        adopter.failPlansFor(2 * Timeouts.PLAN_TIMEOUT_MILLIS);
        adopter.setConnected(true);
        cluster.advanceTime(3_000);

        assertThat(cluster.getState(headId)).isEqualTo(QUEUED);
    }

    private void restartWorker(long bootId) {
        cluster.workers.set(0, new WorkerIdentity("worker-0", bootId, "worker-0", "host", 8, 8));
    }
}
