package gangway.coordinator.local;

import static com.google.common.base.Preconditions.checkState;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.ValueDomain;
import gangway.coordinator.state.SessionMemory;
import gangway.engine.MaterializedResults;
import gangway.engine.TaskExecution;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import gangway.plan.LocalPlan;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.planner.TeamPermits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Runs one local plan to completion on the calling thread. A plan that proves to be large waits for a permit, which
 * bounds the memory that such plans take together. */
public final class LocalExecution implements TaskContext, DriverContext, Quota {
    private static final long MAX_MEMORY_BYTES = 256L << 20;
    private static final long MAX_BYTES_WITHOUT_PERMIT = 256 << 10;
    private static final Duration TIME_SLICE = Duration.ofMillis(2);

    private final PlanNode root;
    private final ScanRequest request;
    private final EvaluationContext context;
    private final TeamPermits permits;
    private final SessionMemory.Allocation allocation;
    private final ComputeBudget budget = new ComputeBudget();
    private boolean hasPermit;
    private long reservedBytes;
    private long sliceStartNanos = System.nanoTime();

    private LocalExecution(PlanNode root, ScanRequest request, EvaluationContext context, SessionMemory memory) {
        permits = memory.getLocalQueryPermits();
        allocation = memory.openAllocation();
        this.root = root;
        this.request = request;
        this.context = context;
    }

    /** Returns the whole result in one batch, which the caller owns. */
    public static Batch runPlan(LocalPlan plan, ScanRequest request, EvaluationContext context, SessionMemory memory) {
        LocalExecution execution = new LocalExecution(plan.root(), request, context, memory);
        BatchBuilder result = new BatchBuilder(plan.getOutputTypes());
        try (MaterializedResults results = new MaterializedResults();
                TaskExecution task = new TaskExecution(plan.root(), new Partitioning.Result(), execution, results)) {
            // The first batch of generated rows may already be large, and would be held during the wait.
            if (plan.generatesRows()) {
                execution.acquirePermit();
            }
            task.runDriver(execution, (_, batch) -> {
                long previousBytes = result.getRetainedBytes();
                result.appendBatch(batch);
                execution.reserve(result.getRetainedBytes() - previousBytes);
            });
        } finally {
            execution.allocation.close();
            execution.releasePermit();
        }
        return result.build();
    }

    @Override
    public BatchSource openSource(PlanNode leaf) {
        PlanNode.VirtualScan scan = (PlanNode.VirtualScan) leaf;
        Map<String, ValueDomain> domains = ScanDomains.deriveDomains(root, scan);
        return new BatchSource() {
            @Override
            public void addDomain(int columnIndex, ValueDomain domain) {
                domains.putIfAbsent(ScanDomains.getColumnName(scan, columnIndex), domain);
            }

            @Override
            public BatchReader openReader(DriverContext driver) {
                return openScan(scan, request.withDomains(domains));
            }
        };
    }

    private BatchReader openScan(PlanNode.VirtualScan scan, ScanRequest scanRequest) {
        // A list of tickets is held whole, and its transfer delays the managers' grants on the same connection.
        if (scan.table().name().name().equals("tickets")
                && !scanRequest.domains().containsKey("ticket_id")) {
            acquirePermit();
        } else {
            releasePermit();
        }
        endSlice();
        Iterator<Batch> batches =
                request.virtualTables().readBatches(scan.table(), scan.columnIndexes(), scanRequest, context);
        sliceStartNanos = System.nanoTime();
        return () -> batches.hasNext() ? batches.next() : null;
    }

    @Override
    public Quota getMemoryQuota() {
        return this;
    }

    @Override
    public Quota getDiskQuota() {
        throw createMemoryError();
    }

    @Override
    public Path getSpillDirectory() {
        throw createMemoryError();
    }

    @Override
    public boolean tryReserve(long byteCount) {
        if (reservedBytes + byteCount > MAX_MEMORY_BYTES) {
            return false;
        }
        if (reservedBytes + byteCount > MAX_BYTES_WITHOUT_PERMIT) {
            acquirePermit();
        }
        allocation.resize(reservedBytes + byteCount);
        reservedBytes += byteCount;
        return true;
    }

    @Override
    public void reserve(long byteCount) {
        if (!tryReserve(byteCount)) {
            throw createMemoryError();
        }
    }

    @Override
    public void release(long byteCount) {
        reservedBytes -= byteCount;
        allocation.resize(reservedBytes);
    }

    @Override
    public SessionValues getSession() {
        return context.getSession();
    }

    @Override
    public void checkpoint() {
        context.checkpoint();
        if (System.nanoTime() - sliceStartNanos > TIME_SLICE.toNanos()) {
            acquirePermit();
            endSlice();

            sliceStartNanos = System.nanoTime();
        }
    }

    @Override
    public void sleep(long durationNanos) {
        releasePermit();
        endSlice();
        context.sleep(durationNanos);
        sliceStartNanos = System.nanoTime();
    }

    @Override
    public long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        return context.reserveSequenceValues(tableId, sequenceId, count);
    }

    @Override
    public @Nullable Object callServerFunction(String name, List<@Nullable Object> arguments) {
        return context.callServerFunction(name, arguments);
    }

    @Override
    public void awaitLatch(CountDownLatch latch) {
        checkState(latch.getCount() == 0, "the only driver of a local plan waits for another driver");
    }

    private void acquirePermit() {
        if (!hasPermit) {
            endSlice();
            permits.acquirePermit(context);
            hasPermit = true;
            sliceStartNanos = System.nanoTime();
        }
    }

    private void releasePermit() {
        if (hasPermit) {
            hasPermit = false;
            permits.releasePermit(context);
        }
    }

    private void endSlice() {
        budget.addSlice(System.nanoTime() - sliceStartNanos);
    }

    private static SqlException createMemoryError() {
        return new SqlException(
                SqlState.OUT_OF_MEMORY,
                "query without a ticket exceeds the limit of %s MiB of memory".formatted(MAX_MEMORY_BYTES >> 20));
    }
}
