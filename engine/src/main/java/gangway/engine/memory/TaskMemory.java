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
     * Reserved with the first large structure, so that the buffers that emit or spill it do not find the memory taken. The
     * first driver relies on the margin between the quota's limits instead.
     */
    private static final long PREPAID_BYTES_PER_DRIVER = 2 << 20;

    private final TaskContext context;
    private int driverCount;

    /** The least charge for the remainders. */
    private long prepaidBytes;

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
        long newPrepaidBytes = mayOverdraw ? prepaidBytes : Math.max(0, driverCount - 1) * PREPAID_BYTES_PER_DRIVER;
        long increase = byteCount + Math.max(0, newPrepaidBytes - computeCharge(remainderBytes));
        if (!(mayOverdraw ? quota.tryOverdraw(increase) : quota.tryReserve(increase))) {
            return false;
        }
        reservedBytes += increase;
        prepaidBytes = newPrepaidBytes;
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

    private long computeCharge(long byteCount) {
        return Math.max(prepaidBytes, byteCount) & -GRANULE_BYTES;
    }
}
