package gangway.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.simd.FlagLoops;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSelectionTest {
    private final RowSelection selection = new RowSelection();

    /** Each round halves the selection, so that it passes from the vector loops to the scalar ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 15, 63, 64, 65, 100, 2047, 2048})
    void matchesAListOfIndexesAfterEachFilter(int rowCount) {
        Random random = new Random(rowCount);
        for (int firstKind = 0; firstKind < 5; firstKind++) {
            int[] expected = IntStream.range(0, rowCount).toArray();
            selection.selectAll(rowCount);
            for (int round = 0; round < 10; round++) {
                int[] results = random.ints(rowCount, 0, 2).toArray();
                retainRows((firstKind + round) % 5, results, expected);
                expected =
                        Arrays.stream(expected).filter(row -> results[row] == 1).toArray();

                assertThat(Arrays.copyOf(selection.getRows(), selection.getCount()))
                        .isEqualTo(expected);
                assertGatheredRows(expected, rowCount);
            }
        }
    }

    private void retainRows(int kind, int[] results, int[] selectedRows) {
        boolean[] isRejected = new boolean[results.length];
        FlagLoops.flagEqual(results, results.length, 0, isRejected);
        switch (kind) {
            case 0 -> selection.retainAtLeast(results, 1);
            case 1 ->
                selection.retainTrue(
                        new LongVector(Arrays.stream(results).asLongStream().toArray(), null));
            case 2 -> selection.retainFlags(isRejected, false);
            case 3 ->
                selection.retainAccepted(
                        Arrays.stream(selectedRows).map(row -> results[row]).toArray());
            default -> selection.retainIf(index -> results[selectedRows[index]] == 1);
        }
    }

    private void assertGatheredRows(int[] expected, int rowCount) {
        VectorBuilder source = new VectorBuilder(DataType.BIGINT);
        IntStream.range(0, rowCount).forEach(row -> source.appendValue(row % 3 == 0 ? null : Long.valueOf(row)));
        Vector gathered = new Gatherer(DataType.BIGINT).gather(source.build(), selection);
        for (int index = 0; index < expected.length; index++) {
            assertThat(Values.getValue(DataType.BIGINT, gathered, index))
                    .isEqualTo(Values.getValue(DataType.BIGINT, source.build(), expected[index]));
        }
    }
}
