package gangway.engine.sort;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.KeyHash;
import gangway.engine.vector.Columns;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RadixSorterTest {
    static IntStream generateSeeds() {
        return IntStream.range(0, 100);
    }

    /** Clusters far apart share all upper bits, and differ in the lowest, which do not fit beside a position. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesAStableSortOfClusteredKeys(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        long[] centers = random.longs(1 + random.nextInt(20))
                .map(center -> center >> random.nextInt(Long.SIZE))
                .toArray();
        int shift = random.nextInt(Long.SIZE);
        long[] keys = random.longs(random.nextInt(2 << random.nextInt(16)))
                .map(noise -> centers[random.nextInt(centers.length)] + (noise >> shift))
                .toArray();
        int[] expected = IntStream.range(0, keys.length)
                .boxed()
                .sorted(Comparator.comparingLong(row -> keys[row]))
                .mapToInt(Integer::intValue)
                .toArray();

        int[] rows = Columns.createRange(0, keys.length);
        new RadixSorter(keys, rows, () -> {}).sortRange(0, keys.length);

        assertThat(rows).isEqualTo(expected);
        assertThat(keys).isSorted();
    }
}
