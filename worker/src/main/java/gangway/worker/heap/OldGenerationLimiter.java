package gangway.worker.heap;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;

/**
 * Requests a full collection when the old generation is about to grow although it holds mostly garbage. The parallel collector
 * would first grow it to {@code -Xmx}, however little is live. Confined to the JVM's notification thread.
 */
public final class OldGenerationLimiter {
    /** The used bytes over those that survived the last full collection. It bounds the cost for each promoted byte. */
    private static final int MIN_GROWTH_FACTOR = 2;

    private long previousUsedBytes;

    /** A decaying maximum of the promoted bytes, with a margin. */
    private long expectedPromotionBytes;

    private OldGenerationLimiter() {}

    /** Has no effect under another collector. */
    public static void install() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("PS Old Gen")) {
                new OldGenerationLimiter().watchPool(pool);
            }
        }
    }

    private void watchPool(MemoryPoolMXBean pool) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector).addNotificationListener((_, _) -> collectIfDue(pool), null, null);
        }
    }

    private void collectIfDue(MemoryPoolMXBean pool) {
        MemoryUsage usage = pool.getUsage();
        long promotedBytes = usage.getUsed() - previousUsedBytes;
        previousUsedBytes = usage.getUsed();
        expectedPromotionBytes = Math.max(promotedBytes * 9 / 8, expectedPromotionBytes * 7 / 8);
        if (promotedBytes > 0
                && usage.getUsed() + expectedPromotionBytes > usage.getCommitted()
                && usage.getCommitted() < usage.getMax()
                && usage.getUsed()
                        >= MIN_GROWTH_FACTOR * pool.getCollectionUsage().getUsed()) {
            System.gc();
        }
    }
}
