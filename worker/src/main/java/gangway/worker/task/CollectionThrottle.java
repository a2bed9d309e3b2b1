package gangway.worker.task;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one team's garbage from stalling the other teams, since a collection pauses them all. While collections take
 * over a fifth of the time, the team that fills the heap waits whenever another team has a query here. Thread-safe.
 * See journal/noisy-neighbors.md.
 */
public final class CollectionThrottle {
    private static final int TIME_PER_PAUSE_TIME = 5;

    /** Lets an occasional short pause pass. */
    private static final long MAX_CREDIT_NANOS = 250_000_000;

    /** The team runs freely while it is alone, and must not pay for that without limit. */
    private static final long MAX_DEBT_NANOS = 2_000_000_000;

    private final MemoryPool pool;
    private volatile @Nullable String throttledTeam;
    private volatile long endNanos = System.nanoTime();

    CollectionThrottle(MemoryPool pool) {
        this.pool = pool;
    }

    /** Follows the JVM's collections from now on. */
    public void watchCollectors() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener(
                            (notification, _) -> {
                                var collection = GarbageCollectionNotificationInfo.from(
                                        (CompositeData) notification.getUserData());
                                // A concurrent collector also reports its whole cycles.
                                if (!collection.getGcAction().endsWith("cycle")) {
                                    recordPause(
                                            TimeUnit.MILLISECONDS.toNanos(
                                                    collection.getGcInfo().getDuration()),
                                            System.nanoTime());
                                }
                            },
                            null,
                            null);
        }
    }

    synchronized void recordPause(long pauseNanos, long nowNanos) {
        long debtNanos =
                Math.max(endNanos - nowNanos, -pauseNanos - MAX_CREDIT_NANOS) + TIME_PER_PAUSE_TIME * pauseNanos;
        endNanos = nowNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
        throttledTeam = debtNanos > 0 ? pool.findDominantTeam() : null;
    }

    boolean mustWait(String team) {
        return team.equals(throttledTeam) && endNanos - System.nanoTime() > 0 && pool.hasQueryOfOtherTeam(team);
    }
}
