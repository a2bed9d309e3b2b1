package gangway.control.coordinator;

import static java.util.Objects.requireNonNull;

import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StateLimits;
import gangway.control.protocol.Timeouts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of its exactly-once channel. It renews the lease, follows the leader and resends commands. */
final class ManagerChannel {
    private static final long MANAGER_TIMEOUT_MILLIS = 4 * Timeouts.RENEWAL_INTERVAL_MILLIS;

    /** While this many bytes of commands are unacknowledged, further ones wait. */
    private static final long WINDOW_BYTES = 4 << 20;

    private record Contact(CoordinatorMessage.RenewalReply reply, long heardAtMillis) {}

    private final CoordinatorIdentity identity;

    private final Consumer<CoordinatorEffect> effects;
    private final Map<String, Contact> contactsByAddress = new TreeMap<>();
    private final Deque<Command> unacknowledgedCommands = new ArrayDeque<>();
    private final Deque<Command> unsentCommands = new ArrayDeque<>();
    private long unacknowledgedBytes;

    /** The commands that wait for {@link #releaseCommands}, or null while commands are sent at once. */
    private @Nullable List<Command> withheldCommands = new ArrayList<>();

    private List<String> managerAddresses;

    /** The configured addresses may name proxies, whose replies come from other addresses. */
    private boolean areAddressesLearned;

    private long clusterId;
    private long epochId;
    private int coordinatorId;
    private @Nullable String leaderAddress;
    private long leaderTerm = -1;
    private long leaderHeardAtMillis;
    private long appliedCommandNumber;
    private long receivedEventNumber;
    private boolean hasEventGap;
    private long largeCommitId;
    private long largeCommitBytes;
    private long nextRenewalAtMillis = Long.MIN_VALUE;
    private long resendAtMillis = Long.MAX_VALUE;
    private long lastTickAtMillis;

    ManagerChannel(CoordinatorIdentity identity, List<String> managerAddresses, Consumer<CoordinatorEffect> effects) {
        this.identity = identity;
        this.managerAddresses = List.copyOf(managerAddresses);
        this.effects = effects;
    }

    int getCoordinatorId() {
        return coordinatorId;
    }

    /** Withholds commands until the catalog is loaded, so that no grant or pin is older than the loaded version. */
    void withholdCommands() {
        withheldCommands = new ArrayList<>();
    }

    void releaseCommands() {
        List<Command> commands = requireNonNull(withheldCommands);
        withheldCommands = null;
        commands.forEach(this::sendCommand);
    }

    void sendCommand(Command command) {
        sendCommands(List.of(command));
    }

    /** Sends small {@code commands} in one message, so that they share a log entry. */
    void sendCommands(List<Command> commands) {
        if (withheldCommands != null) {
            withheldCommands.addAll(commands);
            return;
        }
        unsentCommands.addAll(commands);
        fillWindow();
    }

    /** Returns whether {@code command}, which is compared by identity, had not been sent. It then never will be. */
    @SuppressWarnings("ReferenceEquality")
    boolean tryWithdrawCommand(Command command) {
        return unsentCommands.removeIf(unsent -> unsent == command)
                || (withheldCommands != null && withheldCommands.removeIf(withheld -> withheld == command));
    }

    /** Removes and returns the commands that the managers had not applied when the lease expired, and will skip. */
    List<Command> removeRefusedCommands() {
        List<Command> refusedCommands = new ArrayList<>(unacknowledgedCommands);
        refusedCommands.addAll(unsentCommands);
        appliedCommandNumber += unacknowledgedCommands.size();
        discardCommands();
        return refusedCommands;
    }

    private void discardCommands() {
        unacknowledgedCommands.clear();
        unsentCommands.clear();
        unacknowledgedBytes = 0;
        resendAtMillis = Long.MAX_VALUE;
    }

