package gangway.worker.task;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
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
        return new QueryMemory(owner, shared.openAccount(owner), bytesPerPermit * permitCount);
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

    /** The memory of one query. Its account holds what it uses or is guaranteed beyond the shares of its permits. */
    public final class QueryMemory implements Quota, AutoCloseable {
        private final ResourceOwner owner;
        private final SharedResource.Account account;
        private long guaranteedBytes;
        private long usedBytes;
        private boolean isClosed;

        private QueryMemory(ResourceOwner owner, SharedResource.Account account, long guaranteedBytes) {
            this.owner = owner;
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

        /**
         * Raises the guaranteed bytes to {@code byteCount}, or to a quarter of the limit for one query if that is less. Throws like
         * {@link #reserve}. A team above its share is refused before the overdraft is full, because queries that can no longer be
         * requeued need that.
         */
        synchronized void raiseGuarantee(long byteCount) {
            long maxBytes = shared.getLimits().maxAccountBytes();
            long newGuaranteedBytes = Math.min(byteCount, maxBytes / 4);
            long missingBytes = newGuaranteedBytes - Math.max(usedBytes, guaranteedBytes);
            if (missingBytes > 0 && !account.tryReserve(missingBytes, maxBytes)) {
                if (!owner.hasPriority() && !account.isWithinShare(missingBytes, maxBytes)) {
                    SqlError error = account.createShortageError();
                    owner.onRevoked().accept(error);
                    throw new SqlException(error);
                }
                account.reserve(missingBytes);
            }
            guaranteedBytes = Math.max(guaranteedBytes, newGuaranteedBytes);
        }

        @Override
        public synchronized void close() {
            if (!isClosed) {
                isClosed = true;
                queriesByTeam.remove(owner.team());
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
