package gangway.manager;

import gangway.control.manager.ManagerController;
import gangway.control.state.ClusterStateMachine;
import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.manager.store.RaftFiles;
import gangway.node.options.StartupException;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Forms a new manager group from the data directory of one stopped manager. */
public final class ForcedRecovery {
    private final Path directory;
    private final RaftFiles.Contents contents;
    private final ClusterStateMachine stateMachine;
    private String lastEntryTime = "unknown";

    /** Replays the stored log, including entries that may not have been committed. Changes no existing file. */
    public ForcedRecovery(Path directory) throws IOException {
        this.directory = directory;
        contents = new RaftFiles(directory, List.of()).readContents();
        StoredState state = contents.state();
        if (state.getLastPosition().index() == 0) {
            throw new StartupException("--data-directory " + directory + " has no usable manager log");
        }
        ManagerController controller = new ManagerController("recovery", _ -> {}, Runnable::run);
        LogApplier applier = new LogApplier(controller);
        if (state.snapshot().position().index() > 0) {
            applier.prepareRestore(state.snapshot().state()).run();
        }
        for (RaftEntry entry : state.entries()) {
            if (entry.payload().length > 0) {
                applier.applyEntry(entry.payload(), 0);
                lastEntryTime = Instant.ofEpochMilli(StateEncoding.readWallTimeMillis(entry.payload()))
                        .toString();
            }
        }
        applier.convertReleasedState();
        stateMachine = controller.getState();
    }

    public List<NodeAddress> listStoredManagers() {
        return contents.members().stream().map(NodeAddress::parse).toList();
    }

    /** Describes where the log ends, so that the operator can choose the most recent directory. */
    public String describeLog() {
        LogPosition position = contents.state().getLastPosition();
        return "The log ends at term %s, index %s (time: %s)."
                .formatted(position.term(), position.index(), lastEntryTime);
    }

    /** Declares this log complete, and the only source for a group of {@code managers}. */
    public void formGroup(List<NodeAddress> managers) throws IOException {
        // Equal logs that are recovered in one second share a generation, so their states must be equal too.
        Instant recoveryTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        HardState hardState = contents.state().hardState().startNextGeneration(recoveryTime);
        long intervalCount = contents.state().getLastPosition().index() / ManagerReplica.SNAPSHOT_INTERVAL + 1;
        LogPosition position = new LogPosition(hardState.term(), intervalCount * ManagerReplica.SNAPSHOT_INTERVAL);
        byte[] state = StateEncoding.encodeSnapshot(stateMachine.createRecoverySnapshot(recoveryTime.toEpochMilli()));
        try (RaftFiles files = new RaftFiles(directory, ManagerGroup.formatMembers(managers))) {
            files.writeSnapshot(new Snapshot(position, state));
            files.replaceLog(hardState, position, List.of());
        }
    }
}
