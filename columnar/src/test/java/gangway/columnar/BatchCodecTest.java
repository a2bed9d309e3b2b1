package gangway.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCodecTest {
    private final BatchEncoder encoder = new BatchEncoder();
    private final BatchDecoder decoder = new BatchDecoder();

    @Test
    void preservesEveryRepresentationAtEveryRowCount() {
        List<DataType> types = List.of(
                DataType.BIGINT,
                DataType.DOUBLE,
                DataType.TEXT,
                DataType.ofNumeric(38, 1),
                DataType.ofArray(DataType.INTERVAL));
        List<List<Object>> rows = List.of(
                List.of(1L, -0.0, "", new BigDecimal("1.5"), List.of()),
                List.of(200L, 2.5, "road", new BigDecimal("-0.1"), List.of(new Interval(1, 2, 3))),
                Arrays.asList(60_000L, null, null, null, null),
                List.of(1L << 30, Double.NaN, "日本語", new BigDecimal("1e30").setScale(1), Arrays.asList(null, null)),
                Arrays.asList(Long.MIN_VALUE, 1.0, "x".repeat(2000), new BigDecimal("2.0"), null));

        for (int rowCount = 0; rowCount <= rows.size(); rowCount++) {
            List<List<Object>> expectedRows = rows.subList(0, rowCount);
            Batch decoded = decoder.decodeBatch(encoder.encodeBatch(Batch.fromRows(types, expectedRows)));
            assertThat(decoded.toRows(types)).isEqualTo(expectedRows);
        }
    }

    @Test
    void reusesTheDictionaryObjectWhileItsEntriesAreUnchanged() {
        Dictionary first = transferDictionary("air", "sea");

        assertThat(transferDictionary("air", "sea")).isSameAs(first);
        assertThat(transferDictionary("air", "SEA")).isNotSameAs(first);
    }

    @ParameterizedTest(name = "usedCount={0}")
    @ValueSource(ints = {1, 40, 3000})
    void writesOnlyTheUsedEntriesOfALargeDictionary(int usedCount) {
        List<DataType> types = List.of(DataType.TEXT);
        Batch entries = Batch.fromRows(
                types,
                IntStream.range(0, 3000)
                        .mapToObj(index -> List.of("entry " + index))
                        .toList());
        int[] codes = new Random(1).ints(1000, 3000 - usedCount, 3000).toArray();
        Batch batch = new Batch(
                codes.length,
                new DictionaryVector(codes, new Dictionary((TextVector) entries.getColumn(0), 3000), null));

        byte[] page = encoder.encodeBatch(batch);

        assertThat(decoder.decodeBatch(page).toRows(types)).isEqualTo(batch.toRows(types));
        assertThat(page.length).isLessThan(1000 + 11 * Math.min(usedCount, codes.length));
    }

    @Test
    void leavesNoEarlierValueInAColumnOfNulls() {
        long[] values = {7, 9};
        var _ = decoder.decodeBatch(encoder.encodeBatch(new Batch(2, new LongVector(values, null))));

        Batch decoded = decoder.decodeBatch(encoder.encodeBatch(
                new Batch(2, new LongVector(new long[2], new boolean[] {true, true}))));

        assertThat(((LongVector) decoded.getColumn(0)).values()).startsWith(0, 0);
        assertThat(ConstantVectors.isConstantNull(decoded.getColumn(0))).isTrue();
    }

    private Dictionary transferDictionary(String firstEntry, String secondEntry) {
        List<DataType> types = List.of(DataType.TEXT);
        Batch entries = Batch.fromRows(types, List.of(List.of(firstEntry), List.of(secondEntry)));
        Dictionary dictionary = new Dictionary((TextVector) entries.getColumn(0), 2);
        Batch batch = new Batch(
                4, new DictionaryVector(new int[] {1, 0, 1, 0}, dictionary, new boolean[] {false, false, true, false}));

        Batch decoded = decoder.decodeBatch(encoder.encodeBatch(batch));

        assertThat(decoded.toRows(types)).isEqualTo(batch.toRows(types));
        return ((DictionaryVector) decoded.getColumn(0)).dictionary();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 17, 100, 2047, 2048})
    void restoresIntegersOfEveryBitWidth(int rowCount) {
        BatchEncoder encoder = new BatchEncoder();
        for (int bitCount = Long.SIZE; bitCount > 0; bitCount--) {
            int shift = Long.SIZE - bitCount;
            long[] values = new Random(bitCount)
                    .longs(rowCount)
                    .map(value -> value >> shift)
                    .toArray();

            byte[] page = encoder.encodeBatch(new Batch(rowCount, new LongVector(values, null)));

            assertThat(((LongVector) new BatchDecoder().decodeBatch(page).getColumn(0)).values())
                    .startsWith(values);
            assertThat(page.length).isLessThan(34 + Long.BYTES * rowCount / (Long.SIZE / Math.max(4, bitCount)));
        }
    }
}
