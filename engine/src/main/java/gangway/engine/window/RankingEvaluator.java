package gangway.engine.window;

import gangway.columnar.Buffers;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowCall;
import org.jspecify.annotations.Nullable;

/** Computes the functions that depend only on a row's position among its partition and its peers. */
final class RankingEvaluator implements WindowEvaluator {
    private final WindowCall.Builtin call;
    private final RowCursor cursor;
    private long[] ranks = {};
    private double[] fractions = {};
    private long denseRank;
    private @Nullable Long bucketCount;

    RankingEvaluator(WindowCall.Builtin call, RowCursor cursor) {
        this.call = call;
        this.cursor = cursor;
    }

    @Override
    public Vector evaluateBatch() {
        int count = cursor.count;
        int[] partitionStarts = cursor.partitions.getStarts();
        ranks = Buffers.ensureCapacity(ranks, count);
        switch (call.function()) {
            case ROW_NUMBER -> {
                for (int index = 0; index < count; index++) {
                    ranks[index] = cursor.position + index + 1L - partitionStarts[index];
                }
            }
            case RANK -> {
                int[] peerStarts = cursor.peers.getStarts();
                for (int index = 0; index < count; index++) {
                    ranks[index] = peerStarts[index] + 1L - partitionStarts[index];
                }
            }
            case DENSE_RANK -> {
                int[] peerStarts = cursor.peers.getStarts();
                for (int index = 0; index < count; index++) {
                    int position = cursor.position + index;
                    denseRank = (partitionStarts[index] == position ? 0 : denseRank)
                            + (peerStarts[index] == position ? 1 : 0);
                    ranks[index] = denseRank;
                }
            }
            case NTILE -> {
                return computeBuckets(partitionStarts, cursor.partitions.getEnds());
            }
            default -> {
                boolean isRank = call.function() == WindowFunction.PERCENT_RANK;
                return computeFractions(isRank ? cursor.peers.getStarts() : cursor.peers.getEnds(), isRank ? 1 : 0);
            }
        }
        return new LongVector(ranks, null);
    }

    /** Returns the rows of the partition before each of {@code positions}, over its size less {@code excludedCount}. */
    private Vector computeFractions(int[] positions, int excludedCount) {
        int[] starts = cursor.partitions.getStarts();
        int[] ends = cursor.partitions.getEnds();
        fractions = Buffers.ensureCapacity(fractions, cursor.count);
        for (int index = 0; index < cursor.count; index++) {
            fractions[index] = (double) (positions[index] - starts[index])
                    / Math.max(1, ends[index] - starts[index] - excludedCount);
        }
        return new DoubleVector(fractions, null);
    }

    private Vector computeBuckets(int[] starts, int[] ends) {
        boolean[] nulls = null;
        for (int index = 0; index < cursor.count; index++) {
            int rowIndex = cursor.position + index - starts[index];
            if (rowIndex == 0) {
                bucketCount = (Long)
                        cursor.rows.pages().getValue(call.argumentColumns().getFirst(), starts[index]);
            }
            if (bucketCount == null) {
                nulls = nulls == null ? new boolean[cursor.count] : nulls;
                nulls[index] = true;
            } else {
                ranks[index] = computeBucket(rowIndex, ends[index] - starts[index], bucketCount.intValue());
            }
        }
        return new LongVector(ranks, nulls);
    }

    private static int computeBucket(int rowIndex, int partitionSize, int bucketCount) {
        if (bucketCount <= 0) {
            throw new SqlException(SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
        }
        // The first buckets take one extra row each.
        int smallSize = partitionSize / bucketCount;
        int largeCount = partitionSize % bucketCount;
        return 1
                + (rowIndex < largeCount * (smallSize + 1)
                        ? rowIndex / (smallSize + 1)
                        : (rowIndex - largeCount) / smallSize);
    }
}
