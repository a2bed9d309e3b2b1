package gangway.control.query;

import gangway.control.protocol.Timeouts;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the nodes that have stopped sending keep-alives for one grant. That covers a paused or unreachable node, and
 * also a live node whose start message, end marker or report was lost. Thread-safe.
 *
 * <p>Time is counted in the caller's ticks, so that a pause of this process does not look like the silence of others.
 */
public final class SilenceDetector {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(200);
    public static final Duration TIMEOUT = Duration.ofSeconds(6 * Timeouts.WORKER_TIMEOUT_FACTOR);
    private static final long TIMEOUT_TICKS = countTicks(TIMEOUT);
    private static final int KEEP_ALIVE_TICKS = 3;
    private static final int MAX_KEEP_ALIVE_FACTOR = 8;
    private static final int INQUIRY_TICKS = 4 * KEEP_ALIVE_TICKS;

    /** See {@link #isInquiryDue}. */
    public static final int MAX_INQUIRED_PRODUCER_COUNT = 8;

    private static final int AGE_PER_LINK_TIMEOUT = 8;

    /** Beyond this age, half of a grant's time adds to its link timeout. A lost worker's death verdict ends the wait anyway. */
    private static final long OLD_GRANT_MILLIS = 4_000;

    private static final int NODES_PER_TIMEOUT = 5;
    private static final int MAX_TIMEOUT_FACTOR = 10;
    public static final Duration MAX_TIMEOUT = TIMEOUT.multipliedBy(MAX_TIMEOUT_FACTOR);

    private final Map<Integer, Integer> lastKeepAliveTicks = new HashMap<>();
    private final int timeoutFactor;
    private int tickCount;

    /**
     * The timeout grows with {@code nodeCount}: under congestion, some of many connections are in retransmission backoff
     * for seconds, and keep-alives queue behind pages. The managers still detect a dead worker in constant time.
     */
    public SilenceDetector(int nodeCount) {
        timeoutFactor = Math.clamp(nodeCount / NODES_PER_TIMEOUT, 1, MAX_TIMEOUT_FACTOR);
    }

    public static long countTicks(Duration duration) {
        return duration.toMillis() / TICK_INTERVAL.toMillis();
    }

    public Duration getTimeout() {
        return TIMEOUT.multipliedBy(timeoutFactor);
    }

    public synchronized void advanceTick() {
        tickCount++;
    }

    /** Returns whether the grant needs a keep-alive. All grants of a node count {@code nodeTickCount}, so that they share messages. */
    public synchronized boolean isKeepAliveDue(long nodeTickCount) {
        return isDue(nodeTickCount, 1);
    }

    /**
     * Returns whether that keep-alive also goes to the grant's other workers. The widest grants connect all pairs of workers, so
     * only every second one does, which is still six in each timeout.
     */
    public synchronized boolean isPeerKeepAliveDue(long nodeTickCount) {
        return isDue(nodeTickCount, timeoutFactor == MAX_TIMEOUT_FACTOR ? 2 : 1);
    }

    /**
     * Returns whether the last producers of each exchange get a keep-alive out of turn. If one has finished, its answer shows that
     * its end marker was lost, which a wide grant would otherwise learn only after 10 s.
     */
    public synchronized boolean isInquiryDue(long nodeTickCount) {
        return tickCount >= INQUIRY_TICKS && nodeTickCount % INQUIRY_TICKS == 0;
    }

    private boolean isDue(long nodeTickCount, int intervalCount) {
        int intervalTicks = intervalCount
                * KEEP_ALIVE_TICKS
                * Math.min(Integer.highestOneBit(timeoutFactor), MAX_KEEP_ALIVE_FACTOR);
        return tickCount >= intervalTicks && nodeTickCount % intervalTicks == 0;
    }

    /** Returns for how long the grant waits on a broken link. It grows with the work that a repetition would lose. */
    public Duration getLinkTimeout() {
        long ageMillis = getAge().toMillis();
        return Duration.ofMillis(Math.max(ageMillis / AGE_PER_LINK_TIMEOUT, (ageMillis - OLD_GRANT_MILLIS) / 2));
    }

    public synchronized Duration getAge() {
        return Duration.ofMillis(TICK_INTERVAL.toMillis() * tickCount);
    }

    public synchronized void recordKeepAlive(int nodeIndex) {
        lastKeepAliveTicks.put(nodeIndex, tickCount);
    }

    /** Returns the nodes that have been silent for the whole timeout. */
    public synchronized List<Integer> findSilentNodes(Collection<Integer> nodeIndexes) {
        long expiredTick = tickCount - TIMEOUT_TICKS * timeoutFactor;
        return expiredTick <= 0
                ? List.of()
                : nodeIndexes.stream()
                        .filter(nodeIndex -> lastKeepAliveTicks.getOrDefault(nodeIndex, 0) < expiredTick)
                        .toList();
    }
}
