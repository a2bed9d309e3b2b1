package gangway.control.worker;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.protocol.LiveGrants;
import gangway.control.protocol.Timeouts;
import gangway.control.ticket.WorkerGrant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A worker's local ledger, which decides when a grant may start.
 *
 * <p>The manager reuses a grant's threads as soon as the grant is released. Either this worker had confirmed the grant,
 * and then a tombstone keeps it from starting again, or the release raised the worker's fence, and then every later
 * grant waits until a list of live grants has stopped the released one and its threads have exited.
 */
final class WorkerLedger {
    private static final SqlError RELEASED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the query's grant is no longer valid on a worker");

    /** A grant that waits for its fence or holds threads. */
    private static final class Entry {
        final WorkerGrant grant;
        long coordinatorHeardAtMillis;
        boolean isStopping;
        int splitIndex;

        /** Whether the grant holds its threads between two splits. */
        boolean isIdle;

        Entry(WorkerGrant grant, int splitIndex, long nowMillis) {
            this.grant = grant;
            this.splitIndex = splitIndex;
            coordinatorHeardAtMillis = nowMillis;
        }
    }

    private final int threadCapacity;
    private final Consumer<WorkerEffect> effects;
    private final Map<Long, Entry> waitingGrants = new LinkedHashMap<>();
    private final Map<Long, Entry> heldGrants = new LinkedHashMap<>();
    private final Set<Long> tombstones = new HashSet<>();

    private int workerIndex = -1;
    /** Grants below this index were made for an earlier boot, whose tombstones are lost. 0 until registered. */
    private long registrationIndex;
    /** The newest list. Its index is the {@code rejectIndex}. */
    private LiveGrants liveGrants = new LiveGrants(0, new long[0]);
    /** Every grant released up to this index has exited. */
    private long startIndex;

    private long violationCount;

    WorkerLedger(int threadCapacity, Consumer<WorkerEffect> effects) {
        this.threadCapacity = threadCapacity;
        this.effects = effects;
    }

    /** Applies a registration, which invalidates every earlier grant. */
    void applyRegistration(int newWorkerIndex, long newRegistrationIndex) {
        workerIndex = newWorkerIndex;
        registrationIndex = newRegistrationIndex;
        applyLiveGrants(new LiveGrants(newRegistrationIndex, new long[0]));
    }

    void applyLiveGrants(LiveGrants list) {
        if (list.stateIndex() < liveGrants.stateIndex()) {
            return;
        }
        liveGrants = list;
        // From here on the list itself rejects these grants, and so does every newer list.
        tombstones.removeIf(list::isReleased);
        for (Entry entry : List.copyOf(heldGrants.values())) {
            if (isInvalid(entry.grant.grantIndex())) {
                stopGrant(entry, RELEASED);
            }
        }
        advanceStartIndex();
    }

    void requestStart(WorkerGrant grant, int splitIndex, long nowMillis) {
        long grantIndex = grant.grantIndex();
        Entry held = heldGrants.get(grantIndex);
        if (held != null && held.isIdle && splitIndex > held.splitIndex) {
            held.isIdle = false;
            held.splitIndex = splitIndex;
            effects.accept(new WorkerEffect.StartSplit(grantIndex));
        }
        if (held != null || waitingGrants.containsKey(grantIndex)) {
            return;
        }
        Entry entry = new Entry(grant, splitIndex, nowMillis);
        if (!tryResolveStart(entry)) {
            waitingGrants.put(grantIndex, entry);
        }
    }

    void cancelGrant(long grantIndex, SqlError error) {
        Entry held = heldGrants.get(grantIndex);
        if (held != null) {
            stopGrant(held, error);
        } else if (waitingGrants.remove(grantIndex) != null) {
            rejectGrant(grantIndex, error);
        } else {
            confirmGrant(grantIndex);
        }
    }

    void onGrantExited(long grantIndex) {
        checkState(heldGrants.remove(grantIndex) != null, "grant %s exited but was not started", grantIndex);
        confirmGrant(grantIndex);
        if (startIndex < liveGrants.stateIndex()) {
            advanceStartIndex();
        }
    }

    void onSplitExited(long grantIndex) {
        Entry entry = requireNonNull(heldGrants.get(grantIndex));
        if (entry.isStopping) {
            onGrantExited(grantIndex);
        } else {
            entry.isIdle = true;
            effects.accept(new WorkerEffect.ReportSplit(grantIndex));
        }
    }

