package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;

/**
 * Splits an integer key into a partition index and a quotient that is unique within the partition. Unlike the keys of
 * a hash partition, the quotients are as dense as the original keys, so they can still index a small array.
 */
public final class KeyQuotient {
    private final int bitCount;

    /** Splits keys among 2 to the power {@code bitCount} partitions, which are more than one. */
    KeyQuotient(int bitCount) {
        this.bitCount = bitCount;
    }

    void computePartitions(LongVector keys, int rowCount, int[] partitionIndexes) {
        long[] values = keys.values();
        long mask = (1L << bitCount) - 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            partitionIndexes[rowIndex] = (int) ((values[rowIndex] & mask) ^ hashQuotient(values[rowIndex] >> bitCount));
        }
        boolean[] nulls = keys.nulls();
        if (nulls != null) {
            FlagLoops.replaceFlagged(partitionIndexes, nulls, rowCount, 0, partitionIndexes);
        }
    }

    /** Returns the rows of {@code reader} with the key in the first column replaced by its quotient. */
    public BatchReader divideKeys(BatchReader reader) {
        long[] quotients = new long[Batch.MAX_ROW_COUNT];
        return () -> {
            Batch batch = reader.readBatch();
            if (batch == null) {
                return null;
            }
            long[] keys = ((LongVector) batch.getColumn(0)).values();
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                quotients[rowIndex] = keys[rowIndex] >> bitCount;
            }
            return replaceFirstColumn(batch, quotients);
        };
    }

    /** Returns an operator that reverses {@link #divideKeys} for the rows of one partition. */
    public Operator restoreKeys(int partitionIndex, Operator output) {
        long[] keys = new long[Batch.MAX_ROW_COUNT];
        return new StreamingOperator(output) {
            @Override
            public void processBatch(Batch batch) {
                long[] quotients = ((LongVector) batch.getColumn(0)).values();
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    keys[rowIndex] =
                            (quotients[rowIndex] << bitCount) | (partitionIndex ^ hashQuotient(quotients[rowIndex]));
                }
                downstream.processBatch(replaceFirstColumn(batch, keys));
            }
        };
    }

    /** Spreads the keys even if their low bits are constant. */
    private long hashQuotient(long quotient) {
        return (quotient * 0xBF58476D1CE4E5B9L) >>> (Long.SIZE - bitCount);
    }

    private Batch replaceFirstColumn(Batch batch, long[] values) {
        Vector[] columns = batch.columns().clone();
        columns[0] = new LongVector(values, columns[0].nulls());
        return new Batch(batch.rowCount(), columns);
    }
}
