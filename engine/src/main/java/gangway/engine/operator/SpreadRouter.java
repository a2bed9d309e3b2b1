package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import gangway.plan.Partitioning;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Routes the rows of the hot keys of a {@link Partitioning.Spread}. Confined to one driver. */
final class SpreadRouter {
    private static final int FILTER_SIZE = 1 << 12;
    private static final int DISCARDED_CHANNEL = 0;

    private final Partitioning.Spread spread;
    private final int[] channelByPartition;
    private final KeyHasher spreadHasher;
    private final long[] sortedKeyHashes;

    /** By the low bits of a hash: whether some hot key has them. */
    private final boolean[] filter = new boolean[FILTER_SIZE];

    private final RowRouter router;

    /** For each row, 0 or one more than the index of its key in {@link #sortedKeyHashes}. */
    private int[] keyNumbers = {};

    SpreadRouter(List<DataType> types, Partitioning.Spread spread, int[] channelByPartition) {
        this.spread = spread;
        this.channelByPartition = channelByPartition;
        spreadHasher = new KeyHasher(types, new int[] {spread.spreadColumn()});
        sortedKeyHashes = spread.hotKeys().shardsByKeyHash().keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        Arrays.stream(sortedKeyHashes).forEach(hash -> filter[getFilterIndex(hash)] = true);
        router = new RowRouter(sortedKeyHashes.length + 1);
    }

    /** Corrects {@code channelIndexes} for the rows with hot keys. It appends those to several channels itself. */
    void routeHotKeys(Batch batch, long[] keyHashes, int[] channelIndexes, IntFunction<OutputChannel> channels) {
        if (spread.spreadColumn() == Partitioning.Spread.ALL_PARTS) {
            copyToParts(batch, keyHashes, channelIndexes, channels);
            return;
        }
        long[] spreadHashes = spreadHasher.hashKeys(batch);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (filter[getFilterIndex(keyHashes[rowIndex])]) {
                int partition = spread.hotKeys()
                        .getShard(keyHashes[rowIndex], spreadHashes[rowIndex], channelByPartition.length);
                channelIndexes[rowIndex] = channelByPartition[partition];
            }
        }
    }

    private void copyToParts(Batch batch, long[] keyHashes, int[] channelIndexes, IntFunction<OutputChannel> channels) {
        keyNumbers = Buffers.ensureCapacity(keyNumbers, batch.rowCount());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            long hash = keyHashes[rowIndex];
            int keyIndex = filter[getFilterIndex(hash)] ? Arrays.binarySearch(sortedKeyHashes, hash) : -1;
            keyNumbers[rowIndex] = Math.max(0, keyIndex + 1);
            if (keyIndex >= 0) {
                channelIndexes[rowIndex] = DISCARDED_CHANNEL;
            }
        }
        int[] selection = router.groupRows(keyNumbers, batch.rowCount());
        for (int keyNumber = 1; keyNumber <= sortedKeyHashes.length; keyNumber++) {
            int offset = router.getOffset(keyNumber);
            int count = router.getRowCount(keyNumber);
            if (count > 0) {
                // A task with several parts of the key must get each row once.
                spread.hotKeys().listShards(sortedKeyHashes[keyNumber - 1], channelByPartition.length).stream()
                        .map(partition -> channelByPartition[partition])
                        .filter(channelIndex -> channelIndex != DISCARDED_CHANNEL)
                        .distinct()
                        .forEach(channelIndex ->
                                channels.apply(channelIndex).appendRows(batch, selection, offset, count));
            }
        }
    }

    private static int getFilterIndex(long hash) {
        return (int) hash & (FILTER_SIZE - 1);
    }
}
