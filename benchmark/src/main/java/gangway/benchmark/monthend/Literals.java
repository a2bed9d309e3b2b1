package gangway.benchmark.monthend;

import static java.util.stream.Collectors.joining;

import gangway.benchmark.RandomValues;
import java.time.LocalDate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws the SQL fragments that {@link QueryTemplate} substitutes. */
record Literals(RandomValues random, WorkloadSize size) {
    /** From {@code start} up to, but not including, {@code end}. */
    record DateRange(LocalDate start, LocalDate end) {}

    long drawInteger(long minimum, long maximum) {
        return random.drawInteger(minimum, maximum);
    }

    String drawKeys(long maximum, int keyCount) {
        return drawDistinct(() -> drawInteger(1, maximum), Math.min(keyCount, maximum));
    }

    String drawZipfKeys(long maximum, int keyCount) {
        return drawDistinct(() -> random.drawZipf(maximum), keyCount);
    }

    /** Draws uniformly from the category's distinct values, whatever their frequency in the data. */
    String drawStrings(Category category, int valueCount) {
        var values = category.getValues().stream().distinct().toList();
        return drawDistinct(() -> "'" + values.get((int) drawInteger(0, values.size() - 1L)) + "'", valueCount);
    }

    DateRange drawDateRange(int minDays, int maxDays) {
        long dayCount = drawInteger(minDays, maxDays);
        LocalDate start = FreightTables.FIRST_DATE.plusDays(drawInteger(0, FreightTables.DAY_COUNT - dayCount));
        return new DateRange(start, start.plusDays(dayCount));
    }

    String drawDateFilter(String column, int minDays, int maxDays) {
        DateRange range = drawDateRange(minDays, maxDays);
        return "%1$s >= DATE '%2$s' AND %1$s < DATE '%3$s'".formatted(column, range.start, range.end);
    }

    String drawTimestampFilter(String column, int minDays, int maxDays) {
        DateRange range = drawDateRange(minDays, maxDays);
        return "%1$s >= TIMESTAMP '%2$s %4$02d:00:00' AND %1$s < TIMESTAMP '%3$s %4$02d:00:00'"
                .formatted(column, range.start, range.end, drawInteger(0, 23));
    }

    private static String drawDistinct(Supplier<Object> supplier, long count) {
        return Stream.generate(supplier)
                .distinct()
                .limit(count)
                .map(Object::toString)
                .collect(joining(", "));
    }
}
