package gangway.engine.join;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.PackedIntegers;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.key.CodeRange;
import gangway.engine.memory.ArrayPool;
import gangway.engine.memory.PooledArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of {@link BuildRows}, with one block for each batch. One thread appends; afterwards any may read. */
final class BuildColumn {
    /** A join that builds a few rows should not copy a large dictionary. */
    private static final int MAX_DICTIONARY_SIZE = 1024;

    private static final int MAX_DICTIONARY_BYTES = 32 << 10;
    private static final int BLOCK_OVERHEAD_BYTES = 96;

    private sealed interface Block {}

    private record PlainBlock(Vector vector) implements Block {}

    private record IntegerBlock(byte[] distances, long base, int width, boolean @Nullable [] nulls) implements Block {}

    private record DictionaryBlock(byte[] codes, int width, Dictionary dictionary, boolean @Nullable [] nulls)
            implements Block {}

    private final DataType type;
    private final List<Block> blocks = new ArrayList<>();
    private final PooledArrays arrays = new PooledArrays();

    /** Covers the non-null values of every {@link IntegerBlock}. */
    private final CodeRange range = new CodeRange();

    private final CodeRange blockRange = new CodeRange();
    private boolean hasOnlyIntegers = true;
    private boolean hasNullFlags;
    private long packedBytes;

    /** The size of the plain blocks and the dictionaries. */
    private long plainBytes;

    private @Nullable Dictionary lastDictionary;

    /** The dictionary of the latest batches, kept or not, and their row count. */
    private long seenDictionaryId = Dictionary.NO_ID;

    private long seenRowCount;
    private long[] widenedCodes = {};

    BuildColumn(DataType type) {
        this.type = type;
    }

    /** Appends a copy of {@code vector}. */
    void appendVector(Vector vector, int rowCount) {
        packedBytes += BLOCK_OVERHEAD_BYTES;
        hasNullFlags |= vector.nulls() != null;
        if (vector instanceof LongVector integers) {
            blockRange.clear();
            blockRange.includeCodes(integers, rowCount);
            range.includeRange(blockRange);
            int width = PackedIntegers.getWidth(blockRange.getSpan());
            long base = blockRange.getMinimum();
            blocks.add(new IntegerBlock(
                    packValues(integers.values(), rowCount, base, width), base, width, copyNulls(vector, rowCount)));
            return;
        }
        hasOnlyIntegers = false;
        if (vector instanceof DictionaryVector(int[] codes, Dictionary dictionary, var _)
                && shouldKeep(dictionary, rowCount)) {
            widenedCodes = Buffers.ensureCapacity(widenedCodes, rowCount);
            Codes.widenCodes(codes, 0, rowCount, widenedCodes);
            int width = PackedIntegers.getWidth(dictionary.getSize() - 1L);
            blocks.add(new DictionaryBlock(
                    packValues(widenedCodes, rowCount, 0, width), width, dictionary, copyNulls(vector, rowCount)));
            plainBytes += dictionary.equals(lastDictionary) ? 0 : countBytes(dictionary);
            lastDictionary = dictionary;
            return;
        }
        VectorBuilder copy = new VectorBuilder(type);
        copy.appendRange(vector, 0, rowCount);
        blocks.add(new PlainBlock(copy.build()));
        plainBytes += copy.getRetainedBytes();
    }

    void absorbColumn(BuildColumn other) {
        blocks.addAll(other.blocks);
        arrays.absorbArrays(other.arrays);
        range.includeRange(other.range);
        hasOnlyIntegers &= other.hasOnlyIntegers;
        hasNullFlags |= other.hasNullFlags;
        packedBytes += other.packedBytes;
        plainBytes += other.plainBytes;
    }

    /** No block can be read afterwards. */
    void recycleBlocks() {
        blocks.clear();
        arrays.recycleArrays();
    }

    boolean hasNullFlags() {
        return hasNullFlags;
    }

    long getRetainedBytes() {
        return packedBytes + plainBytes;
    }

    /** Estimates the size of the column's {@code rowCount} rows in a {@link BuildPayload}. */
    long estimatePayloadBytes(int rowCount) {
        return hasOnlyIntegers
                ? (PackedIntegers.getWidth(range.getSpan()) + 2L) * rowCount
                : plainBytes + (Long.BYTES + 2L) * rowCount;
    }

    /** Returns the range of the values, or null unless every block holds integers. */
    @Nullable
    CodeRange getRange() {
        return hasOnlyIntegers ? range : null;
    }

    /** Reads blocks. Confined to one thread. */
    final class Reader {
        private long[] values = {};
        private int[] codes = {};

        /** Returns a block's vector, valid until the next call. */
        Vector readVector(int blockIndex, int rowCount) {
            return switch (blocks.get(blockIndex)) {
                case PlainBlock block -> block.vector();
                case IntegerBlock block -> {
                    values = Buffers.ensureCapacity(values, rowCount);
                    PackedIntegers.unpackValues(block.distances(), 0, block.width(), block.base(), rowCount, values);
                    yield new LongVector(values, block.nulls());
                }
                case DictionaryBlock block -> {
                    codes = Buffers.ensureCapacity(codes, rowCount);
                    PackedIntegers.unpackDistances(block.codes(), 0, block.width(), rowCount, codes);
                    yield new DictionaryVector(codes, block.dictionary(), block.nulls());
                }
            };
        }
    }

    /** The table copies a kept dictionary once, which must cost little more than copying the rows that have used it so far. */
    private boolean shouldKeep(Dictionary dictionary, int rowCount) {
        seenRowCount = rowCount + (dictionary.getId() == seenDictionaryId ? seenRowCount : 0);
        seenDictionaryId = dictionary.getId();
        return dictionary.equals(lastDictionary)
                || dictionary.getSize() <= 2 * seenRowCount
                || (lastDictionary == null
                        && dictionary.getSize() <= MAX_DICTIONARY_SIZE
                        && countBytes(dictionary) <= MAX_DICTIONARY_BYTES);
    }

    private static long countBytes(Dictionary dictionary) {
        return dictionary.getEntries().offsets()[dictionary.getSize()] + (long) Integer.BYTES * dictionary.getSize();
    }

    private byte[] packValues(long[] values, int rowCount, long base, int width) {
        byte[] distances = arrays.takeArray(ArrayPool.BYTES, rowCount * width);
        PackedIntegers.packValues(values, rowCount, base, width, distances, 0);
        packedBytes += distances.length;
        return distances;
    }

    private boolean @Nullable [] copyNulls(Vector vector, int rowCount) {
        boolean[] nulls = vector.nulls();
        packedBytes += nulls == null ? 0 : rowCount;
        return nulls == null ? null : Arrays.copyOf(nulls, rowCount);
    }
}
