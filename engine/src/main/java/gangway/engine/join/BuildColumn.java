package gangway.engine.join;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.PackedIntegers;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of {@link BuildRows}, with one block for each batch. Not thread-safe. */
final class BuildColumn {
    private sealed interface Block {}

    private record PlainBlock(Vector vector) implements Block {}

    private record PackedBlock(byte[] distances, long base, int width, boolean @Nullable [] nulls) implements Block {}

    private final List<Block> blocks = new ArrayList<>();
    /** Covers the non-null values of every {@link LongVector}. */
    private final CodeRange range = new CodeRange();

    private boolean hasOnlyIntegers = true;
    private long[] unpackedValues = {};

    /** Appends a packed copy of {@code vector}. */
    void packVector(LongVector vector, int rowCount) {
        range.includeCodes(vector, rowCount);
        int width = PackedIntegers.getWidth(range.getSpan());
        byte[] distances = new byte[rowCount * width];
        PackedIntegers.packValues(vector.values(), rowCount, range.getMinimum(), width, distances, 0);
        boolean[] nulls = vector.nulls();
        blocks.add(new PackedBlock(
                distances, range.getMinimum(), width, nulls == null ? null : Arrays.copyOf(nulls, rowCount)));
    }

    /** Appends {@code vector}, whose arrays must not change afterwards. */
    void retainVector(Vector vector, int rowCount) {
        if (vector instanceof LongVector integers) {
            range.includeCodes(integers, rowCount);
        } else {
            hasOnlyIntegers = false;
        }
        blocks.add(new PlainBlock(vector));
    }

    void absorbColumn(BuildColumn other) {
        blocks.addAll(other.blocks);
        range.includeRange(other.range);
        hasOnlyIntegers &= other.hasOnlyIntegers;
    }

    /** Returns the range of the values, or null unless every block holds integers. */
    @Nullable
    CodeRange getRange() {
        return hasOnlyIntegers ? range : null;
    }

    /** Returns a block's vector, valid until the next call. */
    Vector readVector(int blockIndex, int rowCount) {
        return switch (blocks.get(blockIndex)) {
            case PlainBlock block -> block.vector();
            case PackedBlock block -> {
                unpackedValues = Buffers.ensureCapacity(unpackedValues, rowCount);
                PackedIntegers.unpackValues(
                        block.distances(), 0, block.width(), block.base(), rowCount, unpackedValues);
                yield new LongVector(unpackedValues, block.nulls());
            }
        };
    }
}
