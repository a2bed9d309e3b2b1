package gangway.engine.accumulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.HyperLogLog;
import gangway.columnar.KeyHash;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Computes {@code approx_count_distinct}. A small group keeps its distinct hashes, and a larger one a {@link HyperLogLog} sketch. A
 * state is one or the other, and depends only on the set of values, so every plan gives the same result.
 */
final class DistinctSketchAccumulator implements MergeableAccumulator {
    /** Gives a standard error of 1.15%. */
    private static final int REGISTER_COUNT = 8192;

    /** The hashes are shorter than the registers, which tells the two states apart. */
    private static final int MAX_HASH_COUNT = 256;

    private static final int DIGITS_PER_HASH = 16;
    private static final int BYTES_PER_GROUP = 64;
    private static final long[] NO_HASHES = {};
    private static final byte[] NO_REGISTERS = {};

    private static final class Sketch {
        long[] sortedHashes = NO_HASHES;
        int hashCount;
        byte[] registers = NO_REGISTERS;
    }

    private final DataType argumentType;
    private final List<Sketch> sketches = new ArrayList<>();
    private long[] hashes = {};
    private long arrayBytes;

    DistinctSketchAccumulator(DataType argumentType) {
        this.argumentType = argumentType;
    }

    @Override
    public void growGroups(int groupCount) {
        while (sketches.size() < groupCount) {
            sketches.add(new Sketch());
        }
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        hashes = Buffers.ensureCapacity(hashes, rowCount);
        KeyHash.hashVector(argumentType, arguments[0], rowCount, hashes);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!arguments[0].isNull(rowIndex)) {
                addHash(sketches.get(groups[rowIndex]), hashes[rowIndex]);
            }
        }
    }

    @Override
    public void addStates(int[] groups, Vector[] states, int rowCount) {
        VectorBuilder plainStates = new VectorBuilder(DataType.TEXT);
        plainStates.appendRange(states[0], 0, rowCount);
        TextVector texts = (TextVector) plainStates.build();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Sketch sketch = sketches.get(groups[rowIndex]);
            int length = texts.isNull(rowIndex) ? 0 : texts.getLength(rowIndex);
            if (length == REGISTER_COUNT) {
                HyperLogLog.addSketch(requireRegisters(sketch), texts.bytes(), texts.offsets()[rowIndex]);
            } else {
                String digits = texts.getString(rowIndex);
                for (int start = 0; start < length; start += DIGITS_PER_HASH) {
                    addHash(sketch, HexFormat.fromHexDigitsToLong(digits, start, start + DIGITS_PER_HASH));
                }
            }
        }
    }

    @Override
    public Vector[] getStates(int startGroup, int count) {
        VectorBuilder states = new VectorBuilder(DataType.TEXT);
        for (Sketch sketch : sketches.subList(startGroup, startGroup + count)) {
            StringBuilder digits = new StringBuilder();
            for (int index = 0; index < sketch.hashCount; index++) {
                digits.append(HexFormat.of().toHexDigits(sketch.sortedHashes[index]));
            }
            // A register is below 128, so both states are valid text.
            byte[] state = sketch.registers.length > 0
                    ? sketch.registers
                    : digits.toString().getBytes(US_ASCII);
            states.appendText(state, 0, state.length);
        }
        return new Vector[] {states.build()};
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        VectorBuilder results = new VectorBuilder(DataType.BIGINT);
        for (Sketch sketch : sketches.subList(startGroup, startGroup + count)) {
            results.appendLong(
                    sketch.registers.length > 0
                            ? Math.round(HyperLogLog.estimateDistinctCount(sketch.registers))
                            : sketch.hashCount);
        }
        return results.build();
    }

    @Override
    public void clear() {
        sketches.clear();
        arrayBytes = 0;
    }

    @Override
    public long getRetainedBytes() {
        return (long) BYTES_PER_GROUP * sketches.size() + arrayBytes;
    }

    private void addHash(Sketch sketch, long hash) {
        if (sketch.registers.length > 0) {
            HyperLogLog.addHash(sketch.registers, hash);
            return;
        }
        int index = -1 - Arrays.binarySearch(sketch.sortedHashes, 0, sketch.hashCount, hash);
        if (index < 0) {
            return;
        }
        if (sketch.hashCount == MAX_HASH_COUNT) {
            HyperLogLog.addHash(requireRegisters(sketch), hash);
            return;
        }
        if (sketch.hashCount == sketch.sortedHashes.length) {
            sketch.sortedHashes = Arrays.copyOf(sketch.sortedHashes, Math.max(2, 2 * sketch.hashCount));
            arrayBytes += (long) Long.BYTES * (sketch.sortedHashes.length - sketch.hashCount);
        }
        System.arraycopy(sketch.sortedHashes, index, sketch.sortedHashes, index + 1, sketch.hashCount++ - index);
        sketch.sortedHashes[index] = hash;
    }

    private byte[] requireRegisters(Sketch sketch) {
        if (sketch.registers.length == 0) {
            sketch.registers = new byte[REGISTER_COUNT];
            for (int index = 0; index < sketch.hashCount; index++) {
                HyperLogLog.addHash(sketch.registers, sketch.sortedHashes[index]);
            }
            arrayBytes += REGISTER_COUNT - (long) Long.BYTES * sketch.sortedHashes.length;
            sketch.sortedHashes = NO_HASHES;
            sketch.hashCount = 0;
        }
        return sketch.registers;
    }
}
