package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import gangway.control.manager.ManagerController;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.RecoveryPins;
import gangway.manager.raft.HardState;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.ReplicationProgress;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of five logs one entry a step. Each entry replaces a table's only file by one that the previous entry granted. */
final class RecoveryHorizonTest {
    /** The documented value. */
    private static final long ABSENCE_TIMEOUT_MILLIS = 10_000;

    private static final long STEP_MILLIS = 1_000;

    /** The step after the first two absence timeouts of a run. */
    private static final long LONG_STEP_MILLIS = 60_000;

    private static final long DAY_MILLIS = 24 * 3_600_000;

    /** The first entry that a manager misses, and those of the timeout. The next one lists it as absent. */
    private static final int ENTRY_COUNT_BEFORE_ABSENCE = 11;

    /** A returning manager acknowledges one entry, the second removes its bound, and the third ends its absence. */
    private static final int RETURN_ENTRY_COUNT = 3;

    private static final int MAX_PINNED_STATE_COUNT = (int) (2 * ABSENCE_TIMEOUT_MILLIS / STEP_MILLIS);

    private final long[] acknowledgedIndexes = new long[5];

    private int memberCount = 5;

    /** For each member, the last entry after which the leader's state did not list it as absent. */
    private final long[] lastPresentIndexes = new long[5];

    private final List<Long> stateIndexesByLogIndex = new ArrayList<>(List.of(0L));

    /** The replaced states whose file no pins have released so far. */
    private final List<Long> pinnedLogIndexes = new ArrayList<>();

    private final List<RaftEntry> entries = new ArrayList<>();
    private ManagerController leader = createController();
    private RecoveryHorizon horizon = new RecoveryHorizon(leader);
    private long nowMillis;

    @BeforeEach
    void startGroup() {
        leader.onLeadershipGained(1, nowMillis);
        runGroup(5 * STEP_MILLIS, 0, 1, 2, 3, 4);
    }

    @Test
    void removalOfAnAbsentManagerReleasesItsStates() {
        runGroup(2 * ABSENCE_TIMEOUT_MILLIS, 0, 1, 2, 3);
        assertThat(pinnedLogIndexes).isNotEmpty();

        memberCount = 4;
        runGroup(3 * STEP_MILLIS, 0, 1, 2, 3);

        assertThat(pinnedLogIndexes).isEmpty();
        assertThat(leader.getState().getAbsentManagers()).isEmpty();
    }

