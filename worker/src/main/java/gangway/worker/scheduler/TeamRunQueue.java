package gangway.worker.scheduler;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** One team's runnable threads, by earliest deadline, and the state by which a {@link RunQueue} orders the teams. */
final class TeamRunQueue<T> {
    static final long NOT_URGENT = Long.MAX_VALUE;

    /** After this much of the team's CPU time, its oldest query gets a slice, so that shorter ones cannot starve it. */
    static final long OLDEST_QUERY_INTERVAL_NANOS = 8_000_000;

    /** A younger query gets no such slices, because it would hold its memory for much longer. */
    static final long MIN_STARVING_AGE_NANOS = 20_000_000_000L;

    private record Entry<T>(T thread, QueryDeadline query, long deadlineNanos) {}

    /** The CPU time used, divided by the weight. */
    double virtualNanos;

    /** The time at which the rate of a light team will have paid for all slices so far. */
    long paidAtNanos;

    /** The time at which the turns that the team has lent stop counting against its limit. */
    long loansExpireAtNanos;

    long lastTurnAtNanos;
    int runningCount;

    private final PriorityQueue<Entry<T>> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::deadlineNanos));
    private long serviceSinceOldestNanos;
    private volatile double weight;

    /** The submission time of the first short ticket in the team's admission queue. */
    private volatile long shortTicketQueuedAtNanos = NOT_URGENT;

    TeamRunQueue(long nowNanos) {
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

    boolean isNextThreadShort() {
        return entries.element().query().isShort();
    }

    /** Returns the submission time of the short query that waits for the team's next thread, or {@link #NOT_URGENT}. */
    long getUrgentSinceNanos() {
        return isNextThreadShort() ? entries.element().query().getSubmittedAtNanos() : shortTicketQueuedAtNanos;
    }

    void addThread(T thread, QueryDeadline query) {
        entries.add(new Entry<>(thread, query, query.getNanos()));
    }

    T removeNextThread(long nowNanos) {
        Entry<T> next = entries.element();
        if (serviceSinceOldestNanos >= OLDEST_QUERY_INTERVAL_NANOS) {
            serviceSinceOldestNanos = 0;
            Entry<T> oldest = Collections.min(
                    entries, Comparator.comparingLong(entry -> entry.query().getStartedAtNanos()));
            next = nowNanos - oldest.query().getStartedAtNanos() >= MIN_STARVING_AGE_NANOS ? oldest : next;
        }
        entries.remove(next);
        return next.thread();
    }

    void chargeService(long cpuNanos) {
        virtualNanos += cpuNanos / weight;
        serviceSinceOldestNanos += cpuNanos;
    }

    /** Moves the threads of {@code query} to its changed deadline. */
    void reorderThreads(QueryDeadline query) {
        for (Entry<T> entry : List.copyOf(entries)) {
            if (entry.query().equals(query)) {
                entries.remove(entry);
                addThread(entry.thread(), query);
            }
        }
    }
}