    private void fillWindow() {
        long firstCommandNumber = appliedCommandNumber + unacknowledgedCommands.size() + 1;
        List<Command> commands = new ArrayList<>();
        while (!unsentCommands.isEmpty() && unacknowledgedBytes < WINDOW_BYTES) {
            Command command = unsentCommands.remove();
            unacknowledgedCommands.add(command);
            unacknowledgedBytes += CommandBatch.estimateBytes(command);
            if (isLargeCommitInTransit()) {
                // The running timeout is that of the earlier commands, and can end before the commit is encoded.
                resendAtMillis = Long.MAX_VALUE;
            }
            commands.add(command);
        }
        sendBatches(firstCommandNumber, commands.iterator());
    }

    private boolean isLargeCommitInTransit() {
        return unacknowledgedBytes > CommandBatch.MAX_SMALL_COMMIT_BYTES;
    }

    /** Returns the largest estimated size of a commit that every manager that has replied can hold. */
    long getMaxCommitBytes() {
        return contactsByAddress.values().stream()
                .mapToLong(contact -> contact.reply().maxCommitBytes())
                .reduce(CommandBatch.MAX_COMMIT_BYTES, Math::min);
    }

    /** Returns the limits of this coordinator's heap and of every manager that has reported some, or null if none has. */
    private @Nullable StateLimits findStateLimits() {
        long catalogBytes = StateLimits.computeLimitBytes(Runtime.getRuntime().maxMemory());
        return contactsByAddress.values().stream()
                .map(contact -> contact.reply().stateLimits())
                .filter(Objects::nonNull)
                .reduce(StateLimits::intersectWith)
                .map(new StateLimits(StateLimits.NO_LIMIT, catalogBytes)::intersectWith)
                .orElse(null);
    }

    /** Makes the renewals ask for permission to send {@code commit}, or for none if it is null. */
    void setLargeCommit(Command.@Nullable CommitTransaction commit) {
        long requestId = commit == null ? 0 : commit.requestId();
        if (requestId != largeCommitId) {
            largeCommitId = requestId;
            largeCommitBytes = 0;
            nextRenewalAtMillis = Long.MIN_VALUE;
        }
    }

    /** Sends the size of the permitted commit ahead of it, so that every manager extends its heartbeat timeout in time. */
    void announceCommitSize(long byteCount, long nowMillis) {
        largeCommitBytes = byteCount;
        sendRenewal(nowMillis);
    }

    void sendToLeader(ManagerMessage message) {
        if (leaderAddress != null) {
            effects.accept(new CoordinatorEffect.SendToManager(leaderAddress, message));
        }
    }

    /** Discards the channel's contents, because the managers have discarded their end. */
    void resetChannel() {
        discardCommands();
        withholdCommands();
        appliedCommandNumber = 0;
        receivedEventNumber = 0;
        // Forced recovery may continue from a lower term.
        leaderTerm = -1;
    }

    /** Returns the events of {@code batch} that are next in order. */
    List<Event> receiveBatch(String sender, CoordinatorMessage.EventBatch batch, long nowMillis) {
        leaderHeardAtMillis = nowMillis;
        clusterId = batch.clusterId();
        epochId = batch.epochId();
        coordinatorId = batch.coordinatorId();
        while (appliedCommandNumber < batch.appliedCommandNumber()) {
            unacknowledgedBytes -= CommandBatch.estimateBytes(unacknowledgedCommands.remove());
            appliedCommandNumber++;
            resendAtMillis = Long.MAX_VALUE;
        }
        if (batch.term() > leaderTerm) {
            leaderTerm = batch.term();
            leaderAddress = sender;
            resendCommands();
        }
        fillWindow();
        long duplicateCount = receivedEventNumber + 1 - batch.firstEventNumber();
        if (duplicateCount < 0) {
            if (!hasEventGap) {
                hasEventGap = true;
                sendRenewal(nowMillis);
            }
            return List.of();
        }
        if (duplicateCount >= batch.events().size()) {
            return List.of();
        }
        List<Event> events =
                batch.events().subList((int) duplicateCount, batch.events().size());
        receivedEventNumber += events.size();
        hasEventGap = false;
        return events;
    }

    void setManagerAddresses(List<String> addresses) {
        managerAddresses = List.copyOf(addresses);
        areAddressesLearned = true;
        contactsByAddress.keySet().retainAll(addresses);
        nextRenewalAtMillis = Long.MIN_VALUE;
    }

