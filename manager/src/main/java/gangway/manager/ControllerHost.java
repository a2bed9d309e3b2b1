package gangway.manager;

import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.ClusterSnapshot;
import gangway.manager.raft.RaftHost;
import gangway.manager.raft.RaftPacket;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.codec.Codec;
import gangway.rpc.node.StartupException;
import gangway.transport.NodeAddress;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Connects a {@link ManagerController} to the network, the clock and the encoded Raft log. */
final class ControllerHost implements RaftHost {
    static final Codec<LogEntry> ENTRY_CODEC = Codec.of(LogEntry.class);
    static final Codec<ClusterSnapshot> SNAPSHOT_CODEC = Codec.of(ClusterSnapshot.class);

    private final ManagerController controller;
    private final RpcEndpoint endpoint;
    private final PeerNetwork peers;
    private final LongSupplier clock;

    ControllerHost(String name, RpcEndpoint endpoint, PeerNetwork peers, LongSupplier clock) {
        controller = new ManagerController(name, LoggerFactory.getLogger(ManagerController.class)::warn);
        this.endpoint = endpoint;
        this.peers = peers;
        this.clock = clock;
    }

    void onMessage(NodeAddress sender, ManagerMessage message) {
        sendMessages(controller.onMessage(sender.toString(), message, clock.getAsLong()));
    }

    void onConnectionLost(NodeAddress peer) {
        controller.onConnectionLost(peer.toString());
    }

    void onTick() {
        controller.onTick(clock.getAsLong());
    }

    /** Returns an entry with the commands that have arrived since the last call, or null if there is nothing to log. */
    byte @Nullable [] pollPayload() {
        LogEntry entry = controller.pollEntry(clock.getAsLong(), System.currentTimeMillis());
        return entry == null ? null : ENTRY_CODEC.encode(entry);
    }

    @Override
    public Supplier<byte[]> captureState() {
        ClusterSnapshot snapshot = controller.createSnapshot();
        return () -> SNAPSHOT_CODEC.encode(snapshot);
    }

    @Override
    public void restoreState(byte[] state) {
        controller.restoreSnapshot(SNAPSHOT_CODEC.decode(state));
    }

    @Override
    public void applyPayload(byte[] payload) {
        sendMessages(controller.applyEntry(ENTRY_CODEC.decode(payload), clock.getAsLong()));
    }

    @Override
    public void sendPacket(int member, RaftPacket packet) {
        peers.sendPacket(member, packet);
    }

    @Override
    public void onLeadershipGained(long term) {
        sendMessages(controller.onLeadershipGained(term, clock.getAsLong()));
    }

    @Override
    public void onLeadershipLost() {
        controller.onLeadershipLost();
    }

    @Override
    public void onGroupReplaced() {
        throw new StartupException("\"gangway recover\" has formed a new manager group without this manager's log;"
                + " move its data directory away and start it again");
    }

    private void sendMessages(List<OutboundMessage> messages) {
        for (OutboundMessage outbound : messages) {
            endpoint.send(NodeAddress.parse(outbound.address()), outbound.message());
        }
    }
}
