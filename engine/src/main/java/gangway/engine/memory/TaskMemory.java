package gangway.engine.memory;

import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;

/**
 * The memory of one task. Structures that can spill request whole granules. All remainders are added up here, so that
 * any number of small structures is counted although none of them touches the shared quota. Thread-safe.
 */
final class TaskMemory {
    static final long GRANULE_BYTES = 256 << 10;
    /** These remainders are free, so that an ordinary task runs even while other queries hold all memory. */
    private static final long FREE_BYTES_PER_DRIVER = 1 << 20;

    /**
     * A large structure grows only if this much stays free, for the buffers that emit or spill it. The first driver relies on
     * the margin between the quota's limits instead.
     */
    private static final long SLACK_BYTES_PER_DRIVER = 4 << 20;

    private static final long MAX_SLACK_BYTES = 12 << 20;

    private final TaskContext context;
    private int driverCount;
    private long reservedBytes;
    /** Negative while free bytes are left. */
    private long remainderBytes;

    TaskMemory(TaskContext context) {
        this.context = context;
    }

    synchronized void addDriver() {
        driverCount++;
        adjustBytes(0, -FREE_BYTES_PER_DRIVER);
    }

    synchronized boolean tryReserve(long byteCount, boolean mayOverdraw) {
        Quota quota = context.getMemoryQuota();
        long slackBytes = mayOverdraw ? 0 : Math.clamp((driverCount - 1) * SLACK_BYTES_PER_DRIVER, 0, MAX_SLACK_BYTES);
        if (!(mayOverdraw ? quota.tryOverdraw(byteCount) : quota.tryReserve(byteCount + slackBytes))) {
            return false;
        }
        if (slackBytes > 0) {
            quota.release(slackBytes);
        }
        reservedBytes += byteCount;
        return true;
    }

    /** Changes the granules and the remainders by two amounts of any sign, or throws SQLSTATE 53200. */
    synchronized void adjustBytes(long granuleIncrease, long remainderIncrease) {
        long increase =
                granuleIncrease + computeCharge(remainderBytes + remainderIncrease) - computeCharge(remainderBytes);
        if (increase > 0) {
            context.getMemoryQuota().reserve(increase);
        } else if (increase < 0) {
            context.getMemoryQuota().release(-increase);
        }
        reservedBytes += increase;
        remainderBytes += remainderIncrease;
    }

    synchronized void releaseAll() {
        if (reservedBytes > 0) {
            context.getMemoryQuota().release(reservedBytes);
        }
        reservedBytes = 0;
        remainderBytes = 0;
    }

    private static long computeCharge(long remainderBytes) {
        return Math.max(0, remainderBytes) & -GRANULE_BYTES;
    }
}
