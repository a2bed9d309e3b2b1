package gangway.engine.memory;

import gangway.engine.context.Quota;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of one data structure. Sizes are rounded down to a granule, so that small structures never touch the
 * shared quota. Not thread-safe.
 */
public final class MemoryReservation {
    private static final long GRANULE_BYTES = 256 << 10;
    /** A structure of up to this size may overdraw the quota, because spilling it would gain little. */
    private static final long MAX_OVERDRAWING_BYTES = 1 << 20;
    /** A larger structure always spills, which keeps its arrays within the range of an int. */
    private static final long MAX_IN_MEMORY_BYTES = 1L << 31;

    private final Quota quota;
    private final AtomicLong taskBytes;
    private long reservedBytes;

    MemoryReservation(Quota quota, AtomicLong taskBytes) {
        this.quota = quota;
        this.taskBytes = taskBytes;
    }

    /** Sets the size to {@code byteCount}, or returns false and keeps the previous size if the caller should spill. */
    public boolean tryResize(long byteCount) {
        long increase = computeIncrease(byteCount);
        if (increase <= 0) {
            resize(byteCount);
            return true;
        }
        boolean isGranted = byteCount <= MAX_OVERDRAWING_BYTES
                ? quota.tryOverdraw(increase)
                : byteCount <= MAX_IN_MEMORY_BYTES && quota.tryReserve(increase);
        if (!isGranted) {
            return false;
        }
        recordIncrease(increase);
        return true;
    }

    /** Sets the size of a structure that cannot spill to {@code byteCount}, or throws SQLSTATE 53200. */
    public void resize(long byteCount) {
        long increase = computeIncrease(byteCount);
        if (increase == 0) {
            return;
        }
        if (increase > 0) {
            quota.reserve(increase);
        } else {
            quota.release(-increase);
        }
        recordIncrease(increase);
    }

    /** Lowers the size to at most {@code byteCount}. */
    public void shrink(long byteCount) {
        resize(Math.min(byteCount, reservedBytes));
    }

    /** Takes over the bytes of {@code other}, without a moment in which another query could reserve them. */
    public void absorbReservation(MemoryReservation other) {
        reservedBytes += other.reservedBytes;
        other.reservedBytes = 0;
    }

    public void release() {
        resize(0);
    }

    private long computeIncrease(long byteCount) {
        return (byteCount & -GRANULE_BYTES) - reservedBytes;
    }

    private void recordIncrease(long increase) {
        reservedBytes += increase;
        taskBytes.addAndGet(increase);
    }
}
