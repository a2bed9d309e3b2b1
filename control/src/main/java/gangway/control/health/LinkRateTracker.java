package gangway.control.health;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Sets;
import gangway.control.query.SilenceDetector;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.Set;

/**
 * Decides on a worker whether its host's link is saturated at a far lower rate than other hosts reach. Not thread-safe. See
 * journal/slow-links.md.
 */
public final class LinkRateTracker {
    static final int MIN_RATE_RATIO = 3;

    /** With less, the link delays no query for long. */
    static final Duration MIN_BACKLOG = Duration.ofMillis(500);

    /** The peers of a slow host soon have a backlog and a low rate too, but late acknowledgements only from that host. */
    static final int MIN_LATE_HOST_COUNT = 3;

    private static final int LATE_PER_TIMELY_ACKNOWLEDGEMENT = 4;

    /** A slow host throttles all others within seconds, so it is compared with their highest rates in this time. */
    private static final Duration PEAK_RETENTION = Duration.ofSeconds(5);

    /** A longer time for two ticks means that this process was paused, which lowers the rate too. */
    private static final long MAX_INTERVAL_NANOS = 3 * SilenceDetector.TICK_INTERVAL.toNanos();

    /** A worker that computes this much is not limited by its link, and reads acknowledgements late. */
    private static final double MAX_CPU_FRACTION = 0.5;

    /** The state of the host's link. */
    public enum State {
        NORMAL,
        /** The host's rate is low, and its acknowledgements are late or missing. The cause may be another host. */
        LOW_RATE,
        SLOW_LINK
    }

    /**
     * The acknowledgements of pages since the previous tick. One is late only while the host loses packets.
     *
     * @param lateHosts the senders of the late ones
     */
    public record Acknowledgements(int timelyCount, int lateCount, Set<String> lateHosts) {}

    /**
     * The observations of one tick. The byte counts are the totals of the host's network interfaces.
     *
     * @param cpuNanosPerCore the total CPU time of the process, divided by the worker's cores
     * @param backlogNanos the time that the waiting pages need to leave
     */
    public record Sample(
            long clockNanos,
            long cpuNanosPerCore,
            long sentBytes,
            long receivedBytes,
            long backlogNanos,
            Acknowledgements acknowledgements) {}

    /** The two samples that precede the current one. */
    private final Queue<Sample> earlierSamples = EvictingQueue.create(2);

    private final Queue<Long> recentRates = EvictingQueue.create((int) SilenceDetector.countTicks(PEAK_RETENTION));

    /** Takes one sample in each {@link SilenceDetector#TICK_INTERVAL}. {@code usualBytesPerSecond} is from {@link TrafficRates}. */
    public State addSample(Sample sample, long usualBytesPerSecond) {
        Sample first = earlierSamples.size() == 2 ? earlierSamples.remove() : null;
        Sample previous = earlierSamples.peek();
        earlierSamples.add(sample);
        if (first == null || previous == null) {
            return State.NORMAL;
        }
        long intervalNanos = sample.clockNanos() - first.clockNanos();
        long byteCount =
                Math.max(sample.sentBytes() - first.sentBytes(), sample.receivedBytes() - first.receivedBytes());
        long bytesPerSecond = Math.round(1e9 * (double) byteCount / (double) intervalNanos);
        recentRates.add(bytesPerSecond);
        // The totals fall when an interface is removed.
        if (intervalNanos > MAX_INTERVAL_NANOS
                || sample.cpuNanosPerCore() - first.cpuNanosPerCore() > MAX_CPU_FRACTION * intervalNanos
                || byteCount <= 0
                || !areMostLate(previous.acknowledgements(), sample.acknowledgements())
                || bytesPerSecond > usualBytesPerSecond / MIN_RATE_RATIO) {
            return State.NORMAL;
        }
        boolean hasBacklog = Math.min(previous.backlogNanos(), sample.backlogNanos()) >= MIN_BACKLOG.toNanos();
        Set<String> lateHosts = Sets.union(
                previous.acknowledgements().lateHosts(),
                sample.acknowledgements().lateHosts());
        return hasBacklog && lateHosts.size() >= MIN_LATE_HOST_COUNT ? State.SLOW_LINK : State.LOW_RATE;
    }

    /** Discards the samples, because no more follow until the next query. */
    public void clear() {
        earlierSamples.clear();
        recentRates.clear();
    }

    public long getPeakBytesPerSecond() {
        return recentRates.isEmpty() ? 0 : Collections.max(recentRates);
    }

    private static boolean areMostLate(Acknowledgements first, Acknowledgements second) {
        return first.lateCount() + second.lateCount()
                >= LATE_PER_TIMELY_ACKNOWLEDGEMENT * (first.timelyCount() + second.timelyCount());
    }
}
