package gangway.columnar.simd;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.PackedIntegers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The arrays have exactly {@code count} elements, so that an access beyond the last row fails. */
@ParameterizedClass
@ValueSource(ints = {0, 1, 8, 15, 16, 17, 63, 64, 100, 2047, 2048})
class VectorLoopsTest {
    private final int count;
    private final Random random;
    private final int[] ints;
    private final long[] longs;
    private final boolean[] flags;

    VectorLoopsTest(int count) {
        this.count = count;
        random = new Random(count);
        ints = random.ints(count, -3, 4).toArray();
        longs = Arrays.stream(ints).asLongStream().toArray();
        flags = new boolean[count];
        getIndexes().forEach(index -> flags[index] = ints[index] == 2);
    }

    @Test
    void scalesAPrefixOfTheInts() {
        int scaledCount = WidthLoops.scaleInts(ints, count, -77, 1L << 40, longs);

        assertThat(longs)
                .isEqualTo(getIndexes()
                        .mapToLong(index -> index < scaledCount ? ((long) ints[index] << 40) - 77 : ints[index])
                        .toArray());
    }

    @Test
    void packsDistancesAsLittleEndianBytes() {
        for (int width : new int[] {1, 2, 4}) {
            int[] distances = random.ints(count, 0, width == 4 ? Integer.MAX_VALUE : 1 << (Byte.SIZE * width))
                    .toArray();
            long[] values = Arrays.stream(distances)
                    .mapToLong(distance -> distance - 77L)
                    .toArray();
            byte[] expected = new byte[3 + count * width];
            for (int index = 0; index < count * width; index++) {
                expected[3 + index] = (byte) (distances[index / width] >> (Byte.SIZE * (index % width)));
            }
            byte[] packed = new byte[expected.length];
            PackedIntegers.packValues(values, count, -77, width, packed, 3);
            PackedIntegers.unpackValues(packed, 3, width, -77, count, longs);
            PackedIntegers.unpackDistances(packed, 3, width, count, ints);

            assertThat(packed).isEqualTo(expected);
            assertThat(longs).isEqualTo(values);
            assertThat(ints).isEqualTo(distances);
        }
    }

    @Test
    void selectsTheValuesInARange() {
        int[] expected =
                Arrays.stream(ints).filter(value -> value >= -1 && value <= 2).toArray();
        int[] selected = new int[5 + count];
        int endOffset = SelectionLoops.selectBetween(ints, ints, count, -1, 2, selected, 5);
        long[] bitmap = new long[Math.ceilDiv(count, Long.SIZE)];
        BitmapLoops.markBetween(ints, count, -1, 2, bitmap);
        BitmapLoops.compactValues(ints, count, bitmap, ints);

        assertThat(Arrays.copyOfRange(selected, 5, endOffset)).isEqualTo(expected);
        assertThat(Arrays.copyOf(ints, BitSet.valueOf(bitmap).cardinality())).isEqualTo(expected);
    }

    @Test
    void marksThePositionsAtWhichALiteralDoesNotBegin() {
        byte[] literal = {-128, 0, 0, -128};
        byte[] bytes = new byte[2 + count + literal.length - 1];
        IntStream.range(0, bytes.length).forEach(index -> bytes[index] = (byte) (random.nextInt(2) << 7));
        long[] mismatches = new long[Math.ceilDiv(count, Long.SIZE)];

        TextLoops.markMismatches(bytes, 2, count, literal, new int[] {3, 0, 1, 2}, mismatches);

        assertThat(BitSet.valueOf(mismatches).get(0, count).stream().toArray())
                .isEqualTo(getIndexes()
                        .filter(index -> !Arrays.equals(bytes, 2 + index, 6 + index, literal, 0, 4))
                        .toArray());
    }

    @Test
    void flagsAndReplacesAMarker() {
        boolean[] intFlags = new boolean[count];
        boolean[] longFlags = new boolean[count];
        int[] expected =
                Arrays.stream(ints).map(value -> value == 2 ? 9 : value).toArray();
        FlagLoops.flagEqual(ints, count, 2, intFlags);
        FlagLoops.flagEqual(longs, count, 2, longFlags);
        FlagLoops.replaceFlagged(ints, flags, count, 9, ints);
        FlagLoops.replaceFlagged(longs, flags, count, 9, longs);

        assertThat(intFlags).isEqualTo(flags).isEqualTo(longFlags);
        assertThat(ints).isEqualTo(expected);
        assertThat(longs).isEqualTo(Arrays.stream(expected).asLongStream().toArray());
    }

    @Test
    void convertsFlagsToBitsAndToLongs() {
        byte[] bits = new byte[1 + Math.ceilDiv(count, Byte.SIZE)];
        random.nextBytes(bits);
        boolean[] unpacked = new boolean[count];
        FlagLoops.packFlags(flags, count, bits, 1);
        FlagLoops.unpackFlags(bits, 1, count, unpacked);
        FlagLoops.widenFlags(flags, count, longs);

        assertThat(unpacked).isEqualTo(flags);
        assertThat(longs)
                .isEqualTo(getIndexes().mapToLong(index -> flags[index] ? 1 : 0).toArray());
    }

    private IntStream getIndexes() {
        return IntStream.range(0, count);
    }

    @Test
    void findsTheBoundsOfInts() {
        int[] values = random.ints(count).toArray();

        assertThat(ReductionLoops.findBounds(values, count))
                .isEqualTo(new ReductionLoops.Bounds(
                        Arrays.stream(values).min().orElse(Integer.MAX_VALUE),
                        Arrays.stream(values).max().orElse(Integer.MIN_VALUE)));
    }

    @Test
    void replacesIndexesByTableElements() {
        for (int length : new int[] {1, 5, 16, 17, 32, 33}) {
            int[] table = random.ints(length).toArray();
            int[] indexes = random.ints(count, 0, length).toArray();
            int[] expected =
                    Arrays.stream(indexes).map(index -> table[index] - 1).toArray();

            LookupLoops.replaceIndexes(indexes, count, table, -1);

            assertThat(indexes).isEqualTo(expected);
        }
    }
}
