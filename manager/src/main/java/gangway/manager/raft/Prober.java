package gangway.manager.raft;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import gangway.manager.raft.PeerMessage.Probe;
import gangway.manager.raft.PeerMessage.ProbeReply;
import java.util.function.IntConsumer;

/** Sends the periodic probes of a member that rejoins or is alone, and answers those of the others. */
final class Prober {
    private static final long PROBE_INTERVAL_MILLIS = 100;

    /** Fencing forces an election, so a restarted member first waits this long for all members to reply. */
    private static final long FENCING_DELAY_MILLIS = 1000;

    /** The disk of an only member may be empty or from before the group grew. The others then contact it within this period. */
    private static final long LONE_START_DELAY_MILLIS = 1000;

    private final RaftLog log;
    private final PeerDirectory peers;
    private final PacketSender packets;
    private final long startMillis;
    private long nextProbeMillis;

    Prober(RaftLog log, PeerDirectory peers, PacketSender packets, long nowMillis) {
        this.log = log;
        this.peers = peers;
        this.packets = packets;
        startMillis = nowMillis;
        nextProbeMillis = nowMillis;
    }

    /** Returns whether probes are due, and if so starts the next interval. */
    boolean tryStartInterval(long nowMillis) {
        if (nowMillis < nextProbeMillis) {
            return false;
        }
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        return true;
    }

    void sendRejoinProbes(Rejoin rejoin, IntConsumer adoptTerm, long nowMillis) {
        ProbeRound round = rejoin.refreshRound();
        if (nowMillis - startMillis >= FENCING_DELAY_MILLIS && rejoin.canFence()) {
            adoptTerm.accept(rejoin.startFencing(log.getHardState().term()));
        }
        if (nowMillis - startMillis >= LONE_START_DELAY_MILLIS) {
            rejoin.endLoneStartDelay();
        }
        packets.broadcastMessage(
                new Probe(log.getHardState().term(), round.getNonce(), /* hasMajority= */ false),
                ImmutableSet.copyOf(Iterables.concat(
                        rejoin.listContacts(), rejoin.getReportedMembers(), peers.listResponsive(nowMillis))));
    }

    /** Asks whoever contacts an active only member whether the group has grown. */
    void sendLoneProbes(long nowMillis) {
        packets.broadcastMessage(
                new Probe(/* term= */ 0, /* nonce= */ 0, /* hasMajority= */ false), peers.listResponsive(nowMillis));
    }

    void addRejoinReply(Rejoin rejoin, String sender, long senderIncarnation, ProbeReply reply, long nowMillis) {
        rejoin.addReply(sender, senderIncarnation, reply);
        nextProbeMillis = rejoin.isNewRoundDue() ? nowMillis : nextProbeMillis;
    }

    void answerProbe(String sender, int senderGeneration, Probe probe) {
        HardState state = log.getHardState();
        packets.sendMessage(
                new ProbeReply(
                        state.term(),
                        probe.nonce(),
                        log.getLastPosition(),
                        state.diskStatus(),
                        log.getMembership(),
                        senderGeneration == state.generation() ? peers.findStopNotice(sender) : null),
                sender);
    }
}
