package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.Values;
import gangway.plan.node.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Generates and compares rows of boxed values. */
final class TestRows {
    static final DataType DECIMAL = DataType.ofNumeric(DataType.UNSPECIFIED, 2);
    static final ImmutableList<DataType> TYPES = ImmutableList.of(
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.BOOLEAN,
            DataType.DOUBLE,
            DECIMAL,
            DataType.NUMERIC,
            DataType.TEXT,
            DataType.INTERVAL);

    private static final long[] EXTREME_LONGS = {Long.MAX_VALUE, Long.MIN_VALUE, -1};
    private static final double[] SPECIAL_DOUBLES = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY};
    private static final String[] PREFIXES = {"", "abcdef", "é😀", "\uFFFD", "x".repeat(70)};

    private TestRows() {}

    static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns one of about {@code distinctCount} values, among them the edge cases of {@code type}. */
    static Object drawValue(Random random, DataType type, int distinctCount) {
        int index = random.nextInt(distinctCount);
        long number = index - 2L;
        return switch (type.kind()) {
            case BOOLEAN -> index % 2 == 0;
            case BIGINT -> index < EXTREME_LONGS.length ? EXTREME_LONGS[index] : number * 1_000_000_007;
            case DOUBLE -> index < SPECIAL_DOUBLES.length ? SPECIAL_DOUBLES[index] : (index - 9) / 4.0;
            case NUMERIC -> {
                if (!type.hasFixedScale()) {
                    yield BigDecimal.valueOf(number).setScale(random.nextInt(3));
                }
                yield index == 5
                        ? new BigDecimal("1e25").setScale(2)
                        : BigDecimal.valueOf(index < 2 ? EXTREME_LONGS[index] : number, 2);
            }
            case TEXT -> index == 0 ? "" : PREFIXES[index % PREFIXES.length] + index / 2;
            case INTERVAL -> random.nextBoolean() ? new Interval(index, 0, 0) : new Interval(0, 30 * index, 0);
            default -> number;
        };
    }

    static List<List<Object>> drawRows(Random random, List<DataType> types, int rowCount, int distinctCount) {
        double[] nullRates = types.stream()
                .mapToDouble(_ -> drawElement(random, List.of(0.0, 0.0, 0.02, 0.3)))
                .toArray();
        return createRows(
                rowCount,
                _ -> IntStream.range(0, types.size())
                        .mapToObj(column -> random.nextDouble() < nullRates[column]
                                ? null
                                : drawValue(random, types.get(column), distinctCount))
                        .toList());
    }

    static List<List<Object>> createRows(int rowCount, LongFunction<List<Object>> rowAtIndex) {
        return LongStream.range(0, rowCount).mapToObj(rowAtIndex).toList();
    }

    static List<Object> createRow(Object... values) {
        return Arrays.asList(values);
    }

    static List<Object> concatenateRows(List<?> first, List<?> second) {
        List<Object> row = new ArrayList<>(first);
        row.addAll(second);
        return row;
    }

    static List<SortKey> drawSortKeys(Random random, int keyCount, int columnCount) {
        return Stream.generate(
                        () -> new SortKey(random.nextInt(columnCount), random.nextBoolean(), random.nextBoolean()))
                .limit(keyCount)
                .toList();
    }

    static Comparator<List<Object>> createComparator(List<SortKey> keys) {
        Comparator<List<Object>> comparator = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> ascending = Values::compareValues;
            Comparator<Object> order = key.isDescending() ? ascending.reversed() : ascending;
            comparator = comparator.thenComparing(
                    row -> row.get(key.column()),
                    key.isNullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
        }
        return comparator;
    }

    /** Groups {@code rows} by SQL equality of {@code columns}. */
    static Map<List<Object>, List<List<Object>>> groupRows(List<List<Object>> rows, List<Integer> columns) {
        Map<List<Object>, List<List<Object>>> groups = new TreeMap<>(Values::compareValues);
        rows.forEach(
                row -> groups.computeIfAbsent(columns.stream().map(row::get).toList(), _ -> new ArrayList<>())
                        .add(row));
        return groups;
    }

    static void assertSameRowsInAnyOrder(List<List<Object>> actual, List<List<Object>> expected) {
        assertSameRows(
                actual.stream().sorted(Values::compareValues).toList(),
                expected.stream().sorted(Values::compareValues).toList());
    }

    /** Compares by SQL equality, with NULL equal to NULL. */
    static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
        for (int rowIndex = 0; rowIndex < Math.min(actual.size(), expected.size()); rowIndex++) {
            if (Values.compareValues(actual.get(rowIndex), expected.get(rowIndex)) != 0) {
                throw new AssertionError(
                        "row %s is %s, expected %s".formatted(rowIndex, actual.get(rowIndex), expected.get(rowIndex)));
            }
        }
        assertThat(actual.size()).as("row count").isEqualTo(expected.size());
    }
}
