package gangway.worker.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.control.health.LinkRateTracker.Acknowledgements;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Adapts the size of a {@link SendWindow}, so that half of its messages arrive within a target delay. The window then holds
 * what the worker's share of the network carries in that time, whatever the link's rate and however many workers share it. While
 * the host loses no packets, the window only grows. Not thread-safe.
 */
final class WindowSize {
    /** The delay that a message may have beyond the shortest to its peer. */
    static final Duration TARGET_DELAY = Duration.ofMillis(60);

    static final long INITIAL_BYTES = 128 << 10;
    private static final long MIN_BYTES = 32 << 10;
    private static final long MAX_BYTES_PER_CORE = 2 << 20;

    /** Lets a peer's base delay follow a change of its route. */
    private static final long BASE_DELAY_DRIFT_NANOS = 50_000;

    private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int TIMEOUT_TO_DELAY_RATIO = 4;

    private final long maxBytes;
    private final Map<NodeAddress, Long> baseDelayNanosByPeer = new HashMap<>();
    private final Set<String> congestedHosts = new HashSet<>();
    private final Multiset<String> lateHosts = HashMultiset.create();
    private int timelyCount;
    private long byteCount = INITIAL_BYTES;
    private long meanDelayNanos;

    WindowSize(int coreCount) {
        maxBytes = MAX_BYTES_PER_CORE * coreCount;
    }

    long getByteCount() {
        return byteCount;
    }

    long getMeanDelayNanos() {
        return meanDelayNanos;
    }

    /** Returns whether the latest message to {@code host} missed the target delay. */
    boolean isCongested(String host) {
        return congestedHosts.contains(host);
    }

    /** Returns the acknowledgements since the previous call. */
    Acknowledgements pollAcknowledgements() {
        var acknowledgements = new Acknowledgements(timelyCount, lateHosts.size(), Set.copyOf(lateHosts.elementSet()));
        timelyCount = 0;
        lateHosts.clear();
        return acknowledgements;
    }

    /** Returns the time after which unacknowledged bytes no longer count. */
    Duration getTimeout() {
        return Duration.ofNanos(
                Math.clamp(TIMEOUT_TO_DELAY_RATIO * meanDelayNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS));
    }

    /**
     * Adapts the size to one acknowledgement.
     *
     * @param wasLimiting whether the window was in use, since an idle one shows nothing about a larger one
     * @param hasRecentLoss whether the host loses packets. Otherwise a delay is a wait for a core, or a queue that does no harm.
     */
    void recordDelay(NodeAddress peer, long delayNanos, boolean wasLimiting, boolean hasRecentLoss) {
        meanDelayNanos += (Math.min(delayNanos, MAX_TIMEOUT_NANOS) - meanDelayNanos) / 16;
        long baseDelayNanos = baseDelayNanosByPeer.merge(
                peer, delayNanos, (base, delay) -> Math.min(base + BASE_DELAY_DRIFT_NANOS, delay));
        if (hasRecentLoss && delayNanos - baseDelayNanos > TARGET_DELAY.toNanos()) {
            congestedHosts.add(peer.host());
            lateHosts.add(peer.host());
            byteCount = Math.max(MIN_BYTES, byteCount - byteCount / 16);
            return;
        }
        congestedHosts.remove(peer.host());
        timelyCount++;
        if (wasLimiting) {
            // The constant part makes the windows of workers that share a link converge.
            byteCount = Math.min(maxBytes, byteCount + byteCount / 32 + MIN_BYTES / 16);
        }
    }
}
