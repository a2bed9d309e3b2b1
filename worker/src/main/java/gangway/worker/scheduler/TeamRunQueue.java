package gangway.worker.scheduler;

import gangway.control.ticket.Grant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/** One team's runnable threads, by rank and earliest deadline, and the state by which a {@link RunQueue} orders the teams. */
final class TeamRunQueue<T> {
    static final long NOT_URGENT = Long.MAX_VALUE;

    /** After this much CPU time of short or ranked queries, the most overdue long one gets a slice, so that they cannot starve it. */
    private static final long MAX_SHORT_SERVICE_NANOS = 6_000_000;

    /** An urgent query restricts the others for at most this long after its start, because it may be waiting for its client. */
    private static final long MAX_RESTRICTION_NANOS = 250_000_000;

    private record Entry<T>(T thread, QueryDeadline query, int rank, long deadlineNanos) {}

    /** Whether the queries are those of the worker's warm-up, for which nobody waits. */
    final boolean isWarmUp;

    /** The CPU time used, divided by the weight. */
    double virtualNanos;

    /** The time at which the rate of a light team will have paid for all slices so far. */
    long paidAtNanos;

    /** The time at which the turns that the team has lent stop counting against its limit. */
    long loansExpireAtNanos;

    long lastTurnAtNanos;
    int runningCount;

    /** The part of {@link #runningCount} that belongs to urgent queries. */
    int urgentRunningCount;

    /** The unfinished long urgent queries that may still restrict the others. */
    private final Set<QueryDeadline> urgentQueries = new HashSet<>();

    private final PriorityQueue<Entry<T>> entries = new PriorityQueue<>((left, right) -> left.rank() != right.rank()
            ? Integer.compare(left.rank(), right.rank())
            : Long.compare(left.deadlineNanos(), right.deadlineNanos()));
    private long shortServiceNanos;
    private long committedNanos;
    private volatile double weight;

    /** The submission time of the first short ticket in the team's admission queue. */
    private volatile long shortTicketQueuedAtNanos = NOT_URGENT;

    TeamRunQueue(boolean isWarmUp, long nowNanos) {
        this.isWarmUp = isWarmUp;
        paidAtNanos = nowNanos;
        loansExpireAtNanos = nowNanos;
    }

    /** Records what the team's latest grant says about it. Unlike the other methods, it is thread-safe. */
    void updateStatus(double newWeight, long shortQueueAgeNanos, long nowNanos) {
        weight = newWeight;
        shortTicketQueuedAtNanos = shortQueueAgeNanos == 0 ? NOT_URGENT : nowNanos - shortQueueAgeNanos;
    }

    double getWeight() {
        return weight;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasQueuedShortTicket() {
        return shortTicketQueuedAtNanos != NOT_URGENT;
    }

    /** Returns the virtual time at which the next query's quantum ends, which stays the same while that query runs. */
    double getVirtualFinishNanos() {
        return virtualNanos + getNextQuery().getRemainingQuantumNanos() / weight;
    }

    /** Returns the rest of the quanta that the team has begun, and so has already waited for, up to one whole quantum. */
    long getCommittedNanos() {
        return Math.min(committedNanos, QueryDeadline.MAX_QUANTUM_NANOS);
    }

    QueryDeadline getNextQuery() {
        return entries.element().query();
    }

    boolean isNextThreadShort() {
        return getNextQuery().isShort();
    }

    /** Returns the submission time of the short query that waits for the team's next thread, or {@link #NOT_URGENT}. */
    long getUrgentSinceNanos() {
        QueryDeadline query = getNextQuery();
        if (query.isShort()) {
            return isWarmUp ? NOT_URGENT : query.getSubmittedAtNanos();
        }
        // The fair order keeps threads for short tickets, so they seldom wait for its long queries.
        return query.hasFairOrder() ? NOT_URGENT : shortTicketQueuedAtNanos;
    }

    /** Returns whether the next thread follows a recent urgent query in rank, and {@code threadLimit} such threads already run. */
    boolean isRestrictedByUrgentQuery(int threadLimit, long nowNanos) {
        if (urgentQueries.isEmpty()) {
            return false;
        }
        urgentQueries.removeIf(query -> nowNanos - query.getStartedAtNanos() >= MAX_RESTRICTION_NANOS);
        return !urgentQueries.isEmpty()
                && entries.element().rank() > Grant.URGENT_CPU_RANK
                && runningCount - urgentRunningCount >= threadLimit;
    }

    void addThread(T thread, QueryDeadline query) {
        if (query.isUrgent() && !query.isShort()) {
            urgentQueries.add(query);
        }
        entries.add(new Entry<>(thread, query, query.getRank(), query.getNanos()));
    }

    /** An overdue query gets only the team's own turns, because a borrowed one is for the query that others wait for. */
    T removeNextThread(boolean isBorrowedTurn, long nowNanos) {
        Entry<T> next = entries.element();
        if (shortServiceNanos >= MAX_SHORT_SERVICE_NANOS && !isBorrowedTurn) {
            shortServiceNanos = 0;
            next = entries.stream()
                    .filter(entry -> !entry.query().isShort() && entry.deadlineNanos() - nowNanos <= 0)
                    .min(Comparator.comparingLong(Entry::deadlineNanos))
                    .orElse(next);
        }
        entries.remove(next);
        return next.thread();
    }

    void chargeService(QueryDeadline query, long cpuNanos, long nowNanos) {
        committedNanos -= query.getCommittedNanos();
        query.chargeService(cpuNanos, nowNanos);
        committedNanos += query.getCommittedNanos();
        virtualNanos += cpuNanos / weight;
        shortServiceNanos += query.isShort() || query.getRank() > 0 ? cpuNanos : 0;
    }

    /** Moves the remaining threads of {@code query} to the front. */
    void finishQuery(QueryDeadline query, long nowNanos) {
        committedNanos -= query.getCommittedNanos();
        query.resetDeadline(nowNanos);
        urgentQueries.remove(query);
        for (Entry<T> entry : List.copyOf(entries)) {
            if (entry.query().equals(query)) {
                entries.remove(entry);
                addThread(entry.thread(), query);
            }
        }
    }
}
