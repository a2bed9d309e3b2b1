package gangway.manager;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DiskFiles;
import gangway.control.catalog.Catalog;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Forms a new manager group from the data directory of one stopped manager. */
public final class ForcedRecovery {

    private static final String MISSING_FILES_WARNING = """

            Warning: this manager lost data and has not caught up since, so workers may have deleted files that its log lists.
            Those tables would need a backup.""";

    private static final String KEPT_ENTRY_ADVICE = """
            The recovery includes this entry, because a client may have had its confirmation. If you know that it was aborted, add
            --omit-last-entry. If one of these tables later gives SQLSTATE 58030 while all workers run, stop all nodes, replace this
            directory by %s, which the recovery creates, and recover again with --omit-last-entry.""";

    private static final String OMITTED_ENTRY_ADVICE = """
            Warning: the recovery omits this entry, although a client may have had its confirmation. If one of these tables later
            gives SQLSTATE 58030 while all workers run, stop all nodes, replace this directory by
            %s, which the recovery creates, and recover again without --omit-last-entry.""";

    /**
     * Holds the files from before the latest recovery that could be repeated with the other choice about the last entry. They
     * include any earlier copy, which may be the only log that lists a table's files.
     */
    private static final String COPY_DIRECTORY = "before-recovery";

    /** Is complete while {@link #UNFINISHED_FILE} exists. */
    private static final String NEW_COPY_DIRECTORY = "before-recovery.new";

    /** Exists while the snapshot may be the recovery's, and the log still of the previous generation. */
    private static final String UNFINISHED_FILE = "recovery.unfinished";

    private final Path directory;
    private final RaftFiles.Contents contents;

    /** The part of the log whose files the workers have kept, or null if the directory has none. */
    private final @Nullable StoredState recoverableLog;

    /** The contents of {@code log.recovery}, if they are {@link #recoverableLog}. */
    private final @Nullable StoredState savedLog;

    private final StoredState selectedLog;
    private final ClusterStateMachine stateMachine;
    private final boolean omitsLastEntry;

    /** The changes of tables in the last entry, if the old group may never have committed it. */
    private final List<String> uncertainChanges;

    /**
     * Replays the stored log, including entries that may not have been committed. Changes no existing file.
     *
     * @param usesWholeLog whether to include the entries that list this manager as absent, whose files may have been deleted
     * @param omitsLastEntry whether to leave out the last entry, which must be a change of tables that may be uncommitted
     */
    public ForcedRecovery(Path directory, boolean usesWholeLog, boolean omitsLastEntry) throws IOException {
        this.directory = directory;
        this.omitsLastEntry = omitsLastEntry;
        RaftFiles files = new RaftFiles(directory, List.of());
        contents = files.readContents();
        if (contents.state().getLastPosition().index() == 0) {
            throw new StartupException("--data-directory " + directory + " has no usable manager log");
        }
        Integer self = contents.self();
        StoredState prefix = self == null
                ? contents.state()
                : RecoverableLog.findPrefix(
                        contents.state(),
                        contents.findMembership().findId(contents.members().get(self)));
        savedLog = prefix == null ? files.readRecoveryLog() : null;
        recoverableLog = prefix == null ? savedLog : prefix;
        selectedLog = usesWholeLog || recoverableLog == null ? contents.state() : recoverableLog;
        StoredState shorterLog = removeUncertainEntry(selectedLog);
        if (shorterLog == null) {
            stateMachine = replayLog(selectedLog);
            uncertainChanges = List.of();
        } else if (omitsLastEntry) {
            Catalog laterCatalog = replayLog(selectedLog).getCatalog();
            stateMachine = replayLog(shorterLog);
            uncertainChanges = TableChanges.describeChanges(stateMachine.getCatalog(), laterCatalog);
        } else {
            Catalog earlierCatalog = replayLog(shorterLog).getCatalog();
            stateMachine = replayLog(selectedLog);
            uncertainChanges = TableChanges.describeChanges(earlierCatalog, stateMachine.getCatalog());
        }
        if (omitsLastEntry && uncertainChanges.isEmpty()) {
            throw new StartupException(
                    "--omit-last-entry does not apply to %s, because the last entry of its log is committed or changes no table; to repeat an earlier recovery, first replace the directory by its subdirectory %s"
                            .formatted(directory, COPY_DIRECTORY));
        }
    }

    /**
     * Returns {@code log} without its last payload, or null if that is known to be committed. All earlier ones are, because
     * a leader proposes a payload only when its whole log is committed. Empty entries may follow without that condition.
     */
    private @Nullable StoredState removeUncertainEntry(StoredState log) {
        int entryIndex = findLastPayload(log);
        boolean isProperPrefix =
                log.snapshot().position().equals(contents.state().snapshot().position())
                        && entryIndex < findLastPayload(contents.state());
        return entryIndex < 0
                        || isProperPrefix
                        || contents.findMembership().listVoters().size() == 1
                ? null
                : new StoredState(log.hardState(), log.snapshot(), log.entries().subList(0, entryIndex));
    }

