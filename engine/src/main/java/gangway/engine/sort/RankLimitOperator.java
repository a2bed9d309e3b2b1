package gangway.engine.sort;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.vector.Columns;
import gangway.engine.vector.RowBuffer;
import gangway.engine.vector.Selections;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the rows that may be among the first few of their partition, judged by the image of one key. It holds them back,
 * because later rows can displace them. It stops filtering if that removes few rows, or needs too much memory.
 */
public final class RankLimitOperator implements Operator {
    private static final long MAX_IMAGE_COUNT = 1 << 24;
    /** A dense limit searches its whole heap for each image. */
    private static final long MAX_DENSE_LIMIT = 128;

    private static final int MIN_COMPACTED_ROW_COUNT = 4 * Batch.MAX_ROW_COUNT;
    private static final int MAX_INEFFECTIVE_ROW_COUNT = 1 << 15;

    private final SortKey key;
    private final int[] partitionColumns;
    private final long limit;
    private final Pipeline output;
    private final MemoryReservation memory;
    /** The input columns, followed by the partition and the image. */
    private final RowBuffer candidates;

    private KeyTable partitions;
    private RankThresholds thresholds;
    private boolean isBypassed;
    private long inputRowCount;
    private long nextCompactionRowCount = MIN_COMPACTED_ROW_COUNT;
    private int[] selection = {};
    private long[] partitionIds = {};
    private long[] images = {};

    public RankLimitOperator(PlanNode.RankLimit node, Driver driver, OperatorFactory consumer) {
        List<DataType> types = node.getOutputTypes();
        key = node.key();
        partitionColumns = Ints.toArray(node.partitionColumns());
        limit = Evaluator.evaluateConstant(node.limit(), driver.context()) instanceof Long value
                ? Math.max(1, value)
                : Long.MAX_VALUE;
        isBypassed = limit > (node.isDense() ? MAX_DENSE_LIMIT : MAX_IMAGE_COUNT);
        output = new Pipeline(consumer, driver);
        memory = driver.resources().createReservation();
        partitions = new KeyTable(Columns.selectTypes(types, partitionColumns));
        thresholds = new RankThresholds((int) limit, node.isDense());
        candidates = new RowBuffer(Columns.concatenateTypes(types, List.of(DataType.INTEGER, DataType.BIGINT)));
    }

    @Override
    public void processBatch(Batch batch) {
        if (!isBypassed && !(KeyImages.hasImages(batch.getColumn(key.column())) && tryAssignPartitions(batch))) {
            stopFiltering();
        }
        if (isBypassed) {
            output.processBatch(batch);
            return;
        }
        computeImages(batch.getColumn(key.column()), batch.rowCount());
        int count = thresholds.addImages(partitionIds, images, batch.rowCount(), selection);
        Vector[] columns = Columns.concatenateColumns(
                batch.columns(), new LongVector(partitionIds, null), new LongVector(images, null));
        candidates.appendRows(new Batch(batch.rowCount(), columns), selection, 0, count);
        inputRowCount += batch.rowCount();
        if (candidates.getRowCount() >= nextCompactionRowCount) {
            compactCandidates();
            if (candidates.getRowCount() > MAX_INEFFECTIVE_ROW_COUNT + inputRowCount / 3) {
                stopFiltering();
            }
        }
    }

    @Override
    public boolean needsInput() {
        return output.needsInput();
    }

    @Override
    public void finish() {
        stopFiltering();
        output.finish();
    }

    private boolean tryAssignPartitions(Batch batch) {
        selection = Buffers.ensureCapacity(selection, batch.rowCount());
        partitionIds = Buffers.ensureCapacity(partitionIds, batch.rowCount());
        partitions.insertKeys(Columns.selectColumns(batch, partitionColumns), batch.rowCount(), selection);
        Codes.widenCodes(selection, 0, batch.rowCount(), partitionIds);
        long imageCount = limit * partitions.getKeyCount();
        if (imageCount > MAX_IMAGE_COUNT
                || !memory.tryResize(2
                        * (Long.BYTES * imageCount + partitions.getRetainedBytes() + candidates.getRetainedBytes()))) {
            return false;
        }
        thresholds.growPartitions(partitions.getKeyCount());
        return true;
    }

    private void computeImages(Vector column, int rowCount) {
        images = Buffers.ensureCapacity(images, rowCount);
        KeyImages.computeImages(column, Selections.getIdentity(), 0, rowCount, 0, KeyImages.getInversion(key), images);
        boolean[] nulls = column.nulls();
        if (nulls != null) {
            FlagLoops.replaceFlagged(
                    images, nulls, rowCount, key.isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE, images);
        }
    }

    private void compactCandidates() {
        for (Batch batch : candidates.removeBatches()) {
            int columnCount = batch.columns().length;
            selection = Buffers.ensureCapacity(selection, batch.rowCount());
            int count = thresholds.selectRows(
                    ((LongVector) batch.getColumn(columnCount - 2)).values(),
                    ((LongVector) batch.getColumn(columnCount - 1)).values(),
                    Selections.getIdentity(),
                    batch.rowCount(),
                    selection);
            candidates.appendRows(batch, selection, 0, count);
        }
        nextCompactionRowCount = Math.max(MIN_COMPACTED_ROW_COUNT, 3 * candidates.getRowCount());
    }

    private void stopFiltering() {
        isBypassed = true;
        compactCandidates();
        for (Batch batch : candidates.removeBatches()) {
            output.processBatch(
                    new Batch(batch.rowCount(), Arrays.copyOf(batch.columns(), batch.columns().length - 2)));
        }
        partitions = new KeyTable(List.of());
        thresholds = new RankThresholds(1, false);
        memory.release();
    }
}
