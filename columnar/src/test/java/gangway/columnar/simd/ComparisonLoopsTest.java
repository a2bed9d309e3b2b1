package gangway.columnar.simd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ComparisonLoopsTest {
    private static final int ROW_COUNT = 200;

    static IntStream generateSeeds() {
        return IntStream.range(0, 40);
    }

    /** The strings are nearly equal, and their lengths lie around those of the vectors. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void decidesOnlyWhatAByteComparisonConfirms(int seed) {
        Random random = new Random(seed);
        List<String> texts = random.ints(ROW_COUNT, 0, 3)
                .mapToObj(extra -> "x".repeat(2 * seed)
                        + List.of("a", "é").get(random.nextInt(2)).repeat(extra))
                .toList();
        byte[] bytes = String.join("", texts).getBytes(UTF_8);
        int[] offsets = new int[ROW_COUNT + 1];
        for (int row = 0; row < ROW_COUNT; row++) {
            offsets[row + 1] = offsets[row] + texts.get(row).getBytes(UTF_8).length;
        }
        int[] rows = IntStream.range(0, ROW_COUNT).toArray();
        long[] otherRows = random.longs(ROW_COUNT, 0, ROW_COUNT).toArray();
        int[] indexes = rows.clone();
        long[] orders = new long[ROW_COUNT];

        int keptCount =
                ComparisonLoops.removeEqualRows(bytes, offsets, rows, bytes, offsets, otherRows, indexes, ROW_COUNT);
        ComparisonLoops.compareRows(
                bytes, offsets, rows, ROW_COUNT, texts.getFirst().getBytes(UTF_8), orders);

        assertThat(Arrays.copyOf(indexes, keptCount))
                .contains(Arrays.stream(rows)
                        .filter(row -> !texts.get(row).equals(texts.get((int) otherRows[row])))
                        .toArray());
        for (int row : rows) {
            assertThat(Long.signum(orders[row]))
                    .isIn(0, Integer.signum(texts.get(row).compareTo(texts.getFirst())));
        }
    }
}
