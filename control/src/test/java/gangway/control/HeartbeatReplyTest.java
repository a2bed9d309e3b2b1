package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage.HeartbeatReply;
import gangway.control.protocol.WorkerSet;
import org.junit.jupiter.api.Test;

/** Tests what the leader tells a worker about its peers. */
final class HeartbeatReplyTest {
    private final ControlFixture fixture = new ControlFixture(3, 8);

    @Test
    void namesRestartedPeerUntilWorkerHasSeenThat() {
        HistoryPosition position = sendHeartbeat(0, HistoryPosition.START, 0).position();
        assertThat(sendHeartbeat(0, position, 0).newWorkerAddresses()).isEmpty();

        fixture.workers.set(2, new WorkerIdentity("worker-2", 99, "worker-2", "host", 8, 8));
        fixture.advanceTime(Timeouts.HEARTBEAT_INTERVAL_MILLIS);

        // The first reply may be lost.
        assertThat(sendHeartbeat(0, position, 0).newWorkerAddresses()).containsExactly("worker-2");
        HeartbeatReply reply = sendHeartbeat(0, position, 0);
        assertThat(reply.newWorkerAddresses()).containsExactly("worker-2");
        assertThat(sendHeartbeat(0, reply.position(), 0).newWorkerAddresses()).isEmpty();
    }

    @Test
    void hasMedianOfRecentRates() {
        sendHeartbeat(0, HistoryPosition.START, 10);
        sendHeartbeat(1, HistoryPosition.START, 200);
        sendHeartbeat(2, HistoryPosition.START, 3_000);
        fixture.skipTime(Timeouts.HEARTBEAT_INTERVAL_MILLIS);
        fixture.manager.onTick(fixture.getNowMillis());

        assertThat(sendHeartbeat(0, HistoryPosition.START, 10).usualBytesPerSecond())
                .isEqualTo(200);
    }

    private HeartbeatReply sendHeartbeat(int workerIndex, HistoryPosition position, long bytesPerSecond) {
        WorkerIdentity worker = fixture.workers.get(workerIndex);
        fixture.workerMessages.clear();
        fixture.sendToManager(
                worker.address(),
                new ManagerMessage.Heartbeat(
                        worker, 0, Long.MAX_VALUE, false, null, position, 0, WorkerSet.EMPTY, bytesPerSecond));
        return (HeartbeatReply) fixture.workerMessages.getFirst();
    }
}
