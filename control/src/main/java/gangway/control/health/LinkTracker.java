package gangway.control.health;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.control.protocol.Timeouts;
import gangway.control.query.SilenceDetector;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node probes its links to the workers that it waits for, and when such a link is broken or slow. Not
 * thread-safe.
 *
 * <p>Time is counted in ticks of {@link SilenceDetector#TICK_INTERVAL}, so that a pause of this process breaks no link.
 * The probe timeout follows the longest recent silence that ended by itself, so it is long on a cold or congested
 * cluster, and is at least the {@link StallTolerance}. See journal/worker-health.md.
 */
public final class LinkTracker {
    /** The probe timeout of a new process, and the longest that follows from earlier silences. */
    public static final Duration MAX_TIMEOUT = Duration.ofSeconds(3 * Timeouts.WORKER_TIMEOUT_FACTOR);

    static final long SILENT_TICKS_BEFORE_PROBE = 2 * Timeouts.WORKER_TIMEOUT_FACTOR;
    static final long MIN_TIMEOUT_TICKS = 2 * Timeouts.WORKER_TIMEOUT_FACTOR;
    static final long MAX_TIMEOUT_TICKS = SilenceDetector.countTicks(MAX_TIMEOUT);
    static final long PROBE_INTERVAL_TICKS = 5;
    static final long SILENT_HOST_TIMEOUT_TICKS = Timeouts.WORKER_TIMEOUT_FACTOR;
    private static final int MIN_SILENT_HOST_LINK_COUNT = 2;

    /** Most links of a wide shuffle are silent, so only a sample is probed until some probes get no answer. */
    static final int MIN_PROBES_PER_TICK = 4;

    static final int MAX_PROBES_PER_TICK = 64;

    /**
     * All workers together probe one worker about this often at most. They all wait for a worker whose link is overloaded, and
     * its answers would otherwise displace its pages.
     */
    private static final int MAX_PROBES_PER_TARGET_AND_TICK = 20;

    /** Halves the timeout in 7 s of traffic. */
    private static final double TIMEOUT_DECAY_PER_TICK = 0.98;

    /** Halves the timeout of a host in 70 s of traffic, because a hypervisor that has stopped one host will stop others. */
    private static final double HOST_TIMEOUT_DECAY_PER_TICK = 0.998;

    /** Ends the probes of a worker that has left for good. */
    private static final long MAX_SILENT_TICKS = SilenceDetector.countTicks(Duration.ofMinutes(10));

    /** The I/O of a tracker. */
    public interface Network {
        /** Returns whether any byte has arrived from the worker since the previous tick. */
        boolean hasReceived(int workerIndex);

        /** Returns the worker's host, or null if it is that of this node. */
        @Nullable
        String findRemoteHost(int workerIndex);

        /** Returns the remote hosts from one of whose workers a byte has arrived since the previous tick. */
        Set<String> findHeardHosts();

        /** Returns whether this node has yet to read bytes of the worker, or to write a message although the socket is empty. */
        boolean hasLocalBacklog(int workerIndex);

        /** Returns whether the worker's kernel has accepted no connection, or has left bytes unacknowledged for {@code duration}. */
        boolean isKernelSilent(int workerIndex, Duration duration);

        /** The future fails if the connection is lost, or after {@link #MAX_TIMEOUT}. */
        Future<?> sendProbe(int workerIndex);
    }

    private static final class Link {
        long silentTicks;

        /** The part of {@link #silentTicks} that follows the first probe, without the ticks with a local backlog. */
        long unansweredTicks;

        /** The latest of those ticks in which this node has heard other hosts, but never the worker's. */
        long hostSilentTicks;

        @Nullable
        Future<?> probe;

        long probeAgeTicks;
        boolean isSlow;
        boolean isHostSilent;
    }

    private final Network network;
    private final boolean isWorker;

    /** The tick of the latest probe, for each worker that was ever watched. */
    private final Map<Integer, Long> probeTicksByWorker = new HashMap<>();

    private long tickCount;

    /** Worker indexes are dense, so the highest one that was watched estimates the size of the cluster. */
    private int workerCount;

    /** In order of creation, so that the longest silence is probed first. */
    private final Map<Integer, Link> linksByWorker = new LinkedHashMap<>();

    private double timeoutTicks = (double) MAX_TIMEOUT_TICKS;

    private double hostTimeoutTicks = (double) SILENT_HOST_TIMEOUT_TICKS;

    /** A coordinator is often the only node that waits for a worker, so only the tracker of a worker limits its probes of one link. */
    public LinkTracker(Network network, boolean isWorker) {
        this.isWorker = isWorker;
        this.network = network;
    }

    /** Watches the link until a byte arrives or, once it has needed a probe, until one is answered in time. */
    public void watchLink(int workerIndex) {
        linksByWorker.computeIfAbsent(workerIndex, _ -> {
            probeTicksByWorker.putIfAbsent(workerIndex, Long.MIN_VALUE);
            workerCount = Math.max(workerCount, workerIndex + 1);
            return new Link();
        });
    }

    public void forgetLink(int workerIndex) {
        linksByWorker.remove(workerIndex);
    }

    public void advanceTick() {
        tickCount++;
        boolean hasHealthyLink =
                linksByWorker.entrySet().removeIf(entry -> !updateLink(entry.getKey(), entry.getValue()));
        markSilentHosts();
        if (hasHealthyLink) {
            timeoutTicks = Math.max((double) MIN_TIMEOUT_TICKS, TIMEOUT_DECAY_PER_TICK * timeoutTicks);
            hostTimeoutTicks =
                    Math.max((double) SILENT_HOST_TIMEOUT_TICKS, HOST_TIMEOUT_DECAY_PER_TICK * hostTimeoutTicks);
        }
        sendProbes();
    }

    private void sendProbes() {
        // A link that has long been broken is no sign of a new fault, and stays broken for as long as its worker is
        // away.
        long suspectCount = linksByWorker.values().stream()
                .filter(link -> (link.unansweredTicks > 0 || link.isSlow) && link.unansweredTicks < MAX_TIMEOUT_TICKS)
                .count();
        long remainingCount = Math.min(MAX_PROBES_PER_TICK, MIN_PROBES_PER_TICK * (1 + 2 * suspectCount));
        long latestAllowedTick = tickCount - getMinProbeIntervalTicks();
        for (Map.Entry<Integer, Link> entry : linksByWorker.entrySet()) {
            Link link = entry.getValue();
            if (needsProbe(link)
                    && (link.probe != null || probeTicksByWorker.getOrDefault(entry.getKey(), 0L) <= latestAllowedTick)
                    && (link.unansweredTicks >= MAX_TIMEOUT_TICKS || remainingCount-- > 0)) {
                link.probe = network.sendProbe(entry.getKey());
                link.probeAgeTicks = 0;
                probeTicksByWorker.put(entry.getKey(), tickCount);
            }
        }
    }

    /** Returns the time after an answered probe in which its link gets no other. */
    private long getMinProbeIntervalTicks() {
        return isWorker ? probeTicksByWorker.size() / MAX_PROBES_PER_TARGET_AND_TICK : 0;
    }

    public int getWorkerCount() {
        return workerCount;
    }

    /** Returns the workers that have sent no byte for the timeout after a probe, or for {@code minTimeout} if that is longer. */
    public Set<Integer> findBrokenLinks(Duration minTimeout) {
        return findUnansweredLinks(
                minTimeout, Math.max(Math.round(timeoutTicks), StallTolerance.getProcessTicks(workerCount)));
    }

    /** Like {@link #findBrokenLinks}, but without the tolerance of a process, for a reaction that discards no work. */
    public Set<Integer> findSilentLinks(Duration minTimeout) {
        return findUnansweredLinks(minTimeout, Math.round(timeoutTicks));
    }

    /** Returns whether the worker's kernel acknowledges what this node sends, so that the network is not the cause of its silence. */
    public boolean isAcknowledging(int workerIndex) {
        return !network.isKernelSilent(workerIndex, SilenceDetector.TICK_INTERVAL);
    }

    private Set<Integer> findUnansweredLinks(Duration minTimeout, long processTimeoutTicks) {
        long minTicks = SilenceDetector.countTicks(minTimeout);
        return Set.copyOf(Maps.filterValues(
                        linksByWorker,
                        link -> link.unansweredTicks >= Math.max(minTicks, link.isHostSilent ? 1 : processTimeoutTicks))
                .keySet());
    }

    /** Returns the workers whose latest probe was late, except those that {@code findBrokenLinks(MAX_TIMEOUT)} returns. */
    public Set<Integer> findSlowLinks() {
        return Set.copyOf(Sets.difference(
                Maps.filterValues(linksByWorker, link -> link.isSlow).keySet(), findBrokenLinks(MAX_TIMEOUT)));
    }

    /**
     * Congestion and collections silence single connections, so a host none of whose workers answer needs no long timeout. This
     * node must hear another host meanwhile, because it may be the one that is late.
     */
    private void markSilentHosts() {
        Supplier<Set<String>> heardHosts = Suppliers.memoize(network::findHeardHosts);
        Map<String, Map<Integer, Link>> linksByHost = new HashMap<>();
        linksByWorker.forEach((workerIndex, link) -> {
            link.isHostSilent &= link.unansweredTicks > 0;
            String host = network.findRemoteHost(workerIndex);
            if (host == null) {
                return;
            }
            linksByHost.computeIfAbsent(host, _ -> new HashMap<>()).put(workerIndex, link);
            if (link.unansweredTicks == 0 || heardHosts.get().contains(host)) {
                link.hostSilentTicks = 0;
            } else if (!heardHosts.get().isEmpty()) {
                link.hostSilentTicks = Math.min(link.hostSilentTicks + 1, link.unansweredTicks);
            }
        });
        for (Map<Integer, Link> links : linksByHost.values()) {
            if (isHostSilent(links)) {
                links.values().forEach(link -> link.isHostSilent = true);
            }
        }
    }

    /** One link suffices only without TCP acknowledgements, which a kernel sends however busy the process is. */
    private boolean isHostSilent(Map<Integer, Link> links) {
        long minTicks = Math.max(Math.round(hostTimeoutTicks), StallTolerance.getSilentHostTicks(workerCount));
        if (links.size() == 1) {
            Map.Entry<Integer, Link> only = Iterables.getOnlyElement(links.entrySet());
            long silentTicks = only.getValue().hostSilentTicks;
            return silentTicks >= Math.max(minTicks, MIN_TIMEOUT_TICKS)
                    && network.isKernelSilent(only.getKey(), SilenceDetector.TICK_INTERVAL.multipliedBy(silentTicks));
        }
        return links.values().stream()
                                .filter(link -> link.hostSilentTicks >= minTicks)
                                .count()
                        >= MIN_SILENT_HOST_LINK_COUNT
                && links.values().stream().allMatch(link -> link.silentTicks >= SILENT_TICKS_BEFORE_PROBE);
    }

    /** Returns whether the link still needs to be watched. */
    private boolean updateLink(int workerIndex, Link link) {
        boolean hasReceived = network.hasReceived(workerIndex);
        if (hasReceived && link.unansweredTicks < MAX_TIMEOUT_TICKS) {
            timeoutTicks = Math.clamp(2.0 * link.unansweredTicks, timeoutTicks, (double) MAX_TIMEOUT_TICKS);
            if (link.isHostSilent) {
                hostTimeoutTicks =
                        Math.clamp(2.0 * (link.unansweredTicks + 1), hostTimeoutTicks, (double) MAX_TIMEOUT_TICKS);
            }
        }
        link.silentTicks = hasReceived ? 0 : link.silentTicks + 1;
        if (link.probe == null) {
            return !hasReceived;
        }
        if (hasReceived) {
            link.unansweredTicks = 0;
        } else if (!network.hasLocalBacklog(workerIndex)) {
            link.unansweredTicks++;
        }
        boolean isTimely = ++link.probeAgeTicks <= MIN_TIMEOUT_TICKS;
        if (link.probe.state() == Future.State.SUCCESS
                && (isTimely || link.probeAgeTicks < getMinProbeIntervalTicks())) {
            return false;
        }
        link.isSlow |= link.probeAgeTicks >= MIN_TIMEOUT_TICKS;
        return link.silentTicks < MAX_SILENT_TICKS;
    }

    private static boolean needsProbe(Link link) {
        return link.probe == null
                ? link.silentTicks >= SILENT_TICKS_BEFORE_PROBE
                : link.probe.state() == Future.State.SUCCESS
                        || (link.probe.isDone() && link.probeAgeTicks >= PROBE_INTERVAL_TICKS);
    }
}
