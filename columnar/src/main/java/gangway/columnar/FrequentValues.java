package gangway.columnar;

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

    /** The {@link KeyHash} of a value, and an estimate of the number of rows that have it. */
    public record Entry(long hash, long rowCount) {}

    FrequentValues merge(FrequentValues other) {
        Map<Long, Long> rowCounts = new HashMap<>();
        Iterables.concat(entries, other.entries)
                .forEach(entry -> rowCounts.merge(entry.hash, entry.rowCount, Long::sum));
        return selectMostFrequent(
                rowCounts.entrySet().stream().map(entry -> new Entry(entry.getKey(), entry.getValue())));
    }

    FrequentValues scaleCounts(double factor) {
        return new FrequentValues(entries.stream()
                .map(entry -> new Entry(entry.hash, Math.round(entry.rowCount * factor)))
                .toList());
    }

    private static FrequentValues selectMostFrequent(Stream<Entry> candidates) {
        return new FrequentValues(candidates
                .sorted(Comparator.comparingLong(Entry::rowCount).reversed().thenComparingLong(Entry::hash))
                .limit(MAX_ENTRY_COUNT)
                .toList());
    }

    /** Runs the Misra-Gries algorithm on a sample of the rows. */
    static final class Collector {
        /** A prime, so that periodic data does not bias the sample. */
        private static final int SAMPLE_INTERVAL = 127;

        private static final int COUNTER_COUNT = 256;
        private static final int MIN_SAMPLE_COUNT = 4;

        private final Map<Long, Long> counters = new HashMap<>();
        private int nextSampleIndex = SAMPLE_INTERVAL - 1;

        /** Adds the hashes of the rows whose indexes are the first {@code count} elements of {@code selection}. */
        void addHashes(long[] hashes, int[] selection, int count) {
            for (; nextSampleIndex < count; nextSampleIndex += SAMPLE_INTERVAL) {
                addSample(hashes[selection[nextSampleIndex]]);
            }
            nextSampleIndex -= count;
        }

        private void addSample(long hash) {
            counters.merge(hash, 1L, Long::sum);
            if (counters.size() > COUNTER_COUNT) {
                counters.values().removeIf(count -> count == 1);
                counters.replaceAll((_, count) -> count - 1);
            }
        }

        FrequentValues build() {
            return selectMostFrequent(counters.entrySet().stream()
                    .filter(counter -> counter.getValue() >= MIN_SAMPLE_COUNT)
                    .map(counter -> new Entry(counter.getKey(), counter.getValue() * SAMPLE_INTERVAL)));
        }
    }
}
