package gangway.manager;

import gangway.manager.raft.PeerMessage;
import gangway.manager.raft.RaftPacket;
import gangway.manager.raft.RaftReplica;
import gangway.rpc.BulkMessage;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries Raft messages between managers. */
final class PeerNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

    private record Envelope(RaftPacket packet) implements BulkMessage {}

    private final RpcEndpoint endpoint;
    private final ManagerGroup group;
    private final Map<String, NodeAddress> parsedAddresses = new ConcurrentHashMap<>();
    private final Set<String> reportedSenders = ConcurrentHashMap.newKeySet();

    PeerNetwork(RpcEndpoint endpoint, ManagerGroup group) {
        this.endpoint = endpoint;
        this.group = group;
    }

    void sendPacket(String address, RaftPacket packet) {
        endpoint.send(parsedAddresses.computeIfAbsent(address, NodeAddress::parse), new Envelope(packet));
    }

    void onPacket(BiConsumer<RaftPacket, String> handler) {
        endpoint.onMessage(Envelope.class, (sender, envelope) -> handler.accept(envelope.packet(), sender.toString()));
    }

    /** Logs once per sender if {@code raft}, which has just got {@code packet}, has ignored it because of {@code --managers}. */
    void explainIgnoredPacket(RaftReplica raft, RaftPacket packet, String sender) {
        if (packet.generation() > raft.getGeneration() && !group.seeds().contains(sender)) {
            if (reportedSenders.add(sender)) {
                LOG.warn(
                        "Ignoring manager {}, whose group is from a forced recovery; to join it, add it to --managers {}",
                        sender,
                        group.seeds());
            }
        } else if (packet.message() instanceof PeerMessage.ProbeReply reply
                && reply.lastPosition().index() == 0
                && raft.getStatus() == RaftReplica.Status.AWAITING_MEMBERS
                && raft.getGeneration() == 0
                && !reply.membership().listAddresses().equals(group.seeds())
                && reportedSenders.add(sender)) {
            LOG.warn(
                    "Manager {} has no log, and cannot found a group with this one, because its --managers is not {}",
                    sender,
                    group.seeds());
        }
    }
}
