package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryLogTest {
    /** After the short downtime the member takes its own snapshot, and after the long one it receives the leader's. */
    @ParameterizedTest(name = "downtimeMillis={0}")
    @ValueSource(longs = {100, 30_000})
    void keepsTheRecoverableLogUntilASnapshotIsRecoverable(long downtimeMillis) {
        SimulatedGroup group = new SimulatedGroup(3, 1);
        group.runFor(10_000);
        Member member = group.listMembers(Status.FOLLOWING).getFirst();
        member.crash();
        LogPosition expectedPosition = member.disk.getDurableState().getLastPosition();
        member.lastRecoverableIndex = expectedPosition.index();
        group.runFor(downtimeMillis);

        member.restart();
        group.runFor(30_000);
        assertThat(member.disk.getDurableState().snapshot().position()).isGreaterThan(expectedPosition);
        assertThat(member.disk.recoveryLog).isNotNull().returns(expectedPosition, StoredState::getLastPosition);

        member.lastRecoverableIndex = Long.MAX_VALUE;
        group.runFor(30_000);
        assertThat(member.disk.recoveryLog).isNull();
    }
}
