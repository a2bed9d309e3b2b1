package gangway.manager.raft;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A group of replicas on a simulated clock, network and disks. Leaders propose unique values continuously. The group
 * throws if a term has two leaders or two members apply different values at one index.
 */
final class SimulatedGroup {
    static final int MAX_LOG_GROWTH_BYTES = 1 << 20;
    static final int STEP_MILLIS = 10;

    private static final int MAX_MESSAGE_BYTES = 24;

    private static final int SNAPSHOT_INTERVAL = 200;
    private static final int SNAPSHOT_BYTES = 60;

    private record Delivery(long timeMillis, int sender, int receiver, RaftPacket packet) {}

    final class Member implements RaftHost {
        final int index;
        final String address;

        /** The list of {@code --managers}, however outdated it becomes. */
        List<String> seeds;

        final Set<String> receivers = new HashSet<>();
        SimulatedDisk disk = new SimulatedDisk(StoredState.INITIAL);
        RaftReplica replica;
        PeerMessage lastSentMessage;
        boolean isPaused;
        boolean isReplaced;
        boolean isRemoved;
        boolean hasForeignLog;
        int appliedCount;
        int restoreCount;
        DiskWrite runningWrite;
        long writeEndMillis;
        long minWriteMillis;

        /** No forced recovery could start from this member's states after this log index. */
        long lastRecoverableIndex = Long.MAX_VALUE;

        Member(int index) {
            this.index = index;
            address = formatAddress(index);
            seeds = IntStream.range(0, Math.max(founderCount, index + 1))
                    .mapToObj(SimulatedGroup::formatAddress)
                    .toList();
        }

        @Override
        public String toString() {
            return "member %s (%s, term %s, appliedCount %s)"
                    .formatted(
                            index,
                            replica == null ? "crashed" : replica.getStatus(),
                            disk.getDurableState().hardState().term(),
                            appliedCount);
        }

        void crash() {
            replica = null;
        }

        /** A planned stop, which ends as a crash if its last write is slow. */
        void stop() {
            var _ = replica.stop(nowMillis);
            advanceWrites();
            crash();
        }

        void receivePacket(int sender, RaftPacket packet) {
            try {
                replica.onPacket(formatAddress(sender), packet, nowMillis);
            } catch (OutgrownLogException _) {
                restartFrom(new StoredState(
                        disk.getDurableState().hardState().withDiskStatus(DiskStatus.DAMAGED),
                        Snapshot.NONE,
                        List.of()));
            }
            advanceWrites();
        }

        /** A write is as likely to be slow as a message is. A crash loses it. */
        void advanceWrites() {
            if (runningWrite == null) {
                runningWrite = replica.pollWrite(nowMillis);
                writeEndMillis = nowMillis
                        + minWriteMillis
                        + (random.nextDouble() < messageFaultProbability ? random.nextInt(400) : 0);
            }
            if (runningWrite != null && writeEndMillis <= nowMillis) {
                assertDoesNotThrow(runningWrite::performWrite);
                runningWrite = null;
                replica.onWriteFinished();
            }
        }

        void restart() {
            restartFrom(disk.getDurableState());
        }

        void restartFrom(StoredState state) {
            disk = new SimulatedDisk(state);
            appliedCount = 0;
            runningWrite = null;
            isPaused = false;
            isRemoved = false;

            ReplicaConfig config = new ReplicaConfig(
                    address,
                    seeds,
                    seeds,
                    MAX_MESSAGE_BYTES,
                    SNAPSHOT_INTERVAL,
                    random.nextInt(30_000),
                    MAX_LOG_GROWTH_BYTES);
            replica = new RaftReplica(config, state, disk, disk, this, random, nowMillis);
        }

        @Override
        public Supplier<byte[]> captureState() {
            byte[] state = ByteBuffer.allocate(SNAPSHOT_BYTES)
                    .putInt(appliedCount == 0 ? 0 : committedValues.getFirst())
                    .putInt(SNAPSHOT_BYTES - Integer.BYTES, appliedCount)
                    .array();
            return () -> state;
        }

