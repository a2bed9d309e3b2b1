package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.WorkerSet;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.LogHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Managers that resume from an old state learn of it from a worker. */
final class LostHistoryTest {
    private static final long RECOVERY_TIME_MILLIS = 1_800_000_000_000L;

    private final ControlFixture fixture = new ControlFixture(1, 8);
    private ControlFixture.Coordinator coordinator;
    private ClusterSnapshot oldState;
    private long term = 1;

    @BeforeEach
    void copyState() {
        coordinator = fixture.startCoordinator("coordinator");
        coordinator.createTeam("a", TeamOptions.NONE);
        oldState = fixture.manager.createSnapshot();
    }

    @Test
    void detectsALostPositionAfterTheLogHasGrownPastIt() {
        coordinator.createTeam("lost", TeamOptions.NONE);
        HistoryPosition position = getHistory().getPosition();
        restartManager(oldState);
        for (int index = 0; getHistory().getPosition().stateIndex() <= position.stateIndex(); index++) {
            coordinator.createTeam("later" + index, TeamOptions.NONE);
        }
        restartManager(fixture.manager.createSnapshot());

        assertRefused(position, 0);
    }

    @Test
    void detectsALostWriteThatNoHeartbeatFollowed() {
        HistoryPosition position = getHistory().getPosition();
        long writeId = openWrite();
        restartManager(oldState);
        coordinator.submitRead("a", 1);

        assertRefused(position, writeId);
    }

    @Test
    void acceptsThePositionsAndWritesOfEarlierLeaders() {
        long writeId = openWrite();
        HistoryPosition position = getHistory().getPosition();
        restartManager(fixture.manager.createSnapshot());
        restartManager(fixture.manager.createSnapshot());

        assertAccepted(position, writeId);
    }

    @Test
    void ignoresTheReportOfADeposedLeader() {
        long writeId = openWrite();
        var report = new LogRecord.ReportLostHistory("worker-0", getHistory().getPosition(), writeId);
        fixture.manager.applyEntry(new LogEntry(0, 1, List.of(report)), fixture.getNowMillis());

        assertThat(getHistory().getLoss()).isNull();
    }

    @Test
    void forcedRecoveryEndsTheRefusalAndQuarantinesTheLostWrites() {
        long writeId = openWrite();
        HistoryPosition position = getHistory().getPosition();
        restartManager(oldState);
        assertRefused(position, writeId);

        restartManager(fixture.manager.getState().createRecoverySnapshot(RECOVERY_TIME_MILLIS));

        assertAccepted(position, writeId);
        assertThat(fixture.manager.getState().listLostWrites()).anyMatch(lost -> lost.containsWrite(writeId));
    }

    @Test
    void quarantinesTheLostWritesIfTheOldStateResumedWithAnEarlierClock() {
        fixture.wallClockOffsetMillis = 3_600_000;
        restartManager(oldState);
        long writeId = openWrite();
        HistoryPosition position = getHistory().getPosition();
        fixture.wallClockOffsetMillis = 0;
        restartManager(oldState);
        for (int index = 0; getHistory().getPosition().stateIndex() <= writeId; index++) {
            coordinator.createTeam("later" + index, TeamOptions.NONE);
        }
        fixture.wallClockOffsetMillis = 3_600_000;
        restartManager(fixture.manager.createSnapshot());
        assertRefused(position, writeId);

        restartManager(fixture.manager.getState().createRecoverySnapshot(RECOVERY_TIME_MILLIS));

        assertThat(fixture.manager.getState().listLostWrites()).anyMatch(lost -> lost.containsWrite(writeId));
    }

    @Test
    void quarantinesTheLostWritesIfTheOldStateRanWithoutWorkers() {
        long writeId = openWrite();
        restartManager(oldState);
        for (int index = 0; getHistory().getPosition().stateIndex() <= writeId; index++) {
            coordinator.createTeam("later" + index, TeamOptions.NONE);
        }
        assertThat(getHistory().getLoss()).isNull();

        restartManager(fixture.manager.getState().createRecoverySnapshot(RECOVERY_TIME_MILLIS));

        assertThat(fixture.manager.getState().listLostWrites()).anyMatch(lost -> lost.containsWrite(writeId));
    }

    @Test
    void secondRecoveryFromTheSameLogReusesNoWriteId() {
        restartManager(new ClusterStateMachine(oldState).createRecoverySnapshot(RECOVERY_TIME_MILLIS));
        long writeId = openWrite();

        ClusterSnapshot second = new ClusterStateMachine(oldState).createRecoverySnapshot(RECOVERY_TIME_MILLIS + 1_000);

        assertThat(second.stateIndex())
                .isEqualTo(LostWrites.getRecoveryIndex(second.lostWrites()))
                .isGreaterThan(writeId);
    }

    private void restartManager(ClusterSnapshot snapshot) {
        coordinator.setConnected(false);
        fixture.manager.restoreSnapshot(snapshot);
        fixture.skipTime(100);
        fixture.manager.onLeadershipGained(++term, fixture.getNowMillis());
        coordinator = fixture.startCoordinator("coordinator-" + term);
    }

    private long openWrite() {
        coordinator.submitTicket(ControlFixture.createRequest("a", null, true, false), 1);
        return fixture.manager.getState().listOpenWriteIds().getLast();
    }

    private void assertAccepted(HistoryPosition position, long maxWriteId) {
        sendHeartbeats(position, maxWriteId);
        assertThat(fixture.workerMessages).isNotEmpty();
        assertThat(getHistory().getLoss()).isNull();
    }

    private void assertRefused(HistoryPosition position, long maxWriteId) {
        sendHeartbeats(position, maxWriteId);
        assertThat(fixture.workerMessages).isEmpty();
        assertThat(new ClusterStateMachine(fixture.manager.createSnapshot())
                        .getHistory()
                        .getLoss())
                .isNotNull();
    }

    /** The first heartbeat registers a worker, and the second gets a reply. */
    private void sendHeartbeats(HistoryPosition position, long maxWriteId) {
        WorkerIdentity identity = new WorkerIdentity("witness", 1, "witness", "host", 8, 8);
        fixture.workerMessages.clear();
        for (int count = 0; count < 2; count++) {
            fixture.sendToManager(
                    "witness",
                    new ManagerMessage.Heartbeat(
                            identity, 0, 0, false, null, position, maxWriteId, WorkerSet.EMPTY, 0));
        }
    }

    private LogHistory getHistory() {
        return fixture.manager.getState().getHistory();
    }
}
