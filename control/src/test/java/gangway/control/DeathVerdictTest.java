package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.health.PeerEvidence;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerSet;
import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeathVerdictTest {
    private static final int SILENT_INDEX = 2;

    private final ControlFixture fixture = new ControlFixture(3, 8);

    @BeforeEach
    void stopHeartbeats() {
        fixture.advanceTime(1_000);
        fixture.workers.remove(SILENT_INDEX);
    }

    @Test
    void delaysVerdictWhilePeerReceivesBytesButNotBeyondLimit() {
        reportPeer(SILENT_INDEX, PeerEvidence.MAX_TIMEOUT_MILLIS - 500);
        assertThat(isAlive()).isTrue();

        reportPeer(SILENT_INDEX, 1_000);
        assertThat(isAlive()).isFalse();
    }

    @Test
    void ignoresBytesFromBeforeStop() {
        reportPeer(SILENT_INDEX, 2_000);
        fixture.advanceTime(Timeouts.WORKER_TIMEOUT_MILLIS - 1_500);

        assertThat(isAlive()).isFalse();
    }

    @Test
    void ignoresBytesOfOtherWorker() {
        reportPeer(1, Timeouts.WORKER_TIMEOUT_MILLIS + 500);

        assertThat(isAlive()).isFalse();
    }

    @Test
    void marksKilledWorkerDeadAtOnce() {
        reportPeer(SILENT_INDEX, 500);
        fixture.manager.onConnectionLost("worker-" + SILENT_INDEX, fixture.getNowMillis());
        reportPeer(SILENT_INDEX, 500);

        assertThat(isAlive()).isFalse();
    }

    private void reportPeer(int workerIndex, long durationMillis) {
        WorkerSet heardWorkers = WorkerSet.copyOf(BitSet.valueOf(new long[] {1L << workerIndex}));
        for (long millis = 0; millis < durationMillis; millis += 500) {
            fixture.advanceTime(500);
            fixture.sendToManager(
                    "worker-0",
                    new ManagerMessage.Heartbeat(
                            fixture.workers.getFirst(),
                            0,
                            Long.MAX_VALUE,
                            false,
                            null,
                            HistoryPosition.START,
                            0,
                            heardWorkers,
                            0));
        }
    }

    private boolean isAlive() {
        return fixture.manager.getState().getCatalog().getWorker(SILENT_INDEX).isAlive();
    }
}