        @Override
        public Runnable prepareRestore(byte[] state) {
            verify(state.length == SNAPSHOT_BYTES, "the snapshot has %s bytes", state.length);
            return () -> {
                appliedCount = ByteBuffer.wrap(state).getInt(SNAPSHOT_BYTES - Integer.BYTES);
                restoreCount++;
            };
        }

        @Override
        public long readClusterIdOfPayload(byte[] payload) {
            return Ints.fromByteArray(payload);
        }

        @Override
        public long readClusterIdOfState(byte[] state) {
            return Ints.fromByteArray(state);
        }

        @Override
        public boolean isSnapshotRequired() {
            return false;
        }

        @Override
        public boolean isStateRecoverable() {
            return lastRecoverableIndex == Long.MAX_VALUE;
        }

        @Override
        public StoredState findRecoverablePrefix(StoredState log) {
            long entryCount = lastRecoverableIndex - log.snapshot().position().index();
            return entryCount < 0
                    ? null
                    : new StoredState(
                            log.hardState(),
                            log.snapshot(),
                            log.entries().stream().limit(entryCount).toList());
        }

        @Override
        public void onForeignLog(long ownClusterId, long groupClusterId) {
            hasForeignLog = true;
        }

        @Override
        public void onRemoved() {
            isRemoved = true;
        }

        @Override
        public void sendPacket(String receiver, RaftPacket packet) {
            receivers.add(receiver);
            int member = Integer.parseInt(receiver.substring(1));
            PeerMessage message = packet.message();
            lastSentMessage = message;
            if (message instanceof PeerMessage.Append) {
                RaftReplica leader = leadersByTerm.computeIfAbsent(message.term(), _ -> replica);
                verify(leader.equals(replica), "term %s has two leaders", message.term());
            }
            if (message instanceof PeerMessage.SnapshotTransfer transfer && transfer.bytes() != null) {
                verify(transfer.bytes().length <= MAX_MESSAGE_BYTES, "a snapshot chunk exceeds MAX_MESSAGE_BYTES");
            }
            if (isLinkCut[index][member] || isLost.test(message) || random.nextDouble() < messageFaultProbability) {
                return;
            }
            do {
                long delayMillis = random.nextLong(random.nextDouble() < messageFaultProbability ? 3000 : STEP_MILLIS);
                deliveries.add(new Delivery(nowMillis + 1 + delayMillis, index, member, packet));
            } while (random.nextDouble() < messageFaultProbability);
        }

        @Override
        public void applyPayload(byte[] payload) {
            int value = Ints.fromByteArray(payload);
            if (appliedCount == committedValues.size()) {
                committedValues.add(value);
            }
            verify(committedValues.get(appliedCount) == value, "committed entry %s was replaced", appliedCount);
            appliedCount++;
        }

        @Override
        public void onLeadershipGained(long term) {}

        @Override
        public void onLeadershipLost() {}

        @Override
        public void onGroupReplaced() {
            isReplaced = true;
        }
    }

    final List<Member> members = new ArrayList<>();
    final Random random;

    /** The probability of each of loss, duplication and a long delay. */
    double messageFaultProbability;

    Predicate<PeerMessage> isLost = _ -> false;
    int payloadBytes = Integer.BYTES;

    /** Whether background tasks, such as the write of a snapshot, make no progress. */
    boolean areBackgroundTasksPaused;

    /** Whether leaders have nothing to propose. */
    boolean isIdle;

    /** Whether every follower has a higher priority than its leader. */
    boolean prefersFollowers;

    /** Whether the workers and coordinators, which reach every member, know the latest committed membership. */
    boolean areNodesInformed = true;

