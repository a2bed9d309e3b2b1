package gangway.engine.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TextExtremumAccumulatorTest {
    static IntStream generateSeeds() {
        return IntStream.range(0, 160);
    }

    /** The common prefix ends around the limits of a string's image and of the vector comparison. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void findsTheExtremumOfStringsWithACommonPrefix(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        int sign = seed % 2 == 0 ? 1 : -1;
        String prefix = "p".repeat(seed / 2);
        String[] expected = new String[1 + random.nextInt(1 << random.nextInt(11))];
        TextExtremumAccumulator accumulator = new TextExtremumAccumulator(DataType.TEXT, sign > 0);
        accumulator.growGroups(expected.length);

        for (int batchIndex = 0; batchIndex < 6; batchIndex++) {
            int rowCount = 1 + random.nextInt(Batch.MAX_ROW_COUNT >> random.nextInt(8));
            int[] groups = random.ints(rowCount, 0, expected.length).toArray();
            VectorBuilder values = new VectorBuilder(DataType.TEXT);
            for (int group : groups) {
                String value = random.nextInt(10) < batchIndex % 2 ? null : prefix + drawSuffix(random);
                values.appendValue(value);
                if (value != null
                        && (expected[group] == null || Integer.signum(value.compareTo(expected[group])) == sign)) {
                    expected[group] = value;
                }
            }
            accumulator.addValues(groups, new Vector[] {values.build()}, rowCount);
        }

        Vector results = accumulator.getResults(0, expected.length);
        assertThat(IntStream.range(0, expected.length)
                        .mapToObj(group -> Values.getValue(DataType.TEXT, results, group)))
                .containsExactly((Object[]) expected);
    }

    private static String drawSuffix(Random random) {
        StringBuilder suffix = new StringBuilder();
        random.ints(random.nextInt(6), 0, 3).forEach(index -> suffix.append("abé".charAt(index)));
        return suffix.toString();
    }
}
