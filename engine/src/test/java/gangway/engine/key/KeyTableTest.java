package gangway.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.Vector;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
    static IntStream generateSeeds() {
        return IntStream.range(0, 60);
    }

    /** Among this many keys, about ten pairs have the same 32-bit hash. */
    @ParameterizedTest(name = "isText={0}")
    @ValueSource(booleans = {false, true})
    void separatesKeysWithEqualHashes(boolean isText) {
        List<DataType> types = List.of(isText ? DataType.TEXT : DataType.BIGINT);
        KeyTable table = new KeyTable(types);
        int[] ids = new int[2000];
        for (int pass = 0; pass < 3; pass++) {
            KeyFinder numbering = pass < 2 ? table::insertKeys : table.createFinder();
            for (int start = 0; start < 300_000; start += ids.length) {
                List<List<Object>> keys = LongStream.range(start, start + ids.length)
                        .map(KeyHash::hashLong)
                        .mapToObj(key -> List.<Object>of(isText ? "x".repeat((int) key & 63) + key : key))
                        .toList();

                numbering.findKeys(Batch.fromRows(types, keys).columns(), ids.length, ids);

                assertThat(ids)
                        .isEqualTo(IntStream.range(start, start + ids.length).toArray());
            }
        }
    }

    @Test
    void restoresAnyTimestampAfterABatchOfWholeDays() {
        List<DataType> types = List.of(DataType.TIMESTAMP);
        long day = 86_400_000_000L;
        List<List<Long>> keys = LongStream.of(20_000 * day, 0, -day, day + 1, 8192, -1, Long.MAX_VALUE, Long.MIN_VALUE)
                .mapToObj(List::of)
                .toList();
        KeyTable table = new KeyTable(types);

        for (int count : new int[] {3, keys.size()}) {
            table.insertKeys(Batch.fromRows(types, keys).columns(), count, new int[count]);
        }

        assertThat(new Batch(table.getKeyCount(), table.getKeys(0, table.getKeyCount())).toRows(types))
                .isEqualTo(keys);
    }

    /** The ranges drift and jump, so that the table passes through array, narrow-hash and multi-word layouts. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsIdsAcrossLayoutChanges(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<DataType> types = Collections.nCopies(1 + random.nextInt(4), DataType.BIGINT);
        long origin = new long[] {0, Long.MAX_VALUE - 500, Long.MIN_VALUE + 500, 1 << 20}[random.nextInt(4)];
        int maxBitCount = new int[] {3, 12, 63}[random.nextInt(3)];
        long drift = random.nextInt(-40, 40);
        KeyTable table = new KeyTable(types);
        Map<List<Long>, Integer> expectedIds = new LinkedHashMap<>();
        int batchCount = 30;
        for (int batchIndex = 1; batchIndex <= batchCount; batchIndex++) {
            long base = origin + drift * batchIndex;
            long span = 1L << random.nextInt(1 + (maxBitCount - 1) * batchIndex / batchCount);
            boolean hasNulls = random.nextInt(10) == 0;
            Supplier<Long> values =
                    () -> hasNulls && random.nextInt(5) == 0 ? null : Long.valueOf(base + random.nextLong(-span, span));
            List<List<Long>> keys = Stream.generate(
                            () -> Stream.generate(values).limit(types.size()).toList())
                    .limit(1 + random.nextInt(200))
                    .toList();
            Vector[] columns = Batch.fromRows(types, keys).columns();
            int[] ids = new int[keys.size()];
            if (batchIndex < batchCount) {
                keys.forEach(key -> expectedIds.putIfAbsent(key, expectedIds.size()));
                table.insertKeys(columns, ids.length, ids);
            } else {
                table.createFinder().findKeys(columns, ids.length, ids);
            }
            assertThat(ids)
                    .isEqualTo(keys.stream()
                            .mapToInt(key -> expectedIds.getOrDefault(key, -1))
                            .toArray());
        }
        Batch storedKeys = new Batch(table.getKeyCount(), table.getKeys(0, table.getKeyCount()));
        assertThat(storedKeys.toRows(types)).isEqualTo(List.copyOf(expectedIds.keySet()));
    }
}
