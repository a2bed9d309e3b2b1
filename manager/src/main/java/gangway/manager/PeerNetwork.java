package gangway.manager;

import gangway.manager.raft.RaftPacket;
import gangway.rpc.BulkMessage;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries Raft messages between managers that agree on the group's addresses, and so on its quorum. */
final class PeerNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

    private record Envelope(int groupHash, RaftPacket packet) implements BulkMessage {}

    private final RpcEndpoint endpoint;
    private final ManagerGroup group;
    private final int groupHash;
    private final Set<NodeAddress> reportedSenders = ConcurrentHashMap.newKeySet();

    PeerNetwork(RpcEndpoint endpoint, ManagerGroup group) {
        this.endpoint = endpoint;
        this.group = group;
        groupHash = ManagerGroup.formatMembers(group.addresses()).hashCode();
    }

    void sendPacket(int member, RaftPacket packet) {
        endpoint.send(group.addresses().get(member), new Envelope(groupHash, packet));
    }

    void onPacket(ObjIntConsumer<RaftPacket> handler) {
        endpoint.onMessage(Envelope.class, (sender, envelope) -> {
            if (envelope.groupHash() == groupHash) {
                handler.accept(envelope.packet(), group.addresses().indexOf(sender));
            } else if (reportedSenders.add(sender)) {
                LOG.error("Ignoring manager {}, because its --managers is not {}", sender, group.addresses());
            }
        });
    }

    void onConnectionLost(IntConsumer listener) {
        endpoint.onConnectionLost(peer -> {
            if (group.addresses().contains(peer)) {
                listener.accept(group.addresses().indexOf(peer));
            }
        });
    }
}