    /** Returns an index in {@code log.entries()}, or -1. */
    private static int findLastPayload(StoredState log) {
        int entryIndex = log.entries().size() - 1;
        while (entryIndex >= 0 && log.entries().get(entryIndex).payload().length == 0) {
            entryIndex--;
        }
        return entryIndex;
    }

    private static ClusterStateMachine replayLog(StoredState log) {
        ManagerController controller = new ManagerController("recovery", _ -> {}, Runnable::run);
        controller.ignoreStateHashes();
        LogApplier applier = new LogApplier(controller);
        if (log.snapshot().position().index() > 0) {
            applier.prepareRestore(log.snapshot().state()).run();
        }
        for (RaftEntry entry : log.entries()) {
            if (entry.payload().length > 0) {
                applier.applyEntry(entry.payload(), 0);
            }
        }
        applier.convertReleasedState();
        ClusterVersion.activate(controller.getState().getClusterVersion());
        return controller.getState();
    }

    /** Such a directory would win an election of its old group, and overwrite the others' later commits. */
    static void requireNoUnfinishedRecovery(Path directory) {
        if (Files.exists(directory.resolve(UNFINISHED_FILE))) {
            throw new StartupException(
                    "a forced recovery of %s did not finish; run \"gangway recover\" again or, if a majority of the managers is intact, move the directory away"
                            .formatted(directory));
        }
    }

    /** Returns the paths of the copies that recoveries have left in {@code directory}. */
    static List<String> listCopies(Path directory) {
        return Stream.of(COPY_DIRECTORY, NEW_COPY_DIRECTORY)
                .map(directory.toAbsolutePath()::resolve)
                .filter(Files::exists)
                .map(Path::toString)
                .toList();
    }

    public List<NodeAddress> listStoredManagers() {
        return contents.findMembership().listVoters().stream()
                .map(NodeAddress::parse)
                .toList();
    }

    /** Describes where the log ends, so that the operator can choose the most recent directory. */
    public String describeLog() {
        LogPosition position = selectedLog.getLastPosition();
        LogPosition lastPosition = contents.state().getLastPosition();
        int entryIndex = findLastPayload(selectedLog);
        String lastEntryTime = entryIndex < 0
                ? "unknown"
                : Instant.ofEpochMilli(StateEncoding.readWallTimeMillis(
                                selectedLog.entries().get(entryIndex).payload()))
                        .toString();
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
        if (!uncertainChanges.isEmpty()) {
            description += "\nThe old group may have aborted the last entry, which:\n"
                    + String.join("\n", uncertainChanges).indent(2)
                    + (omitsLastEntry ? OMITTED_ENTRY_ADVICE : KEPT_ENTRY_ADVICE)
                            .formatted(directory.resolve(COPY_DIRECTORY));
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
        Path unfinishedFile = directory.resolve(UNFINISHED_FILE);
        if (Files.notExists(unfinishedFile)) {
            writeNewCopy();
        }
        Files.write(unfinishedFile, new byte[0]);
        DiskFiles.syncPath(directory);
        publishNewCopy();
        try (RaftFiles files = new RaftFiles(directory, ManagerGroup.formatMembers(managers))) {
            files.writeSnapshot(new Snapshot(position, state));
            files.replaceLog(hardState, position, List.of());
            files.deleteRecoveryLog(position);
        }
        Files.delete(unfinishedFile);
        DiskFiles.syncPath(directory);
    }

    /** Writes the contents anew, because the files may have unreadable sectors. */
    private void writeNewCopy() throws IOException {
        Path copyDirectory = directory.resolve(NEW_COPY_DIRECTORY);
        if (Files.exists(copyDirectory)) {
            MoreFiles.deleteRecursively(copyDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        if (uncertainChanges.isEmpty()) {
            return;
        }
        StoredState state = contents.state();
        try (RaftFiles files =
                new RaftFiles(DiskFiles.createDirectories(copyDirectory), contents.members(), contents.self())) {
            files.writeSnapshot(state.snapshot());
            files.replaceLog(state.hardState(), state.snapshot().position(), state.entries());
            if (savedLog != null) {
                files.writeRecoveryLog(savedLog);
            }
        }
    }

    private void publishNewCopy() throws IOException {
        Path newCopy = directory.resolve(NEW_COPY_DIRECTORY);
        Path copy = directory.resolve(COPY_DIRECTORY);
        if (Files.notExists(newCopy)) {
            return;
        }
        if (Files.exists(copy)) {
            Files.move(copy, newCopy.resolve(COPY_DIRECTORY));
            DiskFiles.syncPath(newCopy);
        }
        Files.move(newCopy, copy);
        DiskFiles.syncPath(directory);
    }
}
