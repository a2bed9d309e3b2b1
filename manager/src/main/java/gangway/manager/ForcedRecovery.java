package gangway.manager;

import gangway.columnar.DiskFiles;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Forms a new manager group from the data directory of one stopped manager. */
public final class ForcedRecovery {

    private static final String MISSING_FILES_WARNING = """

            Warning: this manager lost data and has not caught up since, so workers may have deleted files that its log lists.
            Those tables would need a backup.""";

    /** Exists while the snapshot may be the recovery's, and the log still of the previous generation. */
    private static final String UNFINISHED_FILE = "recovery.unfinished";

    private final Path directory;
    private final RaftFiles.Contents contents;

    /** The part of the log whose files the workers have kept, or null if the directory has none. */
    private final @Nullable StoredState recoverableLog;

    private final StoredState selectedLog;
    private final ClusterStateMachine stateMachine;
    private String lastEntryTime = "unknown";

    /**
     * Replays the stored log, including entries that may not have been committed. Changes no existing file.
     *
     * @param usesWholeLog whether to include the entries that list this manager as absent, whose files may have been deleted
     */
    public ForcedRecovery(Path directory, boolean usesWholeLog) throws IOException {
        this.directory = directory;
        RaftFiles files = new RaftFiles(directory, List.of());
        contents = files.readContents();
        if (contents.state().getLastPosition().index() == 0) {
            throw new StartupException("--data-directory " + directory + " has no usable manager log");
        }
        Integer self = contents.self();
        StoredState prefix = self == null ? contents.state() : RecoverableLog.findPrefix(contents.state(), self);
        recoverableLog = prefix == null ? files.readRecoveryLog() : prefix;
        selectedLog = usesWholeLog || recoverableLog == null ? contents.state() : recoverableLog;
        ManagerController controller = new ManagerController("recovery", _ -> {}, Runnable::run);
        LogApplier applier = new LogApplier(controller);
        if (selectedLog.snapshot().position().index() > 0) {
            applier.prepareRestore(selectedLog.snapshot().state()).run();
        }
        for (RaftEntry entry : selectedLog.entries()) {
            if (entry.payload().length > 0) {
                applier.applyEntry(entry.payload(), 0);
                lastEntryTime = Instant.ofEpochMilli(StateEncoding.readWallTimeMillis(entry.payload()))
                        .toString();
            }
        }
        applier.convertReleasedState();
        stateMachine = controller.getState();
    }

    /** Such a directory would win an election of its old group, and overwrite the others' later commits. */
    static void requireNoUnfinishedRecovery(Path directory) {
        if (Files.exists(directory.resolve(UNFINISHED_FILE))) {
            throw new StartupException(
                    "a forced recovery of %s did not finish; run \"gangway recover\" again or, if a majority of the managers is intact, move the directory away"
                            .formatted(directory));
        }
    }

    public List<NodeAddress> listStoredManagers() {
        return contents.members().stream().map(NodeAddress::parse).toList();
    }

    /** Describes where the log ends, so that the operator can choose the most recent directory. */
    public String describeLog() {
        LogPosition position = selectedLog.getLastPosition();
        LogPosition lastPosition = contents.state().getLastPosition();
        String description = "The log ends at term %s, index %s (time: %s)."
                .formatted(position.term(), position.index(), lastEntryTime);
        if (Files.exists(directory.resolve(UNFINISHED_FILE))) {
            description +=
                    "\nWarning: an earlier recovery of this directory did not finish, and may have advanced that position.";
        }
        if (!position.equals(lastPosition)) {
            description += """

                    This manager stopped while it caught up after an absence. Its later entries, up to term %s, index %s, are
                    omitted, because workers may have deleted their files. If you have compared a majority of the managers,
                    and none of the others is beyond that position, add --whole-log.""".formatted(lastPosition.term(), lastPosition.index());
        }
        return recoverableLog == null || selectedLog.hardState().diskStatus().isIncomplete()
                ? description + MISSING_FILES_WARNING
                : description;
    }

    /** Declares this log complete, and the only source for a group of {@code managers}. */
    public void formGroup(List<NodeAddress> managers) throws IOException {
        // Equal logs that are recovered in one second share a generation, so their states must be equal too.
        Instant recoveryTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        HardState hardState = contents.state().hardState().startNextGeneration(recoveryTime);
        long intervalCount = contents.state().getLastPosition().index() / ManagerReplica.SNAPSHOT_INTERVAL + 1;
        LogPosition position = new LogPosition(hardState.term(), intervalCount * ManagerReplica.SNAPSHOT_INTERVAL);
        byte[] state = StateEncoding.encodeSnapshot(stateMachine.createRecoverySnapshot(recoveryTime.toEpochMilli()));
        Path unfinishedFile = Files.write(directory.resolve(UNFINISHED_FILE), new byte[0]);
        DiskFiles.syncPath(directory);
        try (RaftFiles files = new RaftFiles(directory, ManagerGroup.formatMembers(managers))) {
            files.writeSnapshot(new Snapshot(position, state));
            files.replaceLog(hardState, position, List.of());
            files.deleteRecoveryLog(position);
        }
        Files.delete(unfinishedFile);
        DiskFiles.syncPath(directory);
    }
}
