package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import gangway.manager.raft.PeerMessage.StopNotice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a member has seen of the processes at other addresses since its own start. */
final class PeerDirectory {
    /** A running voter or learner answers the leader several times in this period, and a starting one probes as often. */
    private static final long SILENCE_MILLIS = 2_000;

    private static final class Peer {
        long incarnation;
        long epoch;
        long heardAtMillis;

        /** The epoch that the peer has for this member. */
        long ownEpoch;

        @Nullable
        StopNotice stopNotice;
    }

    private final long firstEpoch;
    private final Map<String, Peer> peersByAddress = new TreeMap<>();

    /** {@code firstEpoch} is random, so that no epoch of an earlier start recurs. */
    PeerDirectory(long firstEpoch) {
        this.firstEpoch = firstEpoch;
    }

    void recordPacket(String sender, RaftPacket packet, long nowMillis) {
        Peer peer = peersByAddress.computeIfAbsent(sender, _ -> new Peer());
        if (peer.incarnation != packet.incarnation()) {
            peer.incarnation = packet.incarnation();
            peer.epoch++;
        }
        peer.heardAtMillis = nowMillis;
        peer.ownEpoch = packet.receiverEpoch();
    }

    /** Returns a number that rises by one whenever a packet from {@code address} has another incarnation than the previous one. */
    long getEpoch(String address) {
        Peer peer = peersByAddress.get(address);
        return firstEpoch + (peer == null ? 0 : peer.epoch);
    }

    /** Returns the epoch that {@code address}, which has been heard, last reported for this member. */
    long getOwnEpoch(String address) {
        return requireNonNull(peersByAddress.get(address)).ownEpoch;
    }

    /** Keeps {@code notice} unless a later incarnation of its sender may have been heard before it. */
    void addStopNotice(String sender, StopNotice notice) {
        if (notice.epoch() == getEpoch(sender)) {
            requireNonNull(peersByAddress.get(sender)).stopNotice = notice;
        }
    }

    /** Returns the notice only to the incarnation that directly follows its sender, since that one may promise more. */
    @Nullable
    StopNotice findStopNotice(String address) {
        Peer peer = peersByAddress.get(address);
        StopNotice notice = peer == null ? null : peer.stopNotice;
        return notice != null && notice.epoch() + 1 == getEpoch(address) ? notice : null;
    }

    /** Returns the addresses that have been heard recently, the latest first. */
    List<String> listResponsive(long nowMillis) {
        return peersByAddress.entrySet().stream()
                .filter(entry -> nowMillis - entry.getValue().heardAtMillis < SILENCE_MILLIS)
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().heardAtMillis))
                .map(Map.Entry::getKey)
                .toList();
    }
}
