package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store. It keeps the entries since the last durable snapshot, so a snapshot can be written in the
 * background although MicroRaft considers it stored at once. Likewise a flush only queues its writes, so the caller
 * must hold back whatever depends on them.
 */
final class RaftLog implements RaftStore {
    /** An entry's size in memory, apart from its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 100;

    /** The heap may hold four times the log size that causes a snapshot, which is thereby half of that snapshot's size. */
    private static final int SNAPSHOT_DIVISOR = 8;

    private final RaftStorage storage;
    private final RaftHost host;
    private final WriteQueue writes;

    /** Whether a flush performs the writes itself. */
    private final boolean isSynchronous;

    private final Executor snapshotExecutor;
    private final List<RaftEntry> entries;
    /** The memberships since at least the snapshot, by their log index. */
    private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

    private HardState hardState;
    private Snapshot snapshot;
    private long appendedBytes;
    /** The value of {@link #appendedBytes} at the start of the running compaction. */
    private long compactionStartBytes;

    private long durableIndex;
    private @Nullable CompletableFuture<Snapshot> pendingSnapshot;
    /** The background write of the log that follows {@link #pendingSnapshot}. */
    private @Nullable CompletableFuture<?> pendingLog;

    /** The position of {@link #pendingSnapshot} if there is one, and otherwise of {@link #snapshot}. */
    private LogPosition latestSnapshotPosition = LogPosition.START;

    private int lastChunkTerm;

