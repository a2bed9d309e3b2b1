package gangway.engine.holistic;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.GroupedRowConsumer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        DistinctValues set = new DistinctValues(List.of(DataType.BIGINT), true);
        Set<List<Long>> expected = new HashSet<>();
        int groupCount = 1;
        long valueCount = 4;
        long stride = random.nextBoolean() ? 1 : 1000;
        for (int batchIndex = 0; batchIndex < (seed % 20 == 0 ? 160 : 24); batchIndex++) {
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

    /** The dictionaries have unused and repeated entries. Late batches may have NULL flags, or so many groups that a bitmap is too sparse. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void listsEachStringOnceInAnyEncoding(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        DistinctValues set = new DistinctValues(List.of(DataType.TEXT), true);
        Set<String> expected = new HashSet<>();
        int groupCount = 1;
        for (int batchIndex = 0; batchIndex < 24; batchIndex++) {
            groupCount = Math.min(1 << 24, groupCount << (random.nextInt(4) == 0 ? random.nextInt(6) : 0));
            int[] groups = random.ints(1 + random.nextInt(Batch.MAX_ROW_COUNT), 0, groupCount)
                    .toArray();
            boolean isEncoded = random.nextBoolean();
            VectorBuilder entries = new VectorBuilder(DataType.TEXT);
            random.ints(isEncoded ? 2 + random.nextInt(3000) : groups.length, 0, 10 << seed % 14)
                    .forEach(key -> entries.appendValue("é".repeat(key % 40) + (key == 0 ? "" : key)));
            Vector column = isEncoded
                    ? new DictionaryVector(
                            random.ints(groups.length, 0, entries.getRowCount() / 2)
                                    .toArray(),
                            new Dictionary((TextVector) entries.build(), entries.getRowCount()),
                            null)
                    : entries.build();
            Vector[] columns = {column.withNulls(random.nextInt(40) == 0 ? new boolean[groups.length] : null)};
            collectStrings(expected).addValues(groups, columns, groups.length);
            set.addValues(groups, columns, groups.length);
        }

        List<String> actual = new ArrayList<>();
        set.readEntries(true, collectStrings(actual));

        assertThat(actual).hasSameSizeAs(expected);
        assertThat(new HashSet<>(actual)).isEqualTo(expected);
    }

    /** The rows suffice for one compaction, and some strings are empty or too long for a log. */
    @Test
    void listsEachStringOnceAfterMergingLargeSets() {
        Random random = new Random(1);
        List<DataType> types = List.of(DataType.TEXT);
        DistinctValues first = new DistinctValues(types, true);
        DistinctValues second = new DistinctValues(types, true);
        int[] groupMap = {1, 0};
        Set<String> expected = new HashSet<>();
        for (int batchIndex = 0; batchIndex < 600; batchIndex++) {
            boolean isSecond = batchIndex % 16 == 0;
            int[] groups = random.ints(Batch.MAX_ROW_COUNT, 0, groupMap.length).toArray();
            VectorBuilder texts = new VectorBuilder(DataType.TEXT);
            for (int group : groups) {
                int key = random.nextInt(100_000);
                String text = key < 9 ? "" : "é".repeat(key % 100 == 0 ? key % 151 : key % 9) + key;
                texts.appendValue(text);
                expected.add((isSecond ? groupMap[group] : group) + text);
            }
            DistinctValues set = isSecond ? second : first;
            set.addValues(groups, new Vector[] {texts.build()}, groups.length);
            set.deferLookupsIfLarge(false);
        }

        first.absorbLogs(second, groupMap);

        List<String> actual = new ArrayList<>();
        first.readEntries(
                true,
                (groups, columns, count) -> IntStream.range(0, count)
                        .forEach(index -> actual.add(
                                groups[index] + (String) Values.getValue(DataType.TEXT, columns[0], index))));
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(new HashSet<>(actual)).isEqualTo(expected);
    }

    private static GroupedRowConsumer collectStrings(Collection<String> pairs) {
        return (groups, columns, count) -> IntStream.range(0, count)
                .forEach(index -> pairs.add(groups[index] + " " + Values.getValue(DataType.TEXT, columns[0], index)));
    }

    private static GroupedRowConsumer collectPairs(Collection<List<Long>> pairs) {
        return (groups, columns, count) -> IntStream.range(0, count)
                .forEach(index -> pairs.add(List.of((long) groups[index], ((LongVector) columns[0]).values()[index])));
    }
}
