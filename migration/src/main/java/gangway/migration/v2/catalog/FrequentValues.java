package gangway.migration.v2.catalog;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The most frequent values of a column, which would overload one task of a shuffle.
 *
 * @param entries in descending order of row count
 */
public record FrequentValues(List<Entry> entries) {
    public static final FrequentValues NONE = new FrequentValues(List.of());

    private static final int MAX_ENTRY_COUNT = 8;

    /** The hash of a value, and an estimate of the number of rows that have it. */
    public record Entry(long hash, long rowCount) {}

    FrequentValues merge(FrequentValues other) {
        Map<Long, Long> rowCounts = new HashMap<>();
        Iterables.concat(entries, other.entries)
                .forEach(entry -> rowCounts.merge(entry.hash, entry.rowCount, Long::sum));
        return selectMostFrequent(
                rowCounts.entrySet().stream().map(entry -> new Entry(entry.getKey(), entry.getValue())));
    }

    private static FrequentValues selectMostFrequent(Stream<Entry> candidates) {
        return new FrequentValues(candidates
                .sorted(Comparator.comparingLong(Entry::rowCount).reversed().thenComparingLong(Entry::hash))
                .limit(MAX_ENTRY_COUNT)
                .toList());
    }
}
