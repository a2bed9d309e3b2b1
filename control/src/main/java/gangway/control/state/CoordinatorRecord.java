package gangway.control.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.control.catalog.EncodedSizes;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** One boot of a coordinator: its lease, and the managers' end of its channel, which outlives an expiry. */
public final class CoordinatorRecord {
    /** The replicated fields. */
    public record Snapshot(
            int coordinatorId,
            CoordinatorIdentity identity,
            long leaseIndex,
            long expiredAtMillis,
            long appliedCommandNumber,
            long acknowledgedEventNumber,
            List<Event> outbox,
            boolean isDraining) {}

    private final int coordinatorId;
    private final CoordinatorIdentity identity;
    /** The events after {@link #acknowledgedEventNumber}. */
    private final List<Event> outbox;

    private long acknowledgedEventNumber;
    private long appliedCommandNumber;
    private long leaseIndex;
    private long expiredAtMillis;
    private boolean isDraining;

    CoordinatorRecord(Snapshot snapshot) {
        coordinatorId = snapshot.coordinatorId();
        identity = snapshot.identity();
        leaseIndex = snapshot.leaseIndex();
        isDraining = snapshot.isDraining();
        expiredAtMillis = snapshot.expiredAtMillis();
        appliedCommandNumber = snapshot.appliedCommandNumber();
        acknowledgedEventNumber = snapshot.acknowledgedEventNumber();
        outbox = new ArrayList<>(snapshot.outbox());
    }

    public int getCoordinatorId() {
        return coordinatorId;
    }

    public CoordinatorIdentity getIdentity() {
        return identity;
    }

    public boolean hasLease() {
        return leaseIndex != 0;
    }

    /** Returns the state index at which the current lease started, or 0 if it has expired. */
    public long getLeaseIndex() {
        return leaseIndex;
    }

    public long getAppliedCommandNumber() {
        return appliedCommandNumber;
    }

    public long getAcknowledgedEventNumber() {
        return acknowledgedEventNumber;
    }

    public long getLastEventNumber() {
        return acknowledgedEventNumber + outbox.size();
    }

    /** Returns the unacknowledged events from {@code firstEventNumber} that fit one message, at most {@code maxCount}. */
    public List<Event> listEvents(long firstEventNumber, int maxCount) {
        int startIndex = (int) (firstEventNumber - acknowledgedEventNumber - 1);
        int endIndex = startIndex;
        long byteCount = 0;
        while (endIndex < outbox.size() && endIndex - startIndex < maxCount && byteCount < CommandBatch.TARGET_BYTES) {
            byteCount += estimateBytes(outbox.get(endIndex++));
        }
        return List.copyOf(outbox.subList(startIndex, endIndex));
    }

    /** Returns whether the coordinator has yet to acknowledge the event of a large commit. */
    public boolean hasLargeEvent() {
        return findLargeEventAfter(acknowledgedEventNumber).isPresent();
    }

    /** Returns the number of the first unacknowledged event of a large commit that follows {@code eventNumber}. */
    public OptionalLong findLargeEventAfter(long eventNumber) {
        for (int index = (int) Math.max(0, eventNumber - acknowledgedEventNumber); index < outbox.size(); index++) {
            if (estimateBytes(outbox.get(index)) > CommandBatch.MAX_SMALL_COMMIT_BYTES) {
                return OptionalLong.of(acknowledgedEventNumber + index + 1);
            }
        }
        return OptionalLong.empty();
    }

    public static long estimateBytes(Event event) {
        return switch (event) {
            case Event.CatalogChanged changed -> EncodedSizes.estimateChanges(changed.changes());
            case Event.TicketAdopted adopted -> adopted.request().estimateBytes();
            case Event.TicketsErased erasure ->
                (long) Long.BYTES * erasure.ticketIds().size();
            default -> 0;
        };
    }

    boolean isDraining() {
        return isDraining;
    }

    void startDrain() {
        isDraining = true;
    }

    long getExpiredAtMillis() {
        return expiredAtMillis;
    }

    void startLease(long stateIndex) {
        leaseIndex = stateIndex;
    }

    void expireLease(long nowMillis) {
        leaseIndex = 0;
        expiredAtMillis = nowMillis;
    }

    void appendEvent(Event event) {
        outbox.add(event);
    }

    /**
     * Takes the batch's acknowledgement, and returns its commands that are next in order, which count as applied.
     *
     * @param requiresLease whether the commands between an expiry and the next {@link Command.ResumeLease} are skipped. They stay
     *     unacknowledged until then, which tells the coordinator exactly which ones had no effect.
     */
    List<Command> receiveBatch(CommandBatch batch, boolean requiresLease) {
        if (batch.receivedEventNumber() > getLastEventNumber()) {
            // The managers were restored from old copies. An exception would recur at every replay of this entry.
            return List.of();
        }
        if (batch.receivedEventNumber() > acknowledgedEventNumber) {
            outbox.subList(0, (int) (batch.receivedEventNumber() - acknowledgedEventNumber))
                    .clear();
            acknowledgedEventNumber = batch.receivedEventNumber();
        }
        if (requiresLease && !hasLease()) {
            if (!(Iterables.getFirst(batch.commands(), null) instanceof Command.ResumeLease)
                    || batch.firstCommandNumber() <= appliedCommandNumber) {
                return List.of();
            }
            appliedCommandNumber = batch.firstCommandNumber() - 1;
        }
        long duplicateCount = appliedCommandNumber + 1 - batch.firstCommandNumber();
        if (duplicateCount < 0 || duplicateCount >= batch.commands().size()) {
            return List.of();
        }
        List<Command> commands =
                batch.commands().subList((int) duplicateCount, batch.commands().size());
        appliedCommandNumber += commands.size();
        return commands;
    }

    void replaceEvents(UnaryOperator<Event> replacer) {
        outbox.replaceAll(replacer);
    }

    void replaceEvent(int index, Event event) {
        outbox.set(index, event);
    }

    /** {@code selectStoredEvent} returns what the snapshot has for the event at an index of the outbox. */
    Snapshot createSnapshot(Streams.FunctionWithIndex<Event, Event> selectStoredEvent) {
        return new Snapshot(
                coordinatorId,
                identity,
                leaseIndex,
                expiredAtMillis,
                appliedCommandNumber,
                acknowledgedEventNumber,
                Streams.mapWithIndex(outbox.stream(), selectStoredEvent).toList(),
                isDraining);
    }
}
