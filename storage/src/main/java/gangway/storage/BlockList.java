package gangway.storage;

import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.List;

/**
 * The blocks of a chunk in one array. A scan finds none of them in the CPU cache, and the misses of consecutive words overlap, unlike
 * those of linked objects. Immutable.
 */
final class BlockList extends AbstractList<IntegerBlock> {
    private static final int WORDS_PER_BLOCK = 6;
    private static final int WORDS_PER_CACHE_LINE = 8;

    private final long[] words;

    BlockList(List<IntegerBlock> blocks) {
        LongBuffer buffer = LongBuffer.allocate(blocks.size() * WORDS_PER_BLOCK);
        for (IntegerBlock block : blocks) {
            Extent extent = block.extent();
            buffer.put((extent.offset() << Byte.SIZE) | ((long) block.bitWidth() << 1) | (block.hasNulls() ? 1 : 0))
                    .put(((long) extent.checksum() << Integer.SIZE) | extent.length())
                    .put(block.minimum())
                    .put(block.maximum())
                    .put(block.step())
                    .put(block.nullMarker());
        }
        words = buffer.array();
    }

    @Override
    public int size() {
        return words.length / WORDS_PER_BLOCK;
    }

    /** Returns a new object for each call. */
    @Override
    public IntegerBlock get(int blockIndex) {
        int start = blockIndex * WORDS_PER_BLOCK;
        long header = words[start];
        return new IntegerBlock(
                new Extent(header >>> Byte.SIZE, (int) words[start + 1], (int) (words[start + 1] >> Integer.SIZE)),
                (int) (header & 0xFF) >> 1,
                words[start + 2],
                words[start + 3],
                words[start + 4],
                (header & 1) != 0,
                words[start + 5]);
    }

    /** Loads the blocks from {@code blockIndex} into the CPU cache. The caller must store the result, or the JIT would remove the loads. */
    long prefetchBlocks(int blockIndex) {
        long loadedBits = 0;
        for (int index = blockIndex * WORDS_PER_BLOCK; index < words.length; index += WORDS_PER_CACHE_LINE) {
            loadedBits |= words[index];
        }
        return loadedBits;
    }
}
