package gangway.coordinator.state;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import gangway.planner.TeamPermits;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The coordinator heap that one session uses, charged to the team for which it acts. If another team needs the memory,
 * the session is terminated. Thread-safe.
 */
public final class SessionMemory implements AutoCloseable {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);

    /** From this size, an allocation waits until its team holds little, which leaves memory for running it. */
    private static final long LARGE_ALLOCATION_BYTES = 8 << 20;

    /** A message is held in the receive buffer, and as the text of its script, its statement and its cache key. */
    private static final int HEAP_BYTES_PER_MESSAGE_BYTE = 4;

    /**
     * The heap of all sessions. Messages have a resource of their own, because a session holds its message while it waits
     * for statement memory.
     *
     * @param localQueries limits the large queries without a ticket that run at once
     */
    public record Resources(
            SharedResource messages,
            SharedResource statements,
            TeamPermits localQueries,
            DefinitionLimits definitions,
            SnapshotMemory snapshots) {
        public static Resources create(long heapBytes) {
            String hint = "An administrator can increase the coordinator's heap.";
            long messageBytes = heapBytes / 4 / HEAP_BYTES_PER_MESSAGE_BYTE;
            return new Resources(
                    new SharedResource(new SharedResource.Limits(
                            "client messages", SqlState.OUT_OF_MEMORY, messageBytes, messageBytes, hint)),
                    new SharedResource(new SharedResource.Limits(
                            "session memory", SqlState.OUT_OF_MEMORY, heapBytes / 3, heapBytes / 4, hint)),
                    new TeamPermits(1, 8),
                    new DefinitionLimits(),
                    new SnapshotMemory(heapBytes / 4));
        }
    }

    private final Resources resources;
    private final Supplier<String> currentTeam;
    private final Cancellation cancellation;
    private final Consumer<SqlError> terminator;
    private final Table<SharedResource, String, SharedResource.Account> accounts = HashBasedTable.create();
    private final Queue<Allocation> statementAllocations = new ConcurrentLinkedQueue<>();
    private final LongAdder totalStatementBytes = new LongAdder();

    public SessionMemory(
            Resources resources,
            Supplier<String> currentTeam,
            Cancellation cancellation,
            Consumer<SqlError> terminator) {
        this.resources = resources;
        this.currentTeam = currentTeam;
        this.cancellation = cancellation;
        this.terminator = terminator;
    }

    /** Returns an empty allocation for a syntax tree, a prepared statement, a cursor or buffered rows. */
    public Allocation openAllocation() {
        return new Allocation(resources.statements());
    }

    /** Returns an empty allocation for the bytes of a client's message. */
    public Allocation openMessageAllocation() {
        return new Allocation(resources.messages());
    }

    /** Counts values that planning computes, until {@link #releaseStatement}. */
    public void reserveForStatement(long byteCount) {
        statementAllocations.add(openAllocation().resize(byteCount));
        totalStatementBytes.add(byteCount);
    }

    /** Returns all that {@link #reserveForStatement} has counted in this session, including what was released. */
    public long getTotalStatementBytes() {
        return totalStatementBytes.sum();
    }

    /** Returns what {@link #reserveForStatement} has counted for the current statement, which its plan may retain. */
    public long getStatementBytes() {
        return statementAllocations.stream()
                .mapToLong(allocation -> allocation.reservedBytes)
                .sum();
    }

    void releaseStatement() {
        for (Allocation allocation; (allocation = statementAllocations.poll()) != null; ) {
            allocation.close();
        }
    }

    public TeamPermits getLocalQueryPermits() {
        return resources.localQueries();
    }

    /** See {@link SnapshotMemory#reserveVersion}. */
    SnapshotMemory.Reservation reserveVersion(String team, Catalog catalog, Supplier<Catalog> latestCatalog) {
        return resources.snapshots().reserveVersion(team, catalog, latestCatalog, terminator);
    }

    /** Frees all allocations. */
    @Override
    public synchronized void close() {
        accounts.values().forEach(SharedResource.Account::close);
    }

    private synchronized SharedResource.Account getAccount(SharedResource resource) {
        return accounts.row(resource)
                .computeIfAbsent(currentTeam.get(), team -> resource.openAccount(new ResourceOwner(team, terminator)));
    }

    /** The memory of one object. Not thread-safe. */
    public final class Allocation implements AutoCloseable {
        private final SharedResource.Account account;
        private final long capacityBytes;
        private long reservedBytes;

        private Allocation(SharedResource resource) {
            account = getAccount(resource);
            capacityBytes = resource.getLimits().capacityBytes();
        }

        /** Sets the size to {@code byteCount}, or throws SQLSTATE 53200. */
        @CanIgnoreReturnValue
        public Allocation resize(long byteCount) {
            if (!tryResize(byteCount, capacityBytes)) {
                throw new SqlException(account.createShortageError());
            }
            return this;
        }

        /** Raises the size to {@code byteCount} if the memory is idle. */
        public boolean tryGrow(long byteCount) {
            if (byteCount <= reservedBytes) {
                return true;
            }
            boolean isReserved = account.tryReserve(byteCount - reservedBytes, capacityBytes / 2);
            if (isReserved) {
                reservedBytes = byteCount;
            }
            return isReserved;
        }

        /** Like {@link #resize}, but first waits for up to a minute for the team's other statements to end. */
        @CanIgnoreReturnValue
        public Allocation awaitResize(long byteCount) {
            long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
            long maxTeamBytes = byteCount < LARGE_ALLOCATION_BYTES ? capacityBytes : capacityBytes / 4;
            TeamCarriers.runBlocking(() -> {
                // The interval grows, so that thousands of waiting sessions cost little.
                for (int retryCount = 1;
                        !tryResize(byteCount, maxTeamBytes) && System.nanoTime() - deadlineNanos < 0;
                        retryCount++) {
                    cancellation.throwIfCanceled();
                    Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL.multipliedBy(Math.min(retryCount, 20)));
                }
            });
            return resize(byteCount);
        }

        @Override
        public void close() {
            resize(0);
        }

        private boolean tryResize(long byteCount, long maxTeamBytes) {
            if (byteCount < reservedBytes) {
                account.release(reservedBytes - byteCount);
            } else if (byteCount > reservedBytes
                    && !account.tryReserveRequired(byteCount - reservedBytes, maxTeamBytes)) {
                return false;
            }
            reservedBytes = byteCount;
            return true;
        }
    }
}
