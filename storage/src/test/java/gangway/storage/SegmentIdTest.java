package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentIdTest {
    @Test
    void spreadsTheIdsOfConsecutiveShardsAndWrites() {
        long hashCount = IntStream.range(0, 400_000)
                .map(index -> new SegmentId(1, index % 400, index / 400).hashCode())
                .distinct()
                .count();

        assertThat(hashCount).isGreaterThan(390_000);
    }
}