    void onCoordinatorHeard(int coordinatorId, long nowMillis) {
        for (Entry entry : Iterables.concat(heldGrants.values(), waitingGrants.values())) {
            if (entry.grant.coordinatorId() == coordinatorId) {
                entry.coordinatorHeardAtMillis = nowMillis;
            }
        }
    }

    void cancelGrantsOfSilentCoordinators(long nowMillis) {
        for (Entry entry : ImmutableList.copyOf(Iterables.concat(heldGrants.values(), waitingGrants.values()))) {
            long silenceMillis = nowMillis - entry.coordinatorHeardAtMillis;
            if (silenceMillis > Timeouts.LEASE_DURATION_MILLIS * Timeouts.WORKER_TIMEOUT_FACTOR) {
                String message =
                        "a worker received no heartbeat from the query's coordinator for " + silenceMillis + " ms";
                cancelGrant(entry.grant.grantIndex(), new SqlError(SqlState.SERIALIZATION_FAILURE, message));
            }
        }
    }

    long getRegistrationIndex() {
        return registrationIndex;
    }

    long getRejectIndex() {
        return liveGrants.stateIndex();
    }

    /** Returns the highest fence that a grant waits for, or 0 if none waits. */
    long getAwaitedFence() {
        long fence = 0;
        for (Entry entry : waitingGrants.values()) {
            fence = Math.max(fence, entry.grant.fence());
        }
        return fence;
    }

    boolean isFinished(long grantIndex) {
        return isInvalid(grantIndex) || tombstones.contains(grantIndex);
    }

    int getTombstoneCount() {
        return tombstones.size();
    }

    long getViolationCount() {
        return violationCount;
    }

    private void advanceStartIndex() {
        if (heldGrants.values().stream().noneMatch(entry -> isInvalid(entry.grant.grantIndex()))) {
            startIndex = liveGrants.stateIndex();
        }
        waitingGrants.values().removeIf(this::tryResolveStart);
    }

    private boolean isInvalid(long grantIndex) {
        return grantIndex < registrationIndex || liveGrants.isReleased(grantIndex);
    }

    /** Starts or rejects the grant, or returns false if it has to wait. */
    private boolean tryResolveStart(Entry entry) {
        if (registrationIndex == 0) {
            return false;
        }
        WorkerGrant grant = entry.grant;
        if (isFinished(grant.grantIndex()) || grant.workerIndex() != workerIndex) {
            rejectGrant(grant.grantIndex(), RELEASED);
            return true;
        }
        if (grant.fence() > startIndex) {
            return false;
        }
        if (isWithinLimits(grant)) {
            heldGrants.put(grant.grantIndex(), entry);
            effects.accept(new WorkerEffect.StartGrant(grant));
        } else {
            violationCount++;
            rejectGrant(
                    grant.grantIndex(),
                    new SqlError(
                            SqlState.INTERNAL_ERROR,
                            grant + " exceeds the worker's capacity or the team's thread_limit"));
        }
        return true;
    }

    /**
     * Checks the invariant; the protocol never lets it fail. The applicable limit is that of the team's newest grant,
     * because the manager checked that grant against all of the older ones.
     */
    private boolean isWithinLimits(WorkerGrant grant) {
        WorkerGrant newestGrant = grant;
        int totalThreads = grant.threadCount();
        int teamThreads = grant.threadCount();
        for (Entry entry : heldGrants.values()) {
            totalThreads += entry.grant.threadCount();
            if (entry.grant.team().equals(grant.team())) {
                teamThreads += entry.grant.threadCount();
                if (entry.grant.grantIndex() > newestGrant.grantIndex()) {
                    newestGrant = entry.grant;
                }
            }
        }
        return totalThreads <= threadCapacity && teamThreads <= newestGrant.threadLimit();
    }

    private void stopGrant(Entry entry, SqlError error) {
        if (!entry.isStopping) {
            entry.isStopping = true;
            effects.accept(new WorkerEffect.StopGrant(entry.grant.grantIndex(), error));
            if (entry.isIdle) {
                onGrantExited(entry.grant.grantIndex());
            }
        }
    }

    private void rejectGrant(long grantIndex, SqlError error) {
        effects.accept(new WorkerEffect.RejectGrant(grantIndex, error));
        confirmGrant(grantIndex);
    }

    private void confirmGrant(long grantIndex) {
        tombstones.add(grantIndex);
        effects.accept(new WorkerEffect.ConfirmGrant(grantIndex));
    }
}