    void onRenewalReply(String sender, CoordinatorMessage.RenewalReply reply, long nowMillis) {
        if (!areAddressesLearned || managerAddresses.contains(sender)) {
            contactsByAddress.put(sender, new Contact(reply, nowMillis));
        }
    }

    void onTick(long nowMillis) {
        if (nowMillis >= nextRenewalAtMillis) {
            sendRenewal(nowMillis);
        }
        if (resendAtMillis != Long.MAX_VALUE
                && isLargeCommitInTransit()
                && nowMillis - leaderHeardAtMillis > Timeouts.RESEND_TIMEOUT_MILLIS) {
            // The leader is silent while it processes the commit, and a copy would delay the renewals behind it.
            resendAtMillis += nowMillis - lastTickAtMillis;
        }
        lastTickAtMillis = nowMillis;
        // The timeout starts at the first tick after the latest acknowledgement, so that no other call needs a clock.
        if (nowMillis >= resendAtMillis) {
            resendCommands();
        } else if (!unacknowledgedCommands.isEmpty()) {
            resendAtMillis = Math.min(
                    resendAtMillis,
                    nowMillis + Timeouts.RESEND_TIMEOUT_MILLIS + Timeouts.estimateTransferMillis(unacknowledgedBytes));
        }
    }

    boolean hasLeader(long nowMillis) {
        return leaderAddress != null && nowMillis - leaderHeardAtMillis < MANAGER_TIMEOUT_MILLIS;
    }

    List<ManagerStatus> listManagers(long nowMillis) {
        List<ManagerStatus> managers = new ArrayList<>();
        contactsByAddress.forEach((address, contact) -> {
            boolean isAlive = nowMillis - contact.heardAtMillis() < MANAGER_TIMEOUT_MILLIS;
            CoordinatorMessage.RenewalReply reply = contact.reply();
            managers.add(new ManagerStatus(
                    reply.managerName(),
                    address,
                    isAlive,
                    isAlive && address.equals(leaderAddress),
                    reply.version(),
                    reply.supportedVersions(),
                    reply.isCaughtUp()));
        });
        managerAddresses.stream()
                .filter(address -> !contactsByAddress.containsKey(address))
                .limit(Math.max(0, managerAddresses.size() - contactsByAddress.size()))
                .forEach(address -> managers.add(new ManagerStatus(address, address, false, false, null, null, false)));
        return managers;
    }

    void sendRenewal(long nowMillis) {
        // A renewal before the registration only requests it, so the next tick sends another.
        nextRenewalAtMillis = nowMillis + (coordinatorId == 0 ? 0 : Timeouts.RENEWAL_INTERVAL_MILLIS);
        var renewal = new ManagerMessage.Renewal(
                identity,
                clusterId,
                coordinatorId,
                receivedEventNumber,
                hasEventGap,
                largeCommitId,
                largeCommitBytes,
                findStateLimits());
        for (String address : managerAddresses) {
            effects.accept(new CoordinatorEffect.SendToManager(address, renewal));
        }
    }

    private void resendCommands() {
        resendAtMillis = Long.MAX_VALUE;
        sendBatches(appliedCommandNumber + 1, unacknowledgedCommands.iterator());
    }

    private void sendBatches(long firstCommandNumber, Iterator<Command> remaining) {
        while (remaining.hasNext()) {
            List<Command> commands = new ArrayList<>();
            long byteCount = 0;
            while (remaining.hasNext() && byteCount < CommandBatch.TARGET_BYTES) {
                commands.add(remaining.next());
                byteCount += CommandBatch.estimateBytes(commands.getLast());
            }
            sendBatch(firstCommandNumber, commands);
            firstCommandNumber += commands.size();
        }
    }

    private void sendBatch(long firstCommandNumber, List<Command> commands) {
        sendToLeader(
                new CommandBatch(coordinatorId, identity.bootId(), firstCommandNumber, commands, receivedEventNumber));
    }

    long getEpochId() {
        return epochId;
    }

    long getClusterId() {
        return clusterId;
    }
}
