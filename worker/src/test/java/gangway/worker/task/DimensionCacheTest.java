package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.engine.context.BuildCache;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DimensionCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;

    @Test
    void findsAValueOnlyForTheSameTableAndWrites() {
        DimensionCache cache = new DimensionCache(CAPACITY_BYTES);
        cache.openVersion(1, new long[] {7}).storeValue("key", "table", 100);

        assertThat(cache.openVersion(1, new long[] {7}).findValue("key")).isEqualTo("table");
        assertThat(cache.openVersion(1, new long[] {7, 8}).findValue("key")).isNull();
        assertThat(cache.openVersion(2, new long[] {7}).findValue("key")).isNull();
    }

    @Test
    void staysWithinItsCapacity() {
        BuildCache cache = new DimensionCache(CAPACITY_BYTES).openVersion(1, new long[] {7});
        IntStream.range(0, 20).forEach(key -> cache.storeValue(key, "table", CAPACITY_BYTES / 5));
        cache.storeValue(20, "table", CAPACITY_BYTES / 2);

        assertThat(IntStream.rangeClosed(0, 20).filter(key -> cache.findValue(key) != null))
                .containsExactly(16, 17, 18, 19);
    }
}
