package gangway.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.engine.aggregate.ClusteredInput.Page;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeySliceTest {
    @Test
    void coversEachPageWithDisjointSlicesThatListIt() {
        Random random = new Random(1);
        List<Page> pages = random.longs(500, -1_000_000, 1_000_000)
                .mapToObj(minimum -> createPage(minimum, minimum + random.nextInt(20_000)))
                .toList();

        List<KeySlice> slices = KeySlice.dividePages(pages, 0);

        assertThat(slices).hasSizeGreaterThan(10);
        for (Page page : pages) {
            long coveredCount = slices.stream()
                    .filter(slice -> slice.pages().contains(page))
                    .mapToLong(slice ->
                            Math.min(slice.maximum(), page.maximum()) - Math.max(slice.minimum(), page.minimum()) + 1)
                    .sum();
            assertThat(coveredCount).isEqualTo(page.maximum() - page.minimum() + 1);
        }
        for (int index = 1; index < slices.size(); index++) {
            assertThat(slices.get(index).minimum())
                    .isGreaterThan(slices.get(index - 1).maximum());
        }
    }

    @Test
    void givesNoSlicesIfManyPagesSpanAllKeys() {
        List<Page> pages = LongStream.range(0, 500)
                .mapToObj(
                        index -> index % 4 == 0 ? createPage(0, 500_000) : createPage(1000 * index, 1000 * index + 999))
                .toList();

        assertThat(KeySlice.dividePages(pages, 0)).isEmpty();
    }

    private static Page createPage(long minimum, long maximum) {
        return new Page(new byte[0], Batch.MAX_ROW_COUNT, minimum, maximum);
    }
}
