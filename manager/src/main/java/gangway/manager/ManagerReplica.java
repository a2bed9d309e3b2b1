package gangway.manager;

import com.google.common.collect.ImmutableSet;
import gangway.manager.raft.HardState;
import gangway.manager.raft.Membership;
import gangway.manager.raft.RaftReplica;
import gangway.manager.raft.ReplicaConfig;
import gangway.manager.raft.StoredState;
import gangway.manager.store.RaftFiles;
import gangway.node.options.StartupException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** All state that a manager derives from its data directory. After a storage failure it is discarded as a whole. */
record ManagerReplica(
        RaftReplica raft,
        ControllerHost controller,
        RaftFiles files,
        ExecutorService snapshotExecutor,
        LogWriter logWriter)
        implements Closeable {
    static final int SNAPSHOT_INTERVAL = 1 << 15;
    private static final int MAX_MESSAGE_BYTES = 256 << 10;
    private static final long COMPACTION_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);
    private static final long MAX_LOG_GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 32;

    static ManagerReplica open(Path directory, ManagerGroup group, ControllerHost controller, long nowMillis)
            throws IOException {
        ForcedRecovery.requireNoUnfinishedRecovery(directory);
        RaftFiles files = new RaftFiles(directory, List.of());
        RaftFiles.Contents contents = files.readContents();
        StoredState state = contents.state();
        List<String> founders =
                state.getLastPosition().index() == 0 || contents.members().isEmpty()
                        ? group.seeds()
                        : contents.members();
        Membership membership = state.findMembership(founders);
        if (membership.findId(group.self()) == HardState.NO_MEMBER
                && !state.hardState().diskStatus().isIncomplete()) {
            throw new StartupException(
                    "this manager's address is %s, but %s belongs to the group %s; add it with an empty directory"
                            .formatted(group.self(), directory, membership.listAddresses()));
        }
        List<String> members = ImmutableSet.<String>builder()
                .addAll(membership.listAddresses())
                .add(group.self())
                .build()
                .asList();
        files.setMembers(members, members.indexOf(group.self()));
        ReplicaConfig config = new ReplicaConfig(
                group.self(),
                founders,
                group.seeds(),
                MAX_MESSAGE_BYTES,
                SNAPSHOT_INTERVAL,
                COMPACTION_BYTES,
                MAX_LOG_GROWTH_BYTES);
        ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("snapshot").daemon().factory());
        RaftReplica raft = new RaftReplica(config, state, files, executor, controller, new Random(), nowMillis);
        return new ManagerReplica(raft, controller, files, executor, new LogWriter());
    }

    /** One entry is in flight at a time, and the next holds all commands that arrive meanwhile. */
    void proposeCommands() {
        while (raft.isReadyToPropose()) {
            byte[] payload = controller.pollPayload();
            if (payload == null) {
                return;
            }
            raft.proposePayload(payload);
        }
    }

    @Override
    public void close() throws IOException {
        logWriter.close();
        snapshotExecutor.close();
        files.close();
    }
}
