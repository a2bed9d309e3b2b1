package gangway.control.admission;

import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** The live grants of each worker. Workers share a list in blocks of 64, so a wide grant updates few lists. */
final class GrantTable {
    private static final class Block {
        /** Ascending, because grants are added in index order. */
        long[] grantIndexes = new long[4];
        /** The workers of each grant, one bit each. */
        long[] workerMasks = new long[4];

        int grantCount;

        void addWorkers(long grantIndex, long workerMask) {
            if (grantCount > 0 && grantIndexes[grantCount - 1] == grantIndex) {
                workerMasks[grantCount - 1] |= workerMask;
                return;
            }
            if (grantCount == grantIndexes.length) {
                grantIndexes = Arrays.copyOf(grantIndexes, 2 * grantCount);
                workerMasks = Arrays.copyOf(workerMasks, 2 * grantCount);
            }
            grantIndexes[grantCount] = grantIndex;
            workerMasks[grantCount++] = workerMask;
        }

        void removeGrant(long grantIndex) {
            int position = Arrays.binarySearch(grantIndexes, 0, grantCount, grantIndex);
            grantCount--;
            System.arraycopy(grantIndexes, position + 1, grantIndexes, position, grantCount - position);
            System.arraycopy(workerMasks, position + 1, workerMasks, position, grantCount - position);
        }

        boolean hasWorker(int position, int workerIndex) {
            return (workerMasks[position] & (1L << (workerIndex % Long.SIZE))) != 0;
        }
    }

    private final List<Block> blocks = new ArrayList<>();

    /** Adds a grant whose index is above that of every other. */
    void addGrant(long grantIndex, ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); ) {
                int firstBit = workerIndex % Long.SIZE;
                int bitCount = Math.min(Long.SIZE - firstBit, run.getEndWorker() - workerIndex);
                getBlock(workerIndex).addWorkers(grantIndex, (-1L >>> (Long.SIZE - bitCount)) << firstBit);
                workerIndex += bitCount;
            }
        }
    }

    void removeGrant(long grantIndex, ResourceVector vector) {
        int blockIndex = 0;
        for (ResourceVector.Run run : vector.runs()) {
            blockIndex = Math.max(blockIndex, run.firstWorker() / Long.SIZE);
            for (; blockIndex * Long.SIZE < run.getEndWorker(); blockIndex++) {
                blocks.get(blockIndex).removeGrant(grantIndex);
            }
        }
    }

    /** Returns the indexes of the worker's grants, in ascending order. */
    long[] listGrantIndexes(int workerIndex) {
        Block block = getBlock(workerIndex);
        long[] grantIndexes = new long[block.grantCount];
        int foundCount = 0;
        for (int position = 0; position < block.grantCount; position++) {
            if (block.hasWorker(position, workerIndex)) {
                grantIndexes[foundCount++] = block.grantIndexes[position];
            }
        }
        return Arrays.copyOf(grantIndexes, foundCount);
    }

    /** Returns the lowest index of the worker's grants that {@code filter} accepts, or 0. */
    long findFirstGrant(int workerIndex, LongPredicate filter) {
        Block block = getBlock(workerIndex);
        for (int position = 0; position < block.grantCount; position++) {
            if (block.hasWorker(position, workerIndex) && filter.test(block.grantIndexes[position])) {
                return block.grantIndexes[position];
            }
        }
        return 0;
    }

    private Block getBlock(int workerIndex) {
        while (blocks.size() <= workerIndex / Long.SIZE) {
            blocks.add(new Block());
        }
        return blocks.get(workerIndex / Long.SIZE);
    }
}
