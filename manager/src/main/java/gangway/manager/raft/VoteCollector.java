package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.Probe;
import gangway.manager.raft.PeerMessage.ProbeReply;
import gangway.manager.raft.PeerMessage.Vote;
import java.util.function.LongSupplier;

/** Holds the granted votes of a member's latest campaign until their {@link VoteConfirmation}. No other path passes one to MicroRaft. */
final class VoteCollector {
    /** For this long after a candidate has a majority of votes, no pre-vote interrupts their confirmation. */
    private static final long CONFIRMATION_MILLIS = 100;

    private final RaftLog log;
    private final PacketSender packets;
    private final LongSupplier nonces;
    private VoteConfirmation votes;
    private long confirmationEndMillis = Long.MIN_VALUE;

    VoteCollector(RaftLog log, PacketSender packets, LongSupplier nonces) {
        this.log = log;
        this.packets = packets;
        this.nonces = nonces;
        votes = createConfirmation(0);
    }

    /** Takes a vote of the current term, and starts the confirmation if it completes a majority. */
    void addVote(String voter, long voterIncarnation, long nowMillis) {
        int term = log.getHardState().term();
        if (votes.getTerm() != term) {
            votes = createConfirmation(term);
        }
        ProbeRound round = votes.addVote(voter, voterIncarnation);
        if (round != null) {
            recordConfirmationStart(nowMillis);
            packets.broadcastMessage(
                    new Probe(term, round.getNonce(), /* hasMajority= */ true),
                    log.getMembership().listVoters());
        }
    }

    void addReply(String member, long memberIncarnation, ProbeReply reply) {
        votes.addReply(member, memberIncarnation, reply);
    }

    /** Records that this or another candidate has a majority. */
    void recordConfirmationStart(long nowMillis) {
        confirmationEndMillis = nowMillis + CONFIRMATION_MILLIS;
    }

    boolean isConfirming(long nowMillis) {
        return nowMillis < confirmationEndMillis;
    }

    void deliverConfirmedVotes(MicroRaftDriver driver) {
        if (votes.getTerm() == log.getHardState().term()) {
            for (String voter : votes.listConfirmedVoters()) {
                driver.handleMessage(voter, new Vote(votes.getTerm(), false, true));
            }
        }
    }

    private VoteConfirmation createConfirmation(int term) {
        return new VoteConfirmation(term, log.getMembership().listVoters().size(), nonces);
    }
}
