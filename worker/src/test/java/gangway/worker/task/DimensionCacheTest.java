package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.engine.context.BuildCache;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DimensionCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;

    private final DimensionCache dimensions = new DimensionCache(CAPACITY_BYTES);

    @Test
    void findsAValueOnlyForTheSameTableShardsAndWrites() {
        storeTwice(openVersion(1, 0, 7), "key", 100);

        assertThat(openVersion(1, 0, 7).findValue("key")).isEqualTo("table");
        assertThat(openVersion(1, 0, 7, 8).findValue("key")).isNull();
        assertThat(openVersion(1, 1, 7).findValue("key")).isNull();
        assertThat(openVersion(2, 0, 7).findValue("key")).isNull();
    }

    @Test
    void ignoresAValueThatIsOfferedOnce() {
        openVersion(1, 0, 7).storeValue("key", "table", 100);

        assertThat(openVersion(1, 0, 7).findValue("key")).isNull();
    }

    @Test
    void staysWithinItsCapacity() {
        BuildCache cache = openVersion(1, 0, 7);
        IntStream.range(0, 20).forEach(key -> storeTwice(cache, key, CAPACITY_BYTES / 5));
        storeTwice(cache, 20, CAPACITY_BYTES / 2);

        assertThat(IntStream.rangeClosed(0, 20).filter(key -> cache.findValue(key) != null))
                .containsExactly(16, 17, 18, 19);
    }

    private BuildCache openVersion(long tableId, int shard, long... writeIds) {
        return dimensions.openVersion(tableId, new int[] {shard}, List.of(writeIds));
    }

    private static void storeTwice(BuildCache cache, Object key, int byteCount) {
        cache.storeValue(key, "table", byteCount);
        cache.storeValue(key, "table", byteCount);
    }
}
