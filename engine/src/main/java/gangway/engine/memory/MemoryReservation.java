package gangway.engine.memory;

/** The memory of one data structure. Not thread-safe. */
public final class MemoryReservation {
    /** Sizes are rounded down to a multiple of this, so that most calls change nothing. */
    private static final long RESOLUTION_BYTES = 4 << 10;
    /** A structure of up to this size may overdraw the quota, because spilling it would gain little. */
    private static final long MAX_OVERDRAWING_BYTES = 1 << 20;
    /** A larger structure always spills, which keeps its arrays within the range of an int. */
    private static final long MAX_IN_MEMORY_BYTES = 1L << 31;

    private final TaskMemory task;
    private long granuleBytes;
    private long remainderBytes;

    MemoryReservation(TaskMemory task) {
        this.task = task;
    }

    /**
     * Sets the size to {@code byteCount}, or returns false and keeps the previous size if the caller should spill. A
     * structure below one granule is never told to spill, and is treated as in {@link #resize}.
     */
    public boolean tryResize(long byteCount) {
        long increase = (byteCount & -TaskMemory.GRANULE_BYTES) - granuleBytes;
        if (increase > 0) {
            if (byteCount > MAX_IN_MEMORY_BYTES || !task.tryReserve(increase, byteCount <= MAX_OVERDRAWING_BYTES)) {
                return false;
            }
            granuleBytes += increase;
        }
        resize(byteCount);
        return true;
    }

    /** Sets the size of a structure that cannot spill to {@code byteCount}, or throws SQLSTATE 53200. */
    public void resize(long byteCount) {
        long keptBytes = Math.min(granuleBytes, byteCount & -TaskMemory.GRANULE_BYTES);
        setSize(keptBytes, (byteCount - keptBytes) & -RESOLUTION_BYTES);
    }

    /** Lowers the size to at most {@code byteCount}. */
    public void shrink(long byteCount) {
        resize(Math.min(byteCount, granuleBytes + remainderBytes));
    }

    /** Takes over the bytes of {@code other}, without a moment in which another query could reserve them. */
    public void absorbReservation(MemoryReservation other) {
        granuleBytes += other.granuleBytes;
        remainderBytes += other.remainderBytes;
        other.granuleBytes = 0;
        other.remainderBytes = 0;
    }

    public void release() {
        setSize(0, 0);
    }

    private void setSize(long newGranuleBytes, long newRemainderBytes) {
        if (newGranuleBytes != granuleBytes || newRemainderBytes != remainderBytes) {
            task.adjustBytes(newGranuleBytes - granuleBytes, newRemainderBytes - remainderBytes);
            granuleBytes = newGranuleBytes;
            remainderBytes = newRemainderBytes;
        }
    }
}
