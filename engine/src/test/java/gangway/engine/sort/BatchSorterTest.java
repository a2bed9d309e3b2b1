package gangway.engine.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.Columns;
import gangway.plan.node.SortKey;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSorterTest {
    /** The runs of the first key lie on both sides of the longest short run, and the strings exceed the CPU cache. */
    @ParameterizedTest(name = "meanRunLength={0}")
    @ValueSource(ints = {1, 3, 32, 5000})
    void matchesAStableSortAndMarksItsTies(int meanRunLength) {
        int rowCount = 40_000;
        Random random = new Random(meanRunLength);
        long[] firstKeys = random.longs(rowCount, 0, rowCount / meanRunLength)
                .map(KeyHash::hashLong)
                .toArray();
        long[] secondKeys = random.longs(rowCount, -2, 2).toArray();
        List<String> texts = random.ints(rowCount, 0, 9)
                .mapToObj(suffix -> "x".repeat(30) + suffix)
                .toList();
        VectorBuilder thirdKeys = new VectorBuilder(DataType.TEXT);
        texts.forEach(thirdKeys::appendValue);
        Comparator<Integer> order = Comparator.<Integer>comparingLong(row -> firstKeys[row])
                .thenComparingLong(row -> -secondKeys[row])
                .thenComparing(texts::get);
        int[] rows = Columns.createRange(0, rowCount);
        BatchSorter sorter = new BatchSorter(
                List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT),
                new Batch(
                        rowCount, new LongVector(firstKeys, null), new LongVector(secondKeys, null), thirdKeys.build()),
                rows,
                rowCount,
                new SortBuffers(),
                () -> {});

        sorter.sortByKeys(
                List.of(new SortKey(0, false, false), new SortKey(1, true, false), new SortKey(2, false, false)));

        assertThat(rows)
                .isEqualTo(Ints.toArray(
                        IntStream.range(0, rowCount).boxed().sorted(order).toList()));
        assertThat(sorter.getRunStarts().stream().toArray())
                .isEqualTo(IntStream.rangeClosed(0, rowCount)
                        .filter(position ->
                                position % rowCount == 0 || order.compare(rows[position - 1], rows[position]) != 0)
                        .toArray());
    }
}