    RaftLog(ReplicaConfig config, StoredState state, RaftStorage storage, RaftHost host, Executor snapshotExecutor) {
        state.listMemberships(config.founders()).forEach(this::addMembership);
        // A lone voter commits as soon as its flush returns. No group shrinks to one voter.
        isSynchronous = getMembership().isOnlyVoter(config.self());
        writes = new WriteQueue(storage);
        this.storage = storage;
        this.host = host;
        this.snapshotExecutor = snapshotExecutor;
        hardState = state.hardState();
        snapshot = state.snapshot();
        entries = new ArrayList<>(state.entries());
        replaceStoredLog();
        try {
            performWrites();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void runWhenDurable(Runnable listener) {
        writes.runWhenDurable(listener);
    }

    @Nullable
    DiskWrite startWrite() {
        DiskWrite write = writes.startBatch();
        if (write != null) {
            long lastIndex = getLastPosition().index();
            writes.runWhenDurable(() -> durableIndex = lastIndex);
        }
        return write;
    }

    void finishWrite() {
        writes.finishBatch();
    }

    /** Returns the last index of the log on disk. On a leader, that log is a prefix of this one. */
    long getDurableIndex() {
        return durableIndex;
    }

    HardState getHardState() {
        return hardState;
    }

    void setHardState(HardState newState) {
        hardState = newState;
        writes.addWrite(() -> storage.writeHardState(newState));
    }

    /** Returns the members in effect, which are those of the last change even if it is not committed. */
    Membership getMembership() {
        return memberships.lastEntry().getValue();
    }

    /** Returns the members after the entry at {@code index}, which is not before the snapshot. */
    Membership getMembership(long index) {
        return requireNonNull(memberships.floorEntry(index)).getValue();
    }

    /** Records the founders, which an empty disk has only guessed. */
    void setFounders(List<String> founders) {
        if (!founders.equals(hardState.founders())) {
            setHardState(hardState.withFounders(founders));
        }
        memberships.replace(0L, Membership.fromFounders(founders));
    }

    private void addMembership(@Nullable Membership membership) {
        if (membership != null) {
            memberships.put(membership.index(), membership);
        }
    }

    StoredState getState() {
        return new StoredState(hardState, snapshot, entries);
    }

    LogPosition getLastPosition() {
        return getState().getLastPosition();
    }

    RaftEntry getEntry(long index) {
        return entries.get(countEntriesUpTo(index) - 1);
    }

    /**
     * Returns how many times the log is as large as both {@code minimumBytes} and a fraction of the snapshot, or 0 during a
     * compaction. Comparing with the snapshot limits the cost of snapshots to a multiple of that of writing the log.
     */
    long getGrowthFactor(long minimumBytes) {
        return pendingSnapshot == null
                ? appendedBytes / Math.max(minimumBytes, snapshot.state().length / SNAPSHOT_DIVISOR + 1)
                : 0;
    }

    /** Returns the bytes that were appended since the running compaction started, or 0 if none is running. */
    long getGrowthDuringCompaction() {
        return pendingSnapshot == null ? 0 : appendedBytes - compactionStartBytes;
    }

    /** Encodes and stores the state at {@code index} in the background, and returns the encoding. */
    CompletableFuture<byte[]> startCompaction(long index, Supplier<byte[]> state) {
        LogPosition position = new LogPosition(getEntry(index).term(), index);
        Membership membership = getMembership(index);
        if (pendingSnapshot == null) {
            compactionStartBytes = appendedBytes;
        }
        pendingSnapshot = host.isStateRecoverable()
                ? CompletableFuture.supplyAsync(
                        () -> storeRecoverableSnapshot(new Snapshot(position, state.get(), membership)),
                        snapshotExecutor)
                : storeInBackground(position, membership, state, Function.identity());
        pendingLog = null;
        latestSnapshotPosition = position;
        return pendingSnapshot.thenApply(Snapshot::state);
    }

    /** Durably replaces the stored snapshot, and then applies {@code continuation} on the same background thread. */
    <T> CompletableFuture<T> storeInBackground(
            LogPosition position, Membership membership, Supplier<byte[]> state, Function<Snapshot, T> continuation) {
        StoredState replacedState = copyState();
        return CompletableFuture.supplyAsync(
                () -> continuation.apply(storeSnapshot(new Snapshot(position, state.get(), membership), replacedState)),
                snapshotExecutor);
    }

    /** Discards the entries that the background snapshot covers, once it and most of the next log are durable. */
    void finishCompaction() {
        if (pendingSnapshot == null || !pendingSnapshot.isDone()) {
            return;
        }
        Snapshot storedSnapshot = pendingSnapshot.join();
        int coveredCount = countEntriesUpTo(storedSnapshot.position().index());
        if (pendingLog == null) {
            List<RaftEntry> laterEntries = List.copyOf(entries.subList(coveredCount, entries.size()));
            pendingLog = CompletableFuture.runAsync(
                    () -> prepareLog(storedSnapshot.position(), laterEntries), snapshotExecutor);
        } else if (pendingLog.isDone()) {
            pendingLog.join();
            adoptSnapshot(storedSnapshot, coveredCount);
        }
    }

    /** Durably replaces the log with a received snapshot, which {@link #storeInBackground} has stored. */
    void installSnapshot(long index, byte[] state, Membership membership) {
        if (index > snapshot.position().index()) {
            memberships.clear();
            addMembership(membership);
            adoptSnapshot(new Snapshot(new LogPosition(lastChunkTerm, index), state, membership), entries.size());
        }
    }

    /**
     * Deletes the recovery log, which may have erased texts, once the entries so far are durable. A forced recovery must be able
     * to start from one of them.
     */
    void discardRecoveryLog() {
        LogPosition position = latestSnapshotPosition;
        writes.runWhenDurable(() -> {
            // After a failure, the next snapshot deletes the file or reports the fault.
            var _ = Futures.submit(
                    () -> {
                        storage.deleteRecoveryLog(position);
                        return null;
                    },
                    snapshotExecutor);
        });
    }

    private void adoptSnapshot(Snapshot storedSnapshot, int discardedEntryCount) {
        entries.subList(0, discardedEntryCount).clear();
        snapshot = storedSnapshot;
        pendingSnapshot = null;
        pendingLog = null;
        replaceStoredLog();
    }

    private Snapshot storeRecoverableSnapshot(Snapshot newSnapshot) {
        try {
            storage.writeSnapshot(newSnapshot);
            storage.deleteRecoveryLog(newSnapshot.position());
            return newSnapshot;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** If no forced recovery could start from {@code newSnapshot}, first saves the part of {@code replacedState} from which one can. */
    private Snapshot storeSnapshot(Snapshot newSnapshot, StoredState replacedState) {
        try {
            if (host.findRecoverablePrefix(new StoredState(replacedState.hardState(), newSnapshot, List.of()))
                    != null) {
                return storeRecoverableSnapshot(newSnapshot);
            }
            StoredState prefix = host.findRecoverablePrefix(replacedState);
            if (prefix != null && prefix.getLastPosition().index() > 0) {
                storage.writeRecoveryLog(prefix);
            }
            storage.writeSnapshot(newSnapshot);
            return newSnapshot;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void prepareLog(LogPosition base, List<RaftEntry> laterEntries) {
        try {
            storage.prepareLog(base, laterEntries);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private StoredState copyState() {
        return new StoredState(hardState, snapshot, List.copyOf(entries));
    }

    private void replaceStoredLog() {
        StoredState state = copyState();
        writes.addWrite(
                () -> storage.replaceLog(state.hardState(), state.snapshot().position(), state.entries()));
        writes.runWhenDurable(() -> host.onLogCompacted(state.snapshot()));
        latestSnapshotPosition = state.snapshot().position();
        appendedBytes = countBytes(entries);
    }

    private void performWrites() throws IOException {
        DiskWrite write = startWrite();
        if (write != null) {
            write.performWrite();
            finishWrite();
        }
    }

    private int countEntriesUpTo(long index) {
        return Math.toIntExact(index - snapshot.position().index());
    }

    private static long countBytes(List<RaftEntry> entries) {
        return entries.stream()
                .mapToLong(entry -> ENTRY_OVERHEAD_BYTES + entry.payload().length)
                .sum();
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
        RaftEndpoint candidate = state.getVotedFor();
        setHardState(hardState.withVote(
                state.getTerm(),
                candidate == null
                        ? HardState.NO_MEMBER
                        : getMembership().findId(MemberEndpoint.getAddress(candidate))));
        flush();
    }

    @Override
    public void persistLogEntries(List<LogEntry> logEntries) {
        List<RaftEntry> newEntries = MicroRaftModel.toEntries(logEntries, Long.MAX_VALUE);
        long firstIndex = logEntries.getFirst().getIndex();
        writes.addWrite(() -> storage.writeEntries(firstIndex, newEntries));
        entries.addAll(newEntries);
        newEntries.forEach(entry -> addMembership(entry.membership()));
        appendedBytes += countBytes(newEntries);
    }

    @Override
    public void truncateLogEntriesFrom(long firstIndex) {
        entries.subList(countEntriesUpTo(firstIndex - 1), entries.size()).clear();
        memberships.tailMap(firstIndex).clear();
        writes.addWrite(() -> storage.writeEntries(firstIndex, List.of()));
    }

    @Override
    public void flush() throws IOException {
        if (isSynchronous) {
            performWrites();
        }
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        lastChunkTerm = chunk.getTerm();
    }

    // Snapshots are stored whole by the methods above, and the members are part of the entries.

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void truncateLogEntriesUntil(long lastIndex) {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
}
