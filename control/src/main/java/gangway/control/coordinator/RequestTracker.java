package gangway.control.coordinator;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The commits, barriers and reads that await their replies. A read is a barrier followed by a plain request. */
final class RequestTracker {
    private static final SqlError OUTCOME_UNKNOWN = new SqlError(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the managers discarded this coordinator's registration before it received the outcome of the commit");

    private record SentRead(ManagerMessage.Read message, long resendAtMillis) {}

    private final long bootId;
    private final ManagerChannel channel;
    private final Consumer<CoordinatorEffect> effects;
    private final Map<Long, Command> pendingCommands = new LinkedHashMap<>();
    private final Map<Long, ReadRequest> readsAwaitingBarrier = new HashMap<>();
    private final Map<Long, SentRead> sentReads = new LinkedHashMap<>();
    private final List<CoordinatorEffect> withheldCompletions = new ArrayList<>();
    /** The unfinished large commits, in order. Only the first is sent, once the leader permits it. */
    private final SequencedMap<Long, Command.CommitTransaction> largeCommits = new LinkedHashMap<>();

    private boolean isLeaseExpired;

    RequestTracker(long bootId, ManagerChannel channel, Consumer<CoordinatorEffect> effects) {
        this.bootId = bootId;
        this.channel = channel;
        this.effects = effects;
    }

    void sendRequest(long requestId, Command command) {
        pendingCommands.put(requestId, command);
        channel.sendCommand(command);
    }

    /** Sends {@code commit}, or refuses it if the managers cannot hold it. */
    void startCommit(Command.CommitTransaction commit) {
        if (refuseIfTooLarge(commit)) {
            return;
        }
        if (CommandBatch.estimateBytes(commit) <= CommandBatch.MAX_SMALL_COMMIT_BYTES) {
            sendRequest(commit.requestId(), commit);
        } else {
            largeCommits.put(commit.requestId(), commit);
            announceLargeCommit();
        }
    }

    void onCommitPermitted(long requestId, long nowMillis) {
        Command.CommitTransaction commit = largeCommits.get(requestId);
        if (commit == null || pendingCommands.containsKey(requestId)) {
            return;
        }
        // The limit may have been unknown at the start.
        if (refuseIfTooLarge(commit)) {
            removeLargeCommit(requestId);
        } else {
            channel.announceCommitSize(CommandBatch.estimateBytes(commit), nowMillis);
            sendRequest(requestId, commit);
        }
    }

    void withdrawCommit(long requestId, SqlError error) {
        Command.CommitTransaction commit = largeCommits.get(requestId);
        if (commit != null && !pendingCommands.containsKey(requestId)) {
            refuseCommit(commit, error);
            removeLargeCommit(requestId);
        }
    }

    private void refuseCommit(Command.CommitTransaction commit, SqlError error) {
        effects.accept(new CoordinatorEffect.RequestCompleted(commit.requestId(), error));
        channel.sendCommand(new Command.AbortWrites(commit.writeIds(), error));
    }

    private boolean refuseIfTooLarge(Command.CommitTransaction commit) {
        long byteCount = CommandBatch.estimateBytes(commit);
        long maxBytes = channel.getMaxCommitBytes();
        if (byteCount <= maxBytes) {
            return false;
        }
        SqlError error = new SqlError(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the commit record of the transaction has %s MiB, but the limit is %s MiB"
                                .formatted(Math.ceilDiv(byteCount, 1 << 20), maxBytes >> 20))
                .withHint("Divide its statements among several transactions."
                        + (maxBytes < CommandBatch.MAX_COMMIT_BYTES
                                ? " An administrator can increase the managers' heap."
                                : ""));
        refuseCommit(commit, error);
        return true;
    }

    private void removeLargeCommit(long requestId) {
        if (largeCommits.remove(requestId) != null) {
            announceLargeCommit();
        }
    }

    private void announceLargeCommit() {
        channel.setLargeCommit(Iterables.getFirst(largeCommits.values(), null));
    }

    void startRead(long requestId, ReadRequest request) {
        readsAwaitingBarrier.put(requestId, request);
        sendRequest(requestId, new Command.Barrier(requestId));
    }

    /** The catalog replica gets no changes without a lease, so replies are withheld until the next one starts. */
    void onLeaseExpired() {
        isLeaseExpired = true;
    }

    void onLeaseStarted() {
        isLeaseExpired = false;
        withheldCompletions.forEach(effects);
        withheldCompletions.clear();
    }

    void onCompleted(Event.RequestCompleted event, long nowMillis) {
        long requestId = event.requestId();
        pendingCommands.remove(requestId);
        removeLargeCommit(requestId);
        ReadRequest read = readsAwaitingBarrier.remove(requestId);
        if (read == null) {
            completeRequest(new CoordinatorEffect.RequestCompleted(requestId, event.error()));
        } else {
            sentReads.put(
                    requestId,
                    sendRead(new ManagerMessage.Read(bootId, requestId, event.stateIndex(), read), nowMillis));
        }
    }

    void onReadReply(CoordinatorMessage.ReadReply reply) {
        if (reply.bootId() == bootId && sentReads.remove(reply.requestId()) != null) {
            completeRequest(new CoordinatorEffect.ReadCompleted(reply.requestId(), reply.result()));
        }
    }

    void onChannelReset() {
        pendingCommands.putAll(largeCommits);
        largeCommits.clear();
        announceLargeCommit();
        for (Command command : List.copyOf(pendingCommands.values())) {
            if (command instanceof Command.CommitTransaction commit) {
                pendingCommands.remove(commit.requestId());
                effects.accept(new CoordinatorEffect.RequestCompleted(commit.requestId(), OUTCOME_UNKNOWN));
            } else if (command instanceof Command.PinSnapshot(long requestId)) {
                pendingCommands.remove(requestId);
                effects.accept(new CoordinatorEffect.RequestCompleted(requestId, Command.PinSnapshot.LEASE_EXPIRED));
            } else {
                channel.sendCommand(command);
            }
        }
    }

    void onTick(long nowMillis) {
        sentReads.replaceAll(
                (_, read) -> nowMillis >= read.resendAtMillis() ? sendRead(read.message(), nowMillis) : read);
    }

    private void completeRequest(CoordinatorEffect completion) {
        if (isLeaseExpired) {
            withheldCompletions.add(completion);
        } else {
            effects.accept(completion);
        }
    }

    private SentRead sendRead(ManagerMessage.Read message, long nowMillis) {
        channel.sendToLeader(message);
        return new SentRead(message, nowMillis + Timeouts.RESEND_TIMEOUT_MILLIS);
    }
}
