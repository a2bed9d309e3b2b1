package gangway.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitmapKeyIndexTest {
    @Test
    void findsTheRanksOfKeysWithAndWithoutGaps() {
        RandomGenerator random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            int span = random.nextInt(1, 200);
            long start = new long[] {0, -70, Long.MIN_VALUE, Long.MAX_VALUE - span + 1}[random.nextInt(4)];
            long gapOffset = random.nextBoolean() ? -1 : random.nextInt(1, span + 1);
            long[] keys = LongStream.range(0, span)
                    .filter(offset -> offset != gapOffset)
                    .map(offset -> start + offset)
                    .toArray();
            long[] probes = LongStream.concat(
                            LongStream.range(-40, span + 40).map(offset -> start + offset),
                            LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, start + (1L << 32), start + (1L << 31)))
                    .toArray();
            BitmapKeyIndex index = new BitmapKeyIndex(
                    new ArrayDeque<>(List.of(new Batch(keys.length, new LongVector(keys, null))))::poll,
                    0,
                    start,
                    keys[keys.length - 1]);

            int[] ids = new int[probes.length];
            index.createFinder().findKeys(new Vector[] {new LongVector(probes, null)}, probes.length, ids);

            assertThat(ids)
                    .isEqualTo(Arrays.stream(probes)
                            .mapToInt(probe -> Math.max(-1, Arrays.binarySearch(keys, probe)))
                            .toArray());
        }
    }
}
