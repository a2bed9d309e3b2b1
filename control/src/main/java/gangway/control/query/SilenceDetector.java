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
    public static final Duration TICK_INTERVAL = Duration.ofMillis(500);
    public static final Duration TIMEOUT = Duration.ofSeconds(6 * Timeouts.WORKER_TIMEOUT_FACTOR);
    private static final long TIMEOUT_TICKS = TIMEOUT.dividedBy(TICK_INTERVAL);
    private static final long OVERDUE_TICKS = 2 * Timeouts.WORKER_TIMEOUT_FACTOR;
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

    public Duration getTimeout() {
        return TIMEOUT.multipliedBy(timeoutFactor);
    }

    /** Counts a tick, and returns whether the grant is old enough to need keep-alives. */
    public synchronized boolean advanceTick() {
        return ++tickCount > 1;
    }

    public synchronized void recordKeepAlive(int nodeIndex) {
        lastKeepAliveTicks.put(nodeIndex, tickCount);
    }

    /** Returns the nodes that have been silent for the whole timeout. */
    public List<Integer> findSilentNodes(Collection<Integer> nodeIndexes) {
        return findNodes(nodeIndexes, TIMEOUT_TICKS * timeoutFactor);
    }

    /** Returns the nodes whose keep-alive is overdue, which justifies a probe of the link. */
    public List<Integer> findOverdueNodes(Collection<Integer> nodeIndexes) {
        return findNodes(nodeIndexes, OVERDUE_TICKS);
    }

    private synchronized List<Integer> findNodes(Collection<Integer> nodeIndexes, long maxSilentTicks) {
        return nodeIndexes.stream()
                .filter(nodeIndex -> tickCount - lastKeepAliveTicks.getOrDefault(nodeIndex, 0) > maxSilentTicks)
                .toList();
    }
}
