package gangway.worker.task;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import gangway.columnar.SqlState;
import gangway.engine.context.Quota;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import org.jspecify.annotations.Nullable;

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
    private final Multiset<String> queriesByTeam = ConcurrentHashMultiset.create();
    private final CollectionThrottle throttle = new CollectionThrottle(this);
    private final DriverLimit driverLimit = new DriverLimit();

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
        queriesByTeam.add(owner.team());
        return new QueryMemory(owner.team(), shared.openAccount(owner), bytesPerPermit * permitCount);
    }

    public CollectionThrottle getThrottle() {
        return throttle;
    }

    @Nullable
    String findDominantTeam() {
        return shared.findDominantTeam(spillThresholdBytes / 8);
    }

    DriverLimit getDriverLimit() {
        return driverLimit;
    }

    boolean hasQueryOfOtherTeam(String team) {
        return queriesByTeam.elementSet().stream().anyMatch(other -> !other.equals(team));
    }

    /** Returns whether queries have borrowed half of the memory at which they spill. */
    public boolean isHalfFull() {
        return 2 * getBorrowedBytes() >= spillThresholdBytes;
    }

    public long getBorrowedBytes() {
        return shared.getReservedBytes();
    }

    /** The memory of one query. Its account holds what exceeds the guaranteed bytes. */
    public final class QueryMemory implements Quota, AutoCloseable {
        private final String team;
        private final SharedResource.Account account;
        private final long guaranteedBytes;
        private long usedBytes;
        private boolean isClosed;

        private QueryMemory(String team, SharedResource.Account account, long guaranteedBytes) {
            this.team = team;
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
        public synchronized void close() {
            if (!isClosed) {
                isClosed = true;
                queriesByTeam.remove(team);
            }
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