    @Test
    void keepsOnlyTheStatesUpToTheAbsenceAndNoneAfterTheReturn() {
        assertThat(pinnedLogIndexes).isEmpty();

        runGroup(ABSENCE_TIMEOUT_MILLIS, 0, 1, 2, 3);
        assertThat(pinnedLogIndexes)
                .isEqualTo(LongStream.range(acknowledgedIndexes[4], getLastLogIndex())
                        .boxed()
                        .toList());

        runGroup(DAY_MILLIS, 0, 1, 2, 3);
        assertThat(pinnedLogIndexes).startsWith(acknowledgedIndexes[4]).hasSizeLessThan(MAX_PINNED_STATE_COUNT);

        runGroup(3 * STEP_MILLIS, 0, 1, 2, 3, 4);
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
            runGroup(2 * DAY_MILLIS, 0, 1, 2, 3);

            // The manager may have stored entries without acknowledging them.
            assertThat(pinnedLogIndexes)
                    .contains(lastIndex, lastIndex + 1, lastIndex + 5)
                    .hasSizeLessThan(MAX_PINNED_STATE_COUNT);
            restartLeader();
        }
    }

    @Test
    void keepsTheEndOfEveryLogThroughRandomAbsencesAndRestarts() {
        Random random = new Random(1);
        long[] lastIndexes = acknowledgedIndexes.clone();
        long[] expectedIndexes = acknowledgedIndexes.clone();
        for (int round = 0; round < 300; round++) {
            int[] members = IntStream.range(0, 5)
                    .filter(member -> member < 3 || random.nextInt(3) == 0)
                    .toArray();
            if (random.nextInt(4) == 0) {
                restartLeader();
            }
            runGroup(
                    random.nextLong(STEP_MILLIS, 2 * (random.nextBoolean() ? DAY_MILLIS : ABSENCE_TIMEOUT_MILLIS)),
                    members);
            for (int member : members) {
                lastIndexes[member] = getLastLogIndex();
                expectedIndexes[member] = lastPresentIndexes[member];
            }
            // The first three members are never absent.
            for (int member = 3; member < lastIndexes.length; member++) {
                assertRecoveredIndex(member, entries.subList(0, (int) lastIndexes[member]), expectedIndexes[member]);
            }
        }
    }

    @ParameterizedTest(name = "absenceMillis={0}")
    @ValueSource(longs = {180 * LONG_STEP_MILLIS, 2 * DAY_MILLIS})
    void keepsTheFilesOfAManagerThatStopsAgainWhileItCatchesUp(long absenceMillis) {
        long expectedIndex = getLastLogIndex() + ENTRY_COUNT_BEFORE_ABSENCE;
        runGroup(absenceMillis, 0, 1, 2, 3);
        while (acknowledgedIndexes[4] + 100 < getLastLogIndex()) {
            acknowledgedIndexes[4] += 100;
            runGroup(STEP_MILLIS, 0, 1, 2, 3);

            assertRecoveredIndex(4, entries.subList(0, (int) acknowledgedIndexes[4]), expectedIndex);
        }
    }

    @ParameterizedTest(name = "committedEntryCount={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void keepsTheFilesOfAManagerThatStopsAgainBeforeItsReturnIsLogged(int committedEntryCount) {
        long indexBeforeAbsence = getLastLogIndex() + ENTRY_COUNT_BEFORE_ABSENCE;
        runGroup(2 * ABSENCE_TIMEOUT_MILLIS, 0, 1, 2, 3);
        runGroup(committedEntryCount * STEP_MILLIS, 0, 1, 2, 3, 4);
        long lastIndex = getLastLogIndex();
        List<RaftEntry> storedEntries = new ArrayList<>(entries);
        // Only this manager gets the leader's last entry, which replaces no file.
        storedEntries.add(pollEntry());
        restartLeader();
        runGroup(2 * DAY_MILLIS, 0, 1, 2, 3);

        boolean hasStoredReturn = committedEntryCount + 1 >= RETURN_ENTRY_COUNT;
        assertThat(findRecoveredIndex(4, storedEntries))
                .isEqualTo(hasStoredReturn ? lastIndex + 1 : indexBeforeAbsence);
        assertThat(pinnedLogIndexes).contains(hasStoredReturn ? lastIndex : indexBeforeAbsence);
    }

    @Test
    void recoversTheWholeLogOfAManagerThatHasReturned() {
        runGroup(DAY_MILLIS, 0, 1, 2, 3);
        runGroup(3 * STEP_MILLIS, 0, 1, 2, 3, 4);

        assertThat(findRecoveredIndex(4, entries)).isEqualTo(getLastLogIndex());
    }

    @Test
    void startsTheAbsenceTimeoutWithTheLeadersTerm() {
        leader.onLeadershipLost();
        Arrays.fill(acknowledgedIndexes, 0);
        runGroup(2 * ABSENCE_TIMEOUT_MILLIS);
        leader.onLeadershipGained(2, nowMillis);
        runGroup(ABSENCE_TIMEOUT_MILLIS, 0, 1, 2);

        assertThat(leader.getState().getAbsentManagers()).isEmpty();
    }

    /** Asserts that a recovery from {@code storedEntries} ends at {@code expectedIndex}, and finds that state's file. */
    private void assertRecoveredIndex(int member, List<RaftEntry> storedEntries, long expectedIndex) {
        assertThat(findRecoveredIndex(member, storedEntries)).isEqualTo(expectedIndex);
        if (expectedIndex != getLastLogIndex()) {
            assertThat(pinnedLogIndexes)
                    .as("member %s at index %s", member, getLastLogIndex())
                    .contains(expectedIndex);
        }
    }

    private static long findRecoveredIndex(int member, List<RaftEntry> storedEntries) {
        return RecoverableLog.findPrefix(new StoredState(HardState.INITIAL, Snapshot.NONE, storedEntries), member)
                .getLastPosition()
                .index();
    }

    private RaftEntry pollEntry() {
        return new RaftEntry(
                1,
                StateEncoding.encodeEntry(Objects.requireNonNullElse(
                        leader.pollEntry(nowMillis, nowMillis), new LogEntry(nowMillis, nowMillis, List.of()))));
    }

    private void runGroup(long durationMillis, int... liveMembers) {
        long startMillis = nowMillis;
        while (nowMillis + STEP_MILLIS <= startMillis + durationMillis) {
            nowMillis += nowMillis - startMillis < 2 * ABSENCE_TIMEOUT_MILLIS ? STEP_MILLIS : LONG_STEP_MILLIS;
            entries.add(pollEntry());
            leader.applyEntry(StateEncoding.decodeEntry(entries.getLast().payload()), nowMillis);
            pinnedLogIndexes.add(getLastLogIndex());
            stateIndexesByLogIndex.add(leader.getState().getStateIndex());
            for (int member : liveMembers) {
                acknowledgedIndexes[member] = getLastLogIndex();
            }
            for (int member = 0; member < lastPresentIndexes.length; member++) {
                if (!leader.getState().getAbsentManagers().containsKey(member)) {
                    lastPresentIndexes[member] = getLastLogIndex();
                }
            }
            RecoveryPins pins = horizon.updatePins(
                    new ReplicationProgress(
                            getLastLogIndex(),
                            Maps.toMap(
                                    ContiguousSet.closedOpen(0, memberCount), member -> acknowledgedIndexes[member])),
                    nowMillis);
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
