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
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The commits, barriers and reads that await their replies. A read is a barrier followed by a plain request. */
final class RequestTracker {
    private static final SqlError OUTCOME_UNKNOWN = new SqlError(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the managers discarded this coordinator's registration before it received the outcome of the request");

    private record SentRead(ManagerMessage.Read message, long resendAtMillis) {}

    private final long bootId;
    private final ManagerChannel channel;
    private final Consumer<CoordinatorEffect> effects;
    private final Map<Long, Command> pendingCommands = new LinkedHashMap<>();
    /** The commands without a reply of their own, by the request id of the barrier that follows each. */
    private final Map<Long, Command> confirmedCommands = new LinkedHashMap<>();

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

    /** Sends {@code command}, which has no reply, and completes {@code requestId} once it has been applied. */
    void sendConfirmedCommand(long requestId, Command command) {
        if (isLeaseExpired) {
            failRequest(requestId, Command.REFUSED_WITHOUT_LEASE);
            return;
        }
        confirmedCommands.put(requestId, command);
        sendWithBarrier(requestId, command);
    }

    /** Sends {@code command} and a barrier that completes {@code requestId}. An expiry of the lease treats them separately. */
    void sendWithBarrier(long requestId, Command command) {
        Command barrier = new Command.Barrier(requestId);
        pendingCommands.put(requestId, barrier);
        channel.sendCommands(List.of(command, barrier));
    }

    /** Sends {@code commit}, or refuses it if the managers cannot hold it. It never waits for a later lease. */
    void startCommit(Command.CommitTransaction commit) {
        if (isLeaseExpired) {
            failRequest(commit.requestId(), Command.REFUSED_WITHOUT_LEASE);
            return;
        }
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
        if (!refuseIfTooLarge(commit)) {
            channel.announceCommitSize(CommandBatch.estimateBytes(commit), nowMillis);
            sendRequest(requestId, commit);
        }
    }

    void withdrawCommit(long requestId, SqlError error) {
        Command issued = confirmedCommands.getOrDefault(requestId, pendingCommands.get(requestId));
        if (issued != null && !channel.tryWithdrawCommand(issued)) {
            return;
        }
        Command command = issued != null ? issued : largeCommits.get(requestId);
        if (command instanceof Command.CommitTransaction commit) {
            refuseCommit(commit, error);
        } else if (command != null) {
            failRequest(requestId, error);
        }
    }

    private void refuseCommit(Command.CommitTransaction commit, SqlError error) {
        failRequest(commit.requestId(), error);
        channel.sendCommand(new Command.AbortWrites(commit.writeIds(), error));
    }

    /** An error promises no catalog version, so it does not wait for a lease. */
    private void failRequest(long requestId, SqlError error) {
        pendingCommands.remove(requestId);
        confirmedCommands.remove(requestId);
        removeLargeCommit(requestId);
        effects.accept(new CoordinatorEffect.RequestCompleted(requestId, error));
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
    void onLeaseExpired(List<Command> refusedCommands) {
        isLeaseExpired = true;
        for (long requestId : List.copyOf(largeCommits.keySet())) {
            if (!pendingCommands.containsKey(requestId)) {
                failRequest(requestId, Command.REFUSED_WITHOUT_LEASE);
            }
        }
        IdentityHashMap<Command, Long> requestIdsByCommand = new IdentityHashMap<>();
        confirmedCommands.forEach((requestId, command) -> requestIdsByCommand.put(command, requestId));
        for (Command command : refusedCommands) {
            Long requestId = requestIdsByCommand.get(command);
            if (requestId != null) {
                failRequest(requestId, Command.REFUSED_WITHOUT_LEASE);
            } else {
                onCommandRefused(command);
            }
        }
    }

    /** Only a command that cannot undo or overtake another client's request is sent again under the next lease. */
    private void onCommandRefused(Command command) {
        switch (command) {
            case Command.CommitTransaction commit -> failRequest(commit.requestId(), Command.REFUSED_WITHOUT_LEASE);
            case Command.PinSnapshot(long requestId, long _) ->
                failRequest(requestId, Command.PinSnapshot.LEASE_EXPIRED);
            case Command.Barrier(long requestId) -> {
                if (pendingCommands.containsKey(requestId)) {
                    channel.sendCommand(command);
                }
            }
            // These state facts. An unconfirmed drain is that of this coordinator, which is stopping.
            case Command.ReportActivity _, Command.AddCpuTime _, Command.ForgetResult _, Command.DrainCoordinator _ ->
                channel.sendCommand(command);
            // The expiry has ended what these concern, or else the QueryTracker decides again.
            case Command.SubmitTicket _,
                    Command.UpdatePlan _,
                    Command.ReleaseGrant _,
                    Command.EndTicket _,
                    Command.AbortWrites _,
                    Command.ReleaseSnapshot _,
                    Command.WaiveSpacePriority _,
                    Command.SetDeletedTable _,
                    Command.ResumeLease _ -> {}
            // Nobody awaits the confirmation of these.
            case Command.EndOrphanedRead _,
                    Command.EraseTickets _,
                    Command.SetPriority _,
                    Command.FinalizeUpgrade _ -> {}
        }
    }

    void onLeaseStarted() {
        isLeaseExpired = false;
        withheldCompletions.forEach(effects);
        withheldCompletions.clear();
    }

    void onCompleted(Event.RequestCompleted event, long nowMillis) {
        long requestId = event.requestId();
        if (pendingCommands.remove(requestId) == null) {
            return; // This is the barrier of a withdrawn command.
        }
        confirmedCommands.remove(requestId);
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
        List.copyOf(confirmedCommands.keySet()).forEach(requestId -> failRequest(requestId, OUTCOME_UNKNOWN));
        pendingCommands.putAll(largeCommits);
        largeCommits.clear();
        announceLargeCommit();
        for (Command command : List.copyOf(pendingCommands.values())) {
            if (command instanceof Command.CommitTransaction commit) {
                failRequest(commit.requestId(), OUTCOME_UNKNOWN);
            } else if (command instanceof Command.PinSnapshot(long requestId, long _)) {
                failRequest(requestId, Command.PinSnapshot.LEASE_EXPIRED);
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
