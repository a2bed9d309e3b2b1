package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.Append;
import gangway.manager.raft.PeerMessage.SnapshotTransfer;
import java.util.Collection;

/** Wraps the messages of one incarnation of the member {@code self} in packets, and passes them to the host when they may leave. */
record PacketSender(
        String self, long incarnation, RaftLog log, ClusterIdentity identity, PeerDirectory peers, RaftHost host) {
    /** A leader's messages promise nothing about its disk. All others wait for the writes before them. */
    void sendMessage(PeerMessage message, String member) {
        RaftPacket packet = new RaftPacket(
                identity.getClusterId(), log.getHardState().generation(), incarnation, message, peers.getEpoch(member));
        if (message instanceof Append || message instanceof SnapshotTransfer) {
            host.sendPacket(member, packet);
        } else {
            log.runWhenDurable(() -> host.sendPacket(member, packet));
        }
    }

    void broadcastMessage(PeerMessage message, Collection<String> members) {
        for (String member : members) {
            if (!member.equals(self)) {
                sendMessage(message, member);
            }
        }
    }
}
