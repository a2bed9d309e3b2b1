package gangway.engine.pipeline;

import gangway.columnar.Batch;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.BatchSizes;
import gangway.plan.node.PlanNode;
import java.util.concurrent.atomic.AtomicLong;

/** Measures one plan node of a task: its output rows, its own running time, and the memory of its output batches. Thread-safe. */
public final class OperatorMeter {
    /** A larger batch is split. */
    private static final long MAX_BATCH_BYTES = 4L * BatchSizes.TARGET_BYTES;

    private final PlanNode node;
    private final AtomicLong rowCount = new AtomicLong();
    private final AtomicLong runningNanos = new AtomicLong();

    public OperatorMeter(PlanNode node) {
        this.node = node;
    }

    public long getRowCount() {
        return rowCount.get();
    }

    public long getRunningNanos() {
        return runningNanos.get();
    }

    /** Returns {@code step} with its time charged to this node. */
    public Step measureStep(Step step) {
        return driver -> {
            OperatorMeter previous = driver.clock().switchTo(this);
            Step.SharedWork work = step.start(driver);
            driver.clock().switchTo(previous);
            return work == null ? null : measureWork(work);
        };
    }

    /** Returns {@code consumer}, which belongs to the node {@code parent}, as the receiver of this node's rows. */
    public OperatorFactory measureOutput(OperatorFactory consumer, OperatorMeter parent) {
        return driver -> new Output(consumer.createOperator(driver), parent, driver);
    }

    void addTime(long durationNanos) {
        runningNanos.addAndGet(durationNanos);
    }

    private Step.SharedWork measureWork(Step.SharedWork work) {
        return driver -> {
            OperatorMeter previous = driver.clock().switchTo(this);
            work.runShare(driver);
            driver.clock().switchTo(previous);
        };
    }

    private final class Output extends StreamingOperator {
        private final OperatorMeter parent;
        private final OperatorClock clock;
        /** Stands for the buffers that the producer reuses for its batches. */
        private final MemoryReservation batchMemory;

        private long maxBatchBytes;

        Output(Operator consumer, OperatorMeter parent, Driver driver) {
            super(consumer);
            this.parent = parent;
            clock = driver.clock();
            batchMemory = driver.resources().createReservation();
        }

        @Override
        public void processBatch(Batch batch) {
            rowCount.addAndGet(batch.rowCount());
            long byteCount = BatchSizes.estimateBytes(batch);
            if (byteCount <= MAX_BATCH_BYTES) {
                pushBatch(batch, byteCount);
                return;
            }
            // Long strings in a dictionary, or a constant, cost nothing until a consumer copies them.
            BatchGatherer gatherer = new BatchGatherer(node.getOutputTypes());
            int rowLimit = BatchSizes.computeRowLimit(byteCount, batch.rowCount());
            for (int startRow = 0; startRow < batch.rowCount(); startRow += rowLimit) {
                int count = Math.min(rowLimit, batch.rowCount() - startRow);
                pushBatch(gatherer.gatherRange(batch.columns(), startRow, count), byteCount * count / batch.rowCount());
            }
        }

        private void pushBatch(Batch batch, long byteCount) {
            maxBatchBytes = Math.max(maxBatchBytes, byteCount);
            batchMemory.resize(maxBatchBytes);
            OperatorMeter previous = clock.switchTo(parent);
            downstream.processBatch(batch);
            clock.switchTo(previous);
        }

        @Override
        public void finish() {
            batchMemory.release();
            OperatorMeter previous = clock.switchTo(parent);
            downstream.finish();
            clock.switchTo(previous);
        }
    }
}
