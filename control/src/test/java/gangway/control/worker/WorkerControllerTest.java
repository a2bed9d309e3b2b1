package gangway.control.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.LiveGrants;
import gangway.control.protocol.WorkerMessage;
import gangway.control.ticket.WorkerGrant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class WorkerControllerTest {
    private static final long BOOT_ID = 7;
    private static final long REGISTRATION_INDEX = 10;

    private final WorkerController worker = new WorkerController(
            new WorkerIdentity("worker-0", BOOT_ID, "worker-0", "host", 8, 1), 0, List.of("manager"));

    @BeforeEach
    void registerWorker() {
        receiveLiveGrants(REGISTRATION_INDEX);
    }

    @Test
    void startsFencedGrantOnlyAfterReleasedGrantHasExited() {
        worker.requestStart(createGrant(11, 10), 0, 0);
        assertThat(worker.requestStart(createGrant(13, 12), 0, 0)).hasExactlyElementsOfTypes(WorkerEffect.Send.class);
        assertThat(receiveLiveGrants(13, 13)).hasExactlyElementsOfTypes(WorkerEffect.StopGrant.class);

        assertThat(worker.onGrantExited(11))
                .containsExactly(new WorkerEffect.ConfirmGrant(11), new WorkerEffect.StartGrant(createGrant(13, 12)));
    }

    @Test
    @ExpectedToFail(
            value = "KC4: a fence delays every team until the released grant has exited",
            withExceptions = AssertionError.class)
    void startsGrantOfOtherTeamThatFitsBesideReleasedGrant() {
        WorkerGrant otherGrant = new WorkerGrant(13, 13, 1, "b", 4, 1, 0, 1, 12, false, 0, 0, 0);
        worker.requestStart(createGrant(11, 10), 0, 0);
        receiveLiveGrants(13, 13);

        assertThat(worker.requestStart(otherGrant, 0, 0)).contains(new WorkerEffect.StartGrant(otherGrant));
    }

    @Test
    void rejectsCancelledGrantBeforeAndAfterItsTombstoneIsRemoved() {
        assertThat(worker.cancelGrant(11)).containsExactly(new WorkerEffect.ConfirmGrant(11));
        assertRejected(createGrant(11, 10));

        receiveLiveGrants(12);
        receiveLiveGrants(11, 11);
        assertThat(worker.getTombstoneCount()).isZero();
        assertRejected(createGrant(11, 10));
    }

    @Test
    void rejectsLiveGrantOfEarlierBoot() {
        receiveLiveGrants(12, 9);
        assertRejected(createGrant(9, 1));
    }

    @Test
    void stopsGrantOnlyWhenItsCoordinatorIsSilentForLease() {
        worker.requestStart(createGrant(11, 10), 0, 0);
        worker.onMessage(new WorkerMessage.CoordinatorHeartbeat(1), 5_000);

        assertThat(worker.onTick(10_000)).doesNotHaveAnyElementsOfTypes(WorkerEffect.StopGrant.class);
        assertThat(worker.onTick(11_500)).hasAtLeastOneElementOfType(WorkerEffect.StopGrant.class);
    }

    @Test
    void stopWaitsForTheOpenWritesUntilTheManagersCountAsSilent() {
        worker.startStop(0);

        assertThat(worker.hasOpenWrite(3_000)).isTrue();
        assertThat(worker.hasOpenWrite(5_000)).isFalse();
    }

    @Test
    void stopWaitsForAWriteThatBeganDuringItsWait() {
        startStopWithOpenWrite(11);
        receiveOpenWrite(12, 11, 2_000);

        for (long nowMillis = 3_000; nowMillis < 20_000; nowMillis += 500) {
            receiveOpenWrite(13, 12, nowMillis);
            assertThat(worker.hasOpenWrite(nowMillis)).isTrue();
        }
        for (int replyCount = 0; replyCount < 3; replyCount++) {
            receiveOpenWrite(14, Long.MAX_VALUE, 20_000);
        }
        assertThat(worker.hasOpenWrite(20_000)).isFalse();
    }

    @Test
    void stopEndsUnderASteadyStreamOfShortWrites() {
        startStopWithOpenWrite(11);
        receiveOpenWrite(100, 99, 1_100);

        assertThat(worker.hasOpenWrite(1_100)).isFalse();
    }

    @Test
    void countsStartAboveTeamLimitAsViolation() {
        worker.requestStart(createGrant(11, 10), 0, 0);
        assertRejected(createGrant(12, 10));
        assertThat(worker.getViolationCount()).isOne();
    }

    @Test
    void checksItsConnectionsOnceAfterALongSilenceOfTheManagers() {
        assertThat(receiveOpenWrite(20, 20, 8_000)).isEmpty();
        assertThat(receiveOpenWrite(20, 20, 20_000)).containsExactly(new WorkerEffect.CheckConnections());
        assertThat(receiveOpenWrite(20, 20, 21_000)).isEmpty();
    }

    @Test
    void checksItsConnectionsToRestartedPeers() {
        List<String> addresses = List.of("peer:1");
        var reply = new WorkerMessage.HeartbeatReply(
                BOOT_ID,
                1,
                0,
                REGISTRATION_INDEX,
                null,
                HistoryPosition.START,
                Long.MAX_VALUE,
                ClusterVersion.FIRST,
                addresses,
                0,
                null);
        assertThat(worker.onMessage(reply, 0)).containsExactly(new WorkerEffect.CheckPeerConnections(addresses));
    }

    private void startStopWithOpenWrite(long writeId) {
        worker.startStop(0);
        receiveOpenWrite(writeId, writeId, 0);
        receiveOpenWrite(writeId, writeId, 0);
    }

    private List<WorkerEffect> receiveOpenWrite(long stateIndex, long oldestWriteId, long nowMillis) {
        return worker.onMessage(
                new WorkerMessage.HeartbeatReply(
                        BOOT_ID,
                        1,
                        0,
                        REGISTRATION_INDEX,
                        null,
                        new HistoryPosition(0, stateIndex),
                        oldestWriteId,
                        ClusterVersion.FIRST,
                        List.of(),
                        0,
                        null),
                nowMillis);
    }

    private List<WorkerEffect> receiveLiveGrants(long stateIndex, long... grantIndexes) {
        return worker.onMessage(
                new WorkerMessage.HeartbeatReply(
                        BOOT_ID,
                        1,
                        0,
                        REGISTRATION_INDEX,
                        new LiveGrants(stateIndex, grantIndexes),
                        HistoryPosition.START,
                        Long.MAX_VALUE,
                        ClusterVersion.FIRST,
                        List.of(),
                        0,
                        null),
                0);
    }

    private void assertRejected(WorkerGrant grant) {
        assertThat(worker.requestStart(grant, 0, 0))
                .hasExactlyElementsOfTypes(WorkerEffect.RejectGrant.class, WorkerEffect.ConfirmGrant.class);
    }

    private static WorkerGrant createGrant(long grantIndex, long fence) {
        return new WorkerGrant(grantIndex, grantIndex, 1, "a", 4, 1, 0, 4, fence, false, 0, 0, 0);
    }
}
