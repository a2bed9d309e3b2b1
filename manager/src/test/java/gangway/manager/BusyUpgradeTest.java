package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.manager.ManagerController;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.Outcome;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueryRequest;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Continues the log of a release without cluster versions, on managers whose snapshots are at different indexes. */
final class BusyUpgradeTest {
    private static final int TEAM_COUNT = 6;
    private static final int THREAD_LIMIT = 8;
    private static final int ENTRY_INTERVAL_MILLIS = 20;
    private static final int RELEASED_ENTRY_COUNT = 400;
    private static final List<Integer> SNAPSHOT_INDEXES = List.of(100, 250, 390);

    private final Random random = new Random(1);
    private final List<Manager> managers = new ArrayList<>();
    private long timeMillis = 1;
    private long bootId;
    private long commandCount;

    private record Manager(ManagerController controller, LogApplier applier) {
        ClusterStateMachine getState() {
            return controller.getState();
        }
    }

    /** The released cluster runs today's policy, but its entries name another one, so the managers only replay its decisions. */
    @BeforeEach
    void replayReleasedLog() {
        ClusterStateMachine released = new ClusterStateMachine();
        for (int index = 0; index < RELEASED_ENTRY_COUNT; index++) {
            List<LogRecord> records = index == 0 ? listSetUpRecords() : listLoadRecords(released, index % 10 == 0);
            timeMillis += ENTRY_INTERVAL_MILLIS;
            int policyVersion = LogEntry.CURRENT_POLICY_VERSION;
            applyToManagers(
                    new LogEntry(timeMillis, timeMillis, records, policyVersion - 1, released.getLastAdmissions()));
            released.applyEntry(
                    new LogEntry(timeMillis, timeMillis, records, policyVersion, released.getLastAdmissions()));
            if (SNAPSHOT_INDEXES.contains(index)) {
                ManagerController controller = new ManagerController("manager", _ -> {}, Runnable::run);
                LogApplier applier = new LogApplier(controller);
                applier.prepareRestore(StateEncoding.encodeSnapshot(released.createSnapshot()))
                        .run();
                managers.add(new Manager(controller, applier));
            }
        }
        assertThat(released.isAwaitingReleases()).isTrue();
    }

    @Test
    void firstEntryMakesAllStatesEqual() {
        ManagerController leader = managers.getFirst().controller();
        leader.foundAtNewestVersion();
        leader.onLeadershipGained(1, 0);
        leader.onTick(60_000);

        applyToManagers(leader.pollEntry(0, timeMillis));

        assertThat(leader.getState().getClusterVersion()).isEqualTo(ClusterVersion.SUPPORTED.newest());
        assertEqualStates();
    }

    /** Release 0.6.0 continued such a log at the first cluster version. */
    @Test
    void followersOfASplitGroupAdoptTheLeadersAdmissions() {
        continueAtFirstVersion(300, /* epochId= */ 7);

        assertThat(managers).extracting(manager -> manager.applier().canLead()).containsExactly(true, false, false);
        assertThat(managers)
                .extracting(manager -> manager.getState().getGrantCount())
                .containsOnly(managers.getFirst().getState().getGrantCount());

        continueAtFirstVersion(4_000, /* epochId= */ 7);
        assertThat(managers).allMatch(manager -> manager.applier().canLead());
    }

    @Test
    void finalizationMakesTheStatesOfASplitGroupEqual() {
        continueAtFirstVersion(100, /* epochId= */ 7);
        ClusterStateMachine leader = managers.getFirst().getState();

        appendEntry(List.of(createBatch(leader, List.of(new Command.FinalizeUpgrade(2)))), /* epochId= */ 7);

        assertThat(leader.getClusterVersion()).isEqualTo(2);
        assertThat(managers)
                .extracting(manager -> manager.getState().createSnapshot().scheduler())
                .containsOnly(leader.createSnapshot().scheduler());
        assertThat(managers).allMatch(manager -> manager.applier().canLead());
    }

    private void continueAtFirstVersion(int entryCount, long epochId) {
        appendEntry(List.of(registerCoordinator()), epochId);
        for (int index = 0; index < entryCount; index++) {
            appendEntry(listLoadRecords(managers.getFirst().getState(), /* changesLimit= */ false), epochId);
        }
    }

