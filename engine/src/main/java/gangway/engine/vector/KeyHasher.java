package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import java.util.List;

/** Computes the {@link KeyHash} of the key columns of each row. Not thread-safe. */
public final class KeyHasher {
    private final List<DataType> types;
    private final int[] keyColumns;
    private long[] hashes = {};
    private long[] columnHashes = {};

    public KeyHasher(List<DataType> types, int[] keyColumns) {
        this.types = types;
        this.keyColumns = keyColumns;
    }

    /** Returns the hashes in a reused array. Requires at least one key column. */
    public long[] hashKeys(Batch batch) {
        int rowCount = batch.rowCount();
        hashes = Buffers.ensureCapacity(hashes, rowCount);
        KeyHash.hashVector(types.get(keyColumns[0]), batch.getColumn(keyColumns[0]), rowCount, hashes);
        for (int keyIndex = 1; keyIndex < keyColumns.length; keyIndex++) {
            columnHashes = Buffers.ensureCapacity(columnHashes, rowCount);
            int columnIndex = keyColumns[keyIndex];
            KeyHash.hashVector(types.get(columnIndex), batch.getColumn(columnIndex), rowCount, columnHashes);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                hashes[rowIndex] = KeyHash.combineHashes(hashes[rowIndex], columnHashes[rowIndex]);
            }
        }
        return hashes;
    }

    /** Writes each row's partition to {@code partitions}. It is independent of the exchange's, and of other levels. */
    public void computePartitions(Batch batch, int level, int partitionCount, int[] partitions) {
        long[] keyHashes = hashKeys(batch);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            partitions[rowIndex] = KeyHash.getPartition(KeyHash.hashLong(keyHashes[rowIndex] + level), partitionCount);
        }
    }
}