    private KnownGroup knownGroup;
    private final int founderCount;
    private final boolean[][] isLinkCut;
    private final PriorityQueue<Delivery> deliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::timeMillis));
    private final List<Delivery> heldDeliveries = new ArrayList<>();
    private BiPredicate<Member, Member> isLinkOpen = (_, _) -> true;
    private final Map<Integer, RaftReplica> leadersByTerm = new HashMap<>();
    private final List<Integer> committedValues = new ArrayList<>();
    private final Set<Long> committedChangeIndexes = new HashSet<>();
    private int maxVoterCount;
    private long nowMillis;
    int lastProposedValue;

    SimulatedGroup(int memberCount, long seed) {
        this(memberCount, memberCount, seed);
    }

    /** The members after the founders wait to be added. */
    SimulatedGroup(int founderCount, int memberCount, long seed) {
        this.founderCount = founderCount;
        random = new Random(seed);
        isLinkCut = new boolean[memberCount][memberCount];
        for (int index = 0; index < memberCount; index++) {
            members.add(new Member(index));
        }
        members.forEach(Member::restart);
    }

    static String formatAddress(int memberIndex) {
        return "m" + memberIndex;
    }

    /** The system properties {@code raft.firstSeed} and {@code raft.seeds} set the first seed and their number. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seeds", 200))
                .parallel();
    }

    /** Runs the group, and returns the number of values that were committed meanwhile. */
    int runFor(long durationMillis) {
        int initialCount = committedValues.size();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
            nowMillis += STEP_MILLIS;
            deliverMessages();
            members.stream()
                    .filter(member -> member.replica != null && !member.isPaused)
                    .forEach(this::stepMember);
        }
        return committedValues.size() - initialCount;
    }

    private void deliverMessages() {
        while (!deliveries.isEmpty() && deliveries.peek().timeMillis() <= nowMillis) {
            Delivery delivery = deliveries.remove();
            Member receiver = members.get(delivery.receiver());
            if (!isLinkOpen.test(members.get(delivery.sender()), receiver)) {
                heldDeliveries.add(delivery);
            } else if (receiver.isPaused) {
                deliveries.add(
                        new Delivery(nowMillis + 200, delivery.sender(), delivery.receiver(), delivery.packet()));
            } else if (receiver.replica != null) {
                receiver.receivePacket(delivery.sender(), delivery.packet());
            }
        }
    }

    private void stepMember(Member member) {
        if (random.nextInt(10) == 0 && !areBackgroundTasksPaused) {
            member.disk.runBackgroundTasks();
        }
        if (prefersFollowers) {
            member.replica.setPriority(member.replica.getStatus() == RaftReplica.Status.LEADING ? 0 : 1);
        }
        try {
            var _ = member.replica.admitNode(areNodesInformed ? knownGroup : null);
        } catch (OutdatedLeaderException _) {
            member.restart();
        }
        member.replica.onTick(nowMillis);
        if (member.replica.getStatus() == RaftReplica.Status.LEADING) {
            Membership membership = member.replica.getMembership();
            if (!committedValues.isEmpty() && membership.index() > (knownGroup == null ? 0 : knownGroup.logIndex())) {
                knownGroup = new KnownGroup(
                        committedValues.getFirst(),
                        member.replica.getGeneration(),
                        membership.index(),
                        membership.listAddresses());
            }
            committedChangeIndexes.add(member.replica.getMembership().index());
            maxVoterCount = Math.max(
                    maxVoterCount, member.replica.getMembership().listVoters().size());
        }
        if (!isIdle && member.replica.isReadyToPropose()) {
            member.replica.proposePayload(Arrays.copyOf(Ints.toByteArray(++lastProposedValue), payloadBytes));
        }
        member.advanceWrites();
    }

    void assertCatchUpAndProgress() {
        isIdle = true;
        runFor(20_000);
        int expectedCount = getCommittedCount();
        assertThat(members).allMatch(member -> member.appliedCount == expectedCount);
        isIdle = false;
        runFor(1000);
        assertThat(members).allMatch(member -> member.appliedCount > expectedCount);
    }

    /** Passes the request to every member, as if each had been taken for the leader. Returns whether it is committed. */
    boolean requestChange(Member changed, boolean isRemoval) {
        boolean isCommitted = false;
        for (Member member : members) {
            if (member.replica != null && !member.isPaused) {
                isCommitted |= MembershipChanges.Outcome.COMMITTED
                        == (isRemoval
                                ? member.replica.requestRemoval(changed.address, nowMillis)
                                : member.replica.requestAddition(changed.address, nowMillis));
            }
        }
        return isCommitted;
    }

    /** Repeats the request until it is committed, and restarts the removed members as an operator would. */
    void completeChange(Member changed, boolean isRemoval) {
        for (long deadlineMillis = nowMillis + 120_000; !requestChange(changed, isRemoval); runFor(100)) {
            verify(nowMillis < deadlineMillis, "the change of %s does not finish in %s", changed.address, members);
            members.stream()
                    .filter(member -> member.isRemoved && member.replica != null)
                    .forEach(Member::restart);
        }
    }

    void addAllMembers() {
        // A removal may still be pending.
        runFor(20_000);
        members.forEach(member -> completeChange(member, /* isRemoval= */ false));
    }

    long getNowMillis() {
        return nowMillis;
    }

    int getChangeCount() {
        return committedChangeIndexes.size();
    }

    /** Returns false while the group has one voter. */
    boolean canLoseDisk() {
        return founderCount > 1 || maxVoterCount > 1;
    }

    /** Forced recovery relies on this. */
    void verifyOnlyLastPayloadsAreUncommitted() {
        for (Member member : members) {
            member.disk.getDurableState().entries().reversed().stream()
                    .filter(entry -> entry.payload().length > 0)
                    .skip(1)
                    .map(entry -> Ints.fromByteArray(entry.payload()))
                    .forEach(value -> verify(
                            Collections.binarySearch(committedValues, value) >= 0, "value %s is uncommitted", value));
        }
    }

    void reportConnectionLoss(Member observer, Member peer) {
        observer.replica.onConnectionLost(peer.address);
    }

    void extendHeartbeatTimeouts(long durationMillis) {
        members.stream()
                .filter(member -> member.replica != null)
                .forEach(member -> member.replica.extendHeartbeatTimeout(durationMillis, nowMillis));
    }

    void cutLink(Member sender, Member receiver) {
        isLinkCut[sender.index][receiver.index] = true;
    }

    /** Holds the messages of all other links, as a TCP connection does, until a later call opens them. */
    void openOnlyLinks(BiPredicate<Member, Member> isOpen) {
        isLinkOpen = isOpen;
        deliveries.addAll(heldDeliveries);
        heldDeliveries.clear();
    }

    void discardHeldMessages(Member sender) {
        heldDeliveries.removeIf(delivery -> delivery.sender() == sender.index);
    }

    /** Runs the group until a matching message is in flight. Returns its sender, or null after the timeout. */
    Member runUntilSent(Predicate<PeerMessage> isExpected, long timeoutMillis) {
        for (long elapsedMillis = 0; elapsedMillis < timeoutMillis; elapsedMillis += STEP_MILLIS) {
            runFor(STEP_MILLIS);
            for (Delivery delivery : deliveries) {
                if (isExpected.test(delivery.packet().message())) {
                    return members.get(delivery.sender());
                }
            }
        }
        return null;
    }

    void isolateMember(Member member) {
        for (Member other : members) {
            cutLink(member, other);
            cutLink(other, member);
        }
    }

    void healLinks() {
        Arrays.stream(isLinkCut).forEach(row -> Arrays.fill(row, false));
    }

    List<Member> listMembers(RaftReplica.Status status) {
        return members.stream()
                .filter(member -> member.replica != null && member.replica.getStatus() == status)
                .toList();
    }

    int getCommittedCount() {
        return committedValues.size();
    }

    int getElectionCount() {
        return leadersByTerm.size();
    }
}