    private void appendEntry(List<LogRecord> records, long epochId) {
        ClusterStateMachine leader = managers.getFirst().getState();
        timeMillis += ENTRY_INTERVAL_MILLIS;
        applyToManagers(new LogEntry(
                timeMillis,
                timeMillis,
                records,
                LogEntry.CURRENT_POLICY_VERSION,
                leader.getLastAdmissions(),
                LogEntry.CURRENT_RULE_VERSION,
                epochId,
                leader.getClusterVersion(),
                leader.getStateHash()));
    }

    private void applyToManagers(LogEntry entry) {
        byte[] bytes = StateEncoding.encodeEntry(entry);
        managers.forEach(manager -> manager.applier().applyEntry(bytes, 0));
    }

    private void assertEqualStates() {
        ClusterSnapshot expected = managers.getFirst().getState().createSnapshot();
        assertThat(managers)
                .allSatisfy(manager -> assertThat(manager.getState().createSnapshot())
                        .usingRecursiveComparison()
                        .isEqualTo(expected));
    }

    private List<LogRecord> listSetUpRecords() {
        List<LogRecord> records = new ArrayList<>();
        records.add(new LogRecord.RegisterWorker(
                new WorkerIdentity("worker", 1, "worker", "host", 16, 1, null, null, null, ClusterVersion.SUPPORTED)));
        records.add(registerCoordinator());
        for (int team = 0; team < TEAM_COUNT; team++) {
            records.add(new LogRecord.ChangeCatalog(
                    List.of(new CatalogChange.CreateTeam("team" + team, createLimit(THREAD_LIMIT), false))));
        }
        return records;
    }

    /** A later boot at the same address ends the earlier one's lease. */
    private LogRecord registerCoordinator() {
        commandCount = 0;
        return new LogRecord.RegisterCoordinator(new CoordinatorIdentity("coordinator", ++bootId, "address"));
    }

    /** A lowered limit invalidates the demands of queued tickets, but not the vector of a head that a pass has reduced. */
    private List<LogRecord> listLoadRecords(ClusterStateMachine state, boolean changesLimit) {
        List<Command> commands = new ArrayList<>();
        for (var holder : state.getScheduler().getLedger().listGrantHolders()) {
            if (random.nextInt(3) == 0) {
                commands.add(
                        new Command.ReleaseGrant(holder.getGrantIndex(), List.of(), 1, new Outcome.Succeeded(null)));
            }
        }
        var tickets = state.createSnapshot().tickets().liveTickets();
        for (var ticket : tickets) {
            if (ticket.admission().demand() == null) {
                commands.add(new Command.UpdatePlan(ticket.admission().ticketId(), createDemand(3), false));
            }
        }
        for (int ticketCount = tickets.size(); ticketCount < 4 * TEAM_COUNT; ticketCount++) {
            QueryRequest request =
                    QueryRequest.createSessionless(drawTeam(), "ana", "", null, "SELECT 1", /* isDetached= */ true);
            commands.add(new Command.SubmitTicket(
                    random.nextLong(1, Long.MAX_VALUE), request, createDemand(random.nextInt(1, THREAD_LIMIT))));
        }
        LogRecord batch = createBatch(state, commands);
        return changesLimit
                ? List.of(
                        batch,
                        new LogRecord.ChangeCatalog(List.of(new CatalogChange.AlterTeam(
                                drawTeam(), createLimit(random.nextBoolean() ? 3 : THREAD_LIMIT)))))
                : List.of(batch);
    }

    private CommandBatch createBatch(ClusterStateMachine state, List<Command> commands) {
        int coordinatorId = state.getCoordinators().findByBootId(bootId).getCoordinatorId();
        CommandBatch batch = new CommandBatch(coordinatorId, bootId, commandCount + 1, commands, 0);
        commandCount += commands.size();
        return batch;
    }

    private String drawTeam() {
        return "team" + random.nextInt(TEAM_COUNT);
    }

    private static Demand createDemand(int threadCount) {
        return new Demand(ResourceVector.of(threadCount), 1, false, 1);
    }

    private static TeamOptions createLimit(int threadLimit) {
        return new TeamOptions(threadLimit, null, null, null, null, null);
    }
}
