package gangway.manager;

import static gangway.manager.RecoveryHorizon.ABSENCE_TIMEOUT_MILLIS;
import static gangway.manager.RecoveryHorizon.MAX_LAG_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import gangway.control.manager.ManagerController;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.RecoveryPins;
import gangway.manager.raft.ReplicationProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group of five logs one entry a minute. Each entry replaces a table's only file by one that the previous entry granted. */
final class RecoveryHorizonTest {
    private static final long STEP_MILLIS = 60_000;

    private final long[] acknowledgedIndexes = new long[5];
    private final List<Long> stateIndexesByLogIndex = new ArrayList<>(List.of(0L));

    /** The replaced states whose file no pins have released so far. */
    private final List<Long> pinnedLogIndexes = new ArrayList<>();

    private ManagerController leader = createController();
    private RecoveryHorizon horizon = new RecoveryHorizon(leader);
    private long nowMillis;

    @BeforeEach
    void startGroup() {
        leader.onLeadershipGained(1, nowMillis);
        runGroup(5 * STEP_MILLIS, 0, 1, 2, 3, 4);
    }

    @Test
    void keepsEveryStateUpToTheMaximumLagAndNoneAfterTheReturn() {
        assertThat(pinnedLogIndexes).isEmpty();
        runGroup(MAX_LAG_MILLIS, 0, 1, 2, 3);
        assertThat(pinnedLogIndexes)
                .isEqualTo(LongStream.range(acknowledgedIndexes[4], getLastLogIndex())
                        .boxed()
                        .toList());

        runGroup(2 * STEP_MILLIS, 0, 1, 2, 3, 4);
        assertThat(pinnedLogIndexes).isEmpty();
        assertThat(leader.getState().getAbsentManagers()).isEmpty();
    }

    @Test
    void followsTheSlowestManager() {
        runGroup(5 * STEP_MILLIS, 0, 1, 2, 3);
        acknowledgedIndexes[4] += 2;
        runGroup(STEP_MILLIS, 0, 1, 2, 3);

        assertThat(pinnedLogIndexes).startsWith(acknowledgedIndexes[4]);
    }

    @Test
    void keepsTheFilesOfAManagerThatIsDownForLonger() {
        long lastIndex = acknowledgedIndexes[4];
        for (int count = 0; count < 3; count++) {
            runGroup(2 * MAX_LAG_MILLIS, 0, 1, 2, 3);

            // The manager may have stored entries without acknowledging them.
            assertThat(pinnedLogIndexes)
                    .contains(lastIndex, lastIndex + 1, lastIndex + 5)
                    .hasSizeLessThan((int) ((MAX_LAG_MILLIS + 2 * ABSENCE_TIMEOUT_MILLIS) / STEP_MILLIS));
            restartLeader();
        }
    }

    @Test
    void keepsTheEndOfEveryLogThroughRandomAbsencesAndRestarts() {
        Random random = new Random(1);
        long[] lastIndexes = acknowledgedIndexes.clone();
        for (int round = 0; round < 300; round++) {
            int[] members = IntStream.range(0, 5)
                    .filter(member -> member < 3 || random.nextInt(3) == 0)
                    .toArray();
            if (random.nextInt(4) == 0) {
                restartLeader();
            }
            runGroup(
                    random.nextLong(STEP_MILLIS, 2 * (random.nextBoolean() ? MAX_LAG_MILLIS : ABSENCE_TIMEOUT_MILLIS)),
                    members);
            for (int member : members) {
                lastIndexes[member] = getLastLogIndex();
            }
            assertThat(Longs.asList(lastIndexes))
                    .as("round %s", round)
                    .allMatch(index -> index == getLastLogIndex() || pinnedLogIndexes.contains(index));
        }
    }

    @Test
    @ExpectedToFail(
            value = "KS2: after 24 hours, a manager catches up through states whose files are deleted",
            withExceptions = AssertionError.class)
    void keepsTheFilesOfAManagerThatStopsAgainWhileItCatchesUp() {
        assertFilesKeptDuringCatchUp(2 * MAX_LAG_MILLIS);
    }

    @Test
    @ExpectedToFail(
            value = "KS2: a new leader does not know of a return that its predecessor has not logged",
            withExceptions = AssertionError.class)
    void keepsTheFilesOfAManagerThatStopsAgainBeforeItsReturnIsLogged() {
        runGroup(2 * ABSENCE_TIMEOUT_MILLIS, 0, 1, 2, 3);
        runGroup(STEP_MILLIS, 0, 1, 2, 3, 4);
        long lastIndex = acknowledgedIndexes[4];
        restartLeader();
        runGroup(2 * MAX_LAG_MILLIS, 0, 1, 2, 3);

        assertThat(pinnedLogIndexes).contains(lastIndex);
    }

    @Test
    void keepsTheFilesOfAManagerThatCatchesUpAfterThreeHours() {
        assertFilesKeptDuringCatchUp(180 * STEP_MILLIS);
    }

    private void assertFilesKeptDuringCatchUp(long absenceMillis) {
        runGroup(absenceMillis, 0, 1, 2, 3);
        acknowledgedIndexes[4] += 100;
        runGroup(STEP_MILLIS, 0, 1, 2, 3);

        assertThat(pinnedLogIndexes).contains(acknowledgedIndexes[4]);
    }

    private void runGroup(long durationMillis, int... liveMembers) {
        for (long step = 0; step < durationMillis / STEP_MILLIS; step++) {
            nowMillis += STEP_MILLIS;
            LogEntry entry = Objects.requireNonNullElse(
                    leader.pollEntry(nowMillis, nowMillis), new LogEntry(nowMillis, nowMillis, List.of()));
            leader.applyEntry(StateEncoding.decodeEntry(StateEncoding.encodeEntry(entry)), nowMillis);
            pinnedLogIndexes.add(getLastLogIndex());
            stateIndexesByLogIndex.add(leader.getState().getStateIndex());
            for (int member : liveMembers) {
                acknowledgedIndexes[member] = getLastLogIndex();
            }
            RecoveryPins pins = horizon.updatePins(
                    new ReplicationProgress(getLastLogIndex(), Longs.asList(acknowledgedIndexes)), nowMillis);
            pinnedLogIndexes.removeIf(
                    index -> !pins.isPinned(getStateIndex(Math.max(0, index - 1)), getStateIndex(index + 1)));
            leader.onTick(nowMillis);
        }
    }

    private void restartLeader() {
        byte[] snapshot = StateEncoding.encodeSnapshot(leader.createSnapshot());
        leader = createController();
        leader.restoreSnapshot(StateEncoding.decodeSnapshot(snapshot));
        leader.onLeadershipGained(getLastLogIndex(), nowMillis);
        horizon = new RecoveryHorizon(leader);
        Arrays.fill(acknowledgedIndexes, 0);
    }

    private long getStateIndex(long logIndex) {
        return stateIndexesByLogIndex.get((int) logIndex);
    }

    private long getLastLogIndex() {
        return stateIndexesByLogIndex.size() - 1L;
    }

    private static ManagerController createController() {
        return new ManagerController("leader", _ -> {}, Runnable::run);
    }
}
