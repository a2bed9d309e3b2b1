package gangway.engine.holistic;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DistinctValuesTest {
    static IntStream generateSeeds() {
        return IntStream.range(0, 60);
    }

    /** The ranges of the groups and values grow, so the set passes through its forms in every order. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void listsEachPairOnce(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        DistinctValues set = new DistinctValues(List.of(DataType.BIGINT));
        Set<List<Long>> expected = new HashSet<>();
        int groupCount = 1;
        long valueCount = 4;
        long stride = random.nextBoolean() ? 1 : 1000;
        for (int batchIndex = 0; batchIndex < 24; batchIndex++) {
            groupCount = Math.min(1 << 24, groupCount << (random.nextInt(4) == 0 ? random.nextInt(5) : 0));
            valueCount = Math.min(1L << 40, valueCount << (random.nextInt(3) == 0 ? random.nextInt(7) : 0));
            int[] groups = random.ints(1 + random.nextInt(Batch.MAX_ROW_COUNT), 0, groupCount)
                    .toArray();
            long[] values = random.longs(groups.length, random.nextInt(50) == 0 ? -9 : 0, valueCount)
                    .map(value -> value * stride)
                    .toArray();
            Vector[] columns = {new LongVector(values, null)};
            set.addValues(groups, columns, groups.length);
            collectPairs(expected).addValues(groups, columns, groups.length);
        }

        List<List<Long>> actual = new ArrayList<>();
        set.readEntries(true, collectPairs(actual));
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(new HashSet<>(actual)).isEqualTo(expected);
    }

    private static GroupedRowConsumer collectPairs(Collection<List<Long>> pairs) {
        return (groups, columns, count) -> IntStream.range(0, count)
                .forEach(index -> pairs.add(List.of((long) groups[index], ((LongVector) columns[0]).values()[index])));
    }
}
