package gangway.worker.task;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits the memory that a worker's drivers hold outside the {@link MemoryPool}. Thread-safe. */
final class DriverLimit {
    /** The uncounted buffers of a busy driver. */
    private static final long BYTES_PER_DRIVER = 1 << 20;

    /** Covers a driver that has no output yet, and the driver that produces its input. */
    static final long RESERVATION_BYTES = 2 * BYTES_PER_DRIVER;

    /** Lets an operator buffer whole pages for all of its partitions. With less it spills tiny pages, each with an uncounted descriptor. */
    static final long SPILL_GUARANTEE_BYTES = 8 << 20;

    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final AtomicInteger driverCount = new AtomicInteger();

    void adjustDriverCount(int increase) {
        driverCount.addAndGet(increase);
    }

    /** Returns whether a task may start a driver beyond its first. */
    boolean canAddDriver() {
        return driverCount.get() * BYTES_PER_DRIVER < heapBytes / 4;
    }

    /**
     * Returns whether a query that spills must hold {@link #SPILL_GUARANTEE_BYTES}, which requeues some such queries. Spilling implies
     * a full pool, beside which the heap has room for fewer drivers than {@link #requiresReservation} allows.
     */
    boolean requiresSpillGuarantee() {
        return driverCount.get() * BYTES_PER_DRIVER > heapBytes / 4;
    }

    /** Returns whether drivers without output must reserve {@link #RESERVATION_BYTES} as query memory, which requeues some of their queries. */
    boolean requiresReservation() {
        return driverCount.get() * BYTES_PER_DRIVER > heapBytes / 2;
    }
}
