package gangway.worker.task;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.context.Quota;
import gangway.rpc.query.ByteQuota;

/**
 * Divides a worker's query memory. Thread-safe.
 *
 * <p>An eighth buffers exchanges. An eighth is split evenly among the thread slots, so that each permit brings a share
 * that no other query can take. Queries borrow the rest while it is free, and then spill. Allocations that can't be
 * spilled may overdraw the pool by a quarter, of which one query gets at most half.
 */
public final class MemoryPool {
    private final long memoryBytes;
    private final long bytesPerPermit;
    private final ByteQuota shared;
    private final ByteQuota overdraft;

    public MemoryPool(long memoryBytes, int threadCapacity) {
        this.memoryBytes = memoryBytes;
        bytesPerPermit = memoryBytes / 8 / threadCapacity;
        shared = new ByteQuota(memoryBytes - getExchangeBytes(memoryBytes) - bytesPerPermit * threadCapacity);
        overdraft = new ByteQuota(memoryBytes / 4);
    }

    public static long getExchangeBytes(long memoryBytes) {
        return memoryBytes / 8;
    }

    public QueryMemory openQuery(int permitCount) {
        return new QueryMemory(bytesPerPermit * permitCount);
    }

    public long getBorrowedBytes() {
        return shared.getReservedBytes() + overdraft.getReservedBytes();
    }

    /** The memory of one query. */
    public final class QueryMemory implements Quota, AutoCloseable {
        private final long guaranteedBytes;
        private long usedBytes;
        private long borrowedBytes;
        private long overdrawnBytes;

        private QueryMemory(long guaranteedBytes) {
            this.guaranteedBytes = guaranteedBytes;
        }

        @Override
        public synchronized boolean tryReserve(long byteCount) {
            long missingBytes = byteCount - getSpareBytes();
            if (missingBytes > 0) {
                if (!shared.tryReserve(missingBytes)) {
                    return false;
                }
                borrowedBytes += missingBytes;
            }
            usedBytes += byteCount;
            return true;
        }

        @Override
        public synchronized boolean tryOverdraw(long byteCount) {
            if (tryReserve(byteCount)) {
                return true;
            }
            long missingBytes = byteCount - getSpareBytes();
            if (overdrawnBytes + missingBytes > overdraft.getLimitBytes() / 2 || !overdraft.tryReserve(missingBytes)) {
                return false;
            }
            overdrawnBytes += missingBytes;
            usedBytes += byteCount;
            return true;
        }

        @Override
        public synchronized void reserve(long byteCount) {
            if (!tryOverdraw(byteCount)) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the query holds %s bytes and needs %s more, on a worker with %s bytes of query memory"
                                .formatted(usedBytes, byteCount - getSpareBytes(), memoryBytes),
                        "Increase the workers' --memory.");
            }
        }

        @Override
        public synchronized void release(long byteCount) {
            usedBytes -= byteCount;
            overdrawnBytes -= repaySpareBytes(overdraft, overdrawnBytes);
            borrowedBytes -= repaySpareBytes(shared, borrowedBytes);
        }

        @Override
        public synchronized void close() {
            release(usedBytes);
        }

        private long getSpareBytes() {
            return guaranteedBytes + borrowedBytes + overdrawnBytes - usedBytes;
        }

        private long repaySpareBytes(ByteQuota quota, long owedBytes) {
            long repaidBytes = Math.min(getSpareBytes(), owedBytes);
            if (repaidBytes > 0) {
                quota.release(repaidBytes);
            }
            return repaidBytes;
        }
    }
}
