package gangway.manager;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.control.protocol.ManagerMessage;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftConfig;
import gangway.manager.raft.RaftReplica;
import gangway.manager.raft.Snapshot;
import gangway.manager.store.GroupCommitStorage;
import gangway.manager.store.RaftFiles;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.node.NodeConfig;
import gangway.rpc.node.StartupException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** A running manager. */
public final class ManagerNode implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_MESSAGE_BYTES = 1 << 20;
    private static final int ENTRIES_PER_SNAPSHOT = 20_000;

    private final long startNanos = System.nanoTime();
    private final Thread timerThread =
            Thread.ofPlatform().name("timer").daemon().unstarted(this::runTimer);
    private final RpcEndpoint endpoint;
    private final ControllerHost host;
    private final GroupCommitStorage storage;
    private final RaftReplica replica;
    private long snapshotIndex;
    private volatile boolean isClosed;

    private ManagerNode(NodeConfig config) throws IOException {
        ManagerGroup group = ManagerGroup.fromConfig(config);
        List<String> members = ManagerGroup.formatMembers(group.addresses());
        RaftFiles files = new RaftFiles(config.dataDirectory(), members);
        RaftFiles.Contents contents = files.readContents();
        if (!contents.members().isEmpty() && !contents.members().equals(members)) {
            throw new StartupException("--managers is %s, but the data directory belongs to the group %s"
                    .formatted(members, contents.members()));
        }
        files.replaceState(contents.state());
        endpoint = RpcEndpoint.bind(config);
        PeerNetwork peers = new PeerNetwork(endpoint, group);
        host = new ControllerHost(config.name(), endpoint, peers, this::getTimeMillis);
        storage = new GroupCommitStorage(files, this::runLocked, ManagerNode::reportFatalError);
        RaftConfig raftConfig = new RaftConfig(members.size(), group.self(), MAX_MESSAGE_BYTES);
        replica = new RaftReplica(raftConfig, contents.state(), storage, host, new Random(), getTimeMillis());
        snapshotIndex = replica.getAppliedPosition().index();

        peers.onMessage((message, sender) -> runLocked(() -> replica.onMessage(sender, message, getTimeMillis())));
        peers.onConnectionLost(member -> runLocked(() -> replica.onConnectionLost(member, getTimeMillis())));
        endpoint.onMessage(ManagerMessage.class, (sender, message) -> runLocked(() -> host.onMessage(sender, message)));
        endpoint.onConnectionLost(peer -> runLocked(() -> host.onConnectionLost(peer)));
    }

    public static ManagerNode start(NodeConfig config) throws IOException {
        ManagerNode node = new ManagerNode(config);
        node.endpoint.start();
        node.timerThread.start();
        return node;
    }

    /** Runs one event. One entry is in flight at a time, and the next holds all commands that arrive meanwhile. */
    private synchronized void runLocked(Runnable event) {
        try {
            event.run();
            byte[] payload = replica.isReadyToPropose() ? host.pollPayload() : null;
            if (payload != null) {
                replica.proposePayload(payload, getTimeMillis());
            }
        } catch (RuntimeException exception) {
            reportFatalError(exception);
        }
    }

    private void runTimer() {
        while (!isClosed) {
            runLocked(() -> {
                replica.onTick(getTimeMillis());
                host.onTick();
                startSnapshotIfDue();
            });
            Uninterruptibles.sleepUninterruptibly(TICK_INTERVAL);
        }
    }

    private void startSnapshotIfDue() {
        LogPosition position = replica.getAppliedPosition();
        if (position.index() - snapshotIndex >= ENTRIES_PER_SNAPSHOT) {
            snapshotIndex = position.index();
            Supplier<byte[]> state = host.captureState();
            Thread.ofPlatform().name("snapshot").daemon().start(() -> {
                Snapshot snapshot = new Snapshot(position, state.get());
                runLocked(() -> replica.compactLog(snapshot));
            });
        }
    }

    /** Ends the process, because the state in memory may no longer match the log. */
    private static void reportFatalError(Exception exception) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
    }

    private long getTimeMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(timerThread);
        endpoint.close();
        storage.close();
    }
}
