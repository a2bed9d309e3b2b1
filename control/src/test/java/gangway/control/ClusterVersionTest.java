package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.manager.ManagerController;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.CoordinatorRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The races of a finalization, which real processes rarely reach. */
final class ClusterVersionTest {
    private static final ClusterVersion.Range OLD = ClusterVersion.Range.FIRST_ONLY;
    private static final ClusterVersion.Range NEW = new ClusterVersion.Range(1, 2);

    private final ClusterStateMachine state = new ClusterStateMachine();
    private final Map<Long, Long> commandCountsByBootId = new HashMap<>();

    @BeforeEach
    void registerNodes() {
        applyRecords(registerCoordinator(1, NEW), registerWorker(1, NEW));
    }

    @Test
    void finalizationFailsAfterTheRegistrationOfAnOldWorkerEvenIfThatIsDead() {
        applyRecords(registerWorker(2, OLD));
        Worker worker = state.findWorker("worker");
        applyRecords(new LogRecord.ChangeCatalog(
                List.of(new CatalogChange.SetWorkerAlive(worker.index(), worker.registrationIndex(), false))));

        applyRecords(createBatch(1, new Command.FinalizeUpgrade(2)));

        assertThat(state.getClusterVersion()).isOne();
    }

    @Test
    void registrationsThatFollowTheFinalizationAreIgnored() {
        applyRecords(
                createBatch(1, new Command.FinalizeUpgrade(2)), registerWorker(2, OLD), registerCoordinator(2, OLD));

        assertThat(new ClusterStateMachine(state.createSnapshot()).getClusterVersion())
                .isEqualTo(2);
        assertThat(state.findWorker("worker").isBoot(1)).isTrue();
        assertThat(state.getCoordinators().findByBootId(2)).isNull();
    }

    @Test
    void oldCoordinatorBlocksTheFinalizationOnlyWithALeaseAndCannotResumeIt() {
        applyRecords(registerCoordinator(2, OLD), createBatch(1, new Command.FinalizeUpgrade(2)));
        assertThat(state.getClusterVersion()).isOne();
        CoordinatorRecord old = state.getCoordinators().findByBootId(2);

        applyRecords(
                new LogRecord.ExpireLease(old.getCoordinatorId(), old.getLeaseIndex()),
                createBatch(1, new Command.FinalizeUpgrade(2)),
                createBatch(2, new Command.ResumeLease()));

        assertThat(state.getClusterVersion()).isEqualTo(2);
        assertThat(old.hasLease()).isFalse();
    }

    /** Two different commits stand for one that two releases judge differently. */
    @Test
    void followerStopsAtTheEntryAfterACommitThatOnlyItRefused() {
        ManagerController leader = new ManagerController("leader", _ -> {}, Runnable::run);
        ManagerController follower = new ManagerController("follower", _ -> {}, Runnable::run);
        List.of(leader, follower).forEach(manager -> manager.restoreSnapshot(state.createSnapshot()));
        leader.onLeadershipGained(1, 0);
        leader.applyEntry(createCommitEntry(new CatalogChange.CreateTeam("finance", TeamOptions.NONE, false)), 0);
        follower.applyEntry(createCommitEntry(new CatalogChange.DropTeam("missing")), 0);
        leader.onMessage("address-1", createBatch(1, new Command.Barrier(2)), 0);
        LogEntry next = leader.pollEntry(0, 1);

        assertThatThrownBy(() -> follower.applyEntry(next, 0)).hasMessageContaining("has diverged");
    }

    private LogEntry createCommitEntry(CatalogChange change) {
        Command commit = new Command.CommitTransaction(1, List.of(change), List.of(), null);
        commandCountsByBootId.clear();
        return new LogEntry(
                0,
                1,
                List.of(createBatch(1, commit)),
                LogEntry.CURRENT_POLICY_VERSION,
                List.of(),
                LogEntry.CURRENT_RULE_VERSION,
                /* epochId= */ 0,
                ClusterVersion.FIRST,
                /* previousStateHash= */ 0);
    }

    private void applyRecords(LogRecord... records) {
        state.applyEntry(new LogEntry(0, 1, List.of(records)));
    }

    private CommandBatch createBatch(long bootId, Command command) {
        return new CommandBatch(
                state.getCoordinators().findByBootId(bootId).getCoordinatorId(),
                bootId,
                commandCountsByBootId.merge(bootId, 1L, Long::sum),
                List.of(command),
                0);
    }

    private static LogRecord registerCoordinator(long bootId, ClusterVersion.Range versions) {
        return new LogRecord.RegisterCoordinator(
                new CoordinatorIdentity("coordinator-" + bootId, bootId, "address-" + bootId, null, versions));
    }

    private static LogRecord registerWorker(long bootId, ClusterVersion.Range versions) {
        return new LogRecord.RegisterWorker(
                new WorkerIdentity("worker", bootId, "worker", "host", 16, 1, null, null, null, versions));
    }
}
