package gangway.worker.task;

import gangway.columnar.SqlState;
import gangway.engine.context.Quota;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;

/**
 * Divides a worker's query memory. Thread-safe.
 *
 * <p>An eighth buffers exchanges. An eighth is split evenly among the thread slots, so that each permit brings a share
 * that no other query can take. Teams share the rest, and spill when it runs out. Allocations that can't be spilled may
 * overdraw the pool by a quarter, of which one query gets at most half.
 */
public final class MemoryPool {
    private final long bytesPerPermit;
    private final long spillThresholdBytes;
    private final SharedResource shared;

    public MemoryPool(long memoryBytes, int threadCapacity) {
        bytesPerPermit = memoryBytes / 8 / threadCapacity;
        spillThresholdBytes = memoryBytes - getExchangeBytes(memoryBytes) - bytesPerPermit * threadCapacity;
        shared = new SharedResource(new SharedResource.Limits(
                "query memory",
                SqlState.OUT_OF_MEMORY,
                spillThresholdBytes + memoryBytes / 4,
                spillThresholdBytes + memoryBytes / 8,
                "An administrator can increase the workers' --memory."));
    }

    public static long getExchangeBytes(long memoryBytes) {
        return memoryBytes / 8;
    }

    public QueryMemory openQuery(ResourceOwner owner, int permitCount) {
        return new QueryMemory(shared.openAccount(owner), bytesPerPermit * permitCount);
    }

    public long getBorrowedBytes() {
        return shared.getReservedBytes();
    }

    /** The memory of one query. Its account holds what exceeds the guaranteed bytes. */
    public final class QueryMemory implements Quota, AutoCloseable {
        private final SharedResource.Account account;
        private final long guaranteedBytes;
        private long usedBytes;

        private QueryMemory(SharedResource.Account account, long guaranteedBytes) {
            this.account = account;
            this.guaranteedBytes = guaranteedBytes;
        }

        @Override
        public boolean tryReserve(long byteCount) {
            return tryBorrow(byteCount, spillThresholdBytes);
        }

        @Override
        public boolean tryOverdraw(long byteCount) {
            return tryBorrow(byteCount, shared.getLimits().maxAccountBytes());
        }

        @Override
        public synchronized void reserve(long byteCount) {
            long missingBytes = computeAccountChange(byteCount);
            if (missingBytes > 0) {
                account.reserve(missingBytes);
            }
            usedBytes += byteCount;
        }

        @Override
        public synchronized void release(long byteCount) {
            account.release(-computeAccountChange(-byteCount));
            usedBytes -= byteCount;
        }

        @Override
        public void close() {
            account.close();
        }

        private synchronized boolean tryBorrow(long byteCount, long maxTotalBytes) {
            long missingBytes = computeAccountChange(byteCount);
            if (missingBytes > 0 && !account.tryReserve(missingBytes, maxTotalBytes)) {
                return false;
            }
            usedBytes += byteCount;
            return true;
        }

        private long computeAccountChange(long addedBytes) {
            return Math.max(usedBytes + addedBytes, guaranteedBytes) - Math.max(usedBytes, guaranteedBytes);
        }
    }
}
