package gangway.storage;

import gangway.columnar.KeyFilter;
import gangway.columnar.RowSelection;
import org.jspecify.annotations.Nullable;

/**
 * Applies a join's {@link KeyFilter} to an integer column for as long as it drops enough rows to pay for itself. Not
 * thread-safe.
 */
final class KeyFilterEvaluator {
    private static final double MAX_USEFUL_PASS_RATE = 0.5;

    /** A filter that is not useful is still applied to one block in this many, in case the data changes. */
    private static final int SAMPLING_INTERVAL = 32;

    private final KeyFilter keys;
    private final ColumnReader reader;

    /** A moving average over about one block of tested rows. */
    private double passRate = MAX_USEFUL_PASS_RATE / 2;

    private int skippedBlockCount;

    KeyFilterEvaluator(KeyFilter keys, ColumnReader reader) {
        this.keys = keys;
        this.reader = reader;
    }

    double getPassRate() {
        return passRate;
    }

    /** Returns false if the zone map shows that the block has no key. */
    boolean mayMatchBlock(RowGroup rowGroup, int blockIndex) {
        IntegerBlock block = findBlock(rowGroup, blockIndex);
        return block == null
                || (block.minimum() <= block.maximum() && keys.mayOverlap(block.minimum(), block.maximum()));
    }

    void filterRows(RowRange range, RowSelection selection) {
        IntegerBlock block = findBlock(range.rowGroup(), range.blockIndex());
        if (block == null || (passRate > MAX_USEFUL_PASS_RATE && ++skippedBlockCount % SAMPLING_INTERVAL != 0)) {
            return;
        }
        int testedCount = selection.getCount();
        int[] distances = reader.getIntegerReader().readDistances(range, block, selection);
        keys.testDistances(distances, testedCount, block.minimum(), block.step());
        selection.retainAccepted(distances);
        passRate += (selection.getCount() - passRate * testedCount) / RowGroup.BLOCK_ROW_COUNT;
    }

    private @Nullable IntegerBlock findBlock(RowGroup rowGroup, int blockIndex) {
        Chunk chunk = reader.findChunk(rowGroup);
        return chunk == null || chunk.encoding() != Chunk.Encoding.INTEGER
                ? null
                : chunk.blocks().get(blockIndex);
    }
}
