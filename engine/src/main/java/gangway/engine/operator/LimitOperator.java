package gangway.engine.operator;

import com.google.common.math.LongMath;
import gangway.columnar.Batch;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.plan.node.PlanNode;
import java.util.concurrent.atomic.AtomicLong;

/** Skips the first rows and emits a limited number of the rest, counted over all drivers. */
public final class LimitOperator extends StreamingOperator {
    private final long startPosition;
    private final long endPosition;
    private final AtomicLong inputRowCount;
    private final BatchGatherer gatherer;

    /** All operators of one plan node share {@code inputRowCount}. */
    public LimitOperator(PlanNode.Limit node, AtomicLong inputRowCount, Operator downstream) {
        super(downstream);
        this.inputRowCount = inputRowCount;
        startPosition = node.offset();
        endPosition = LongMath.saturatedAdd(node.offset(), node.rowCount());
        gatherer = new BatchGatherer(node.getOutputTypes());
    }

    @Override
    public void processBatch(Batch batch) {
        long position = inputRowCount.getAndAdd(batch.rowCount());
        int startRow = Math.clamp(startPosition - position, 0, batch.rowCount());
        int endRow = Math.clamp(endPosition - position, 0, batch.rowCount());
        if (startRow < endRow) {
            downstream.processBatch(gatherer.gatherRange(batch.columns(), startRow, endRow - startRow));
        }
    }

    @Override
    public boolean needsInput() {
        return inputRowCount.get() < endPosition && super.needsInput();
    }
}
