package gangway.columnar;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * A mergeable summary of a column, for cost estimates only. {@link StatisticsCollector} builds it.
 *
 * @param valueBytes the total size of the non-null values in memory
 * @param minimum the least finite value of a number, or of a date or time in its {@link TypeKind} unit; greater than
 *     {@code maximum} if there is none
 * @param distinctSketch the registers of a {@link HyperLogLog} sketch
 */
public record ColumnStatistics(
        long nullCount,
        long valueBytes,
        double minimum,
        double maximum,
        byte[] distinctSketch,
        FrequentValues frequentValues) {
    /** Gives a standard error of 6.5%, and keeps the statistics of a write small enough for the log. */
    static final int REGISTER_COUNT = 256;

    public static final ColumnStatistics EMPTY = new ColumnStatistics(
            0, 0, Double.MAX_VALUE, -Double.MAX_VALUE, new byte[REGISTER_COUNT], FrequentValues.NONE);

    public boolean hasRange() {
        return minimum <= maximum;
    }

    /** Returns the statistics of the rows of both summaries. */
    public ColumnStatistics merge(ColumnStatistics other) {
        byte[] registers = distinctSketch.clone();
        HyperLogLog.addSketch(registers, other.distinctSketch, 0);
        return new ColumnStatistics(
                nullCount + other.nullCount,
                valueBytes + other.valueBytes,
                Math.min(minimum, other.minimum),
                Math.max(maximum, other.maximum),
                registers,
                frequentValues.merge(other.frequentValues));
    }

    /** Returns the statistics of {@code factor} times as many rows with the same values. */
    public ColumnStatistics scaleCounts(double factor) {
        return factor <= 0
                ? EMPTY
                : new ColumnStatistics(
                        Math.round(nullCount * factor),
                        Math.round(valueBytes * factor),
                        minimum,
                        maximum,
                        distinctSketch,
                        frequentValues.scaleCounts(factor));
    }

    /** Returns the components, separated by spaces, for {@link #parseText}. */
    public String formatText() {
        List<Object> fields = Lists.newArrayList(
                nullCount, valueBytes, minimum, maximum, HexFormat.of().formatHex(distinctSketch));
        frequentValues.entries().forEach(entry -> Collections.addAll(fields, entry.hash(), entry.rowCount()));
        return Joiner.on(' ').join(fields);
    }

    public static ColumnStatistics parseText(String text) {
        List<String> fields = Splitter.on(' ').splitToList(text);
        return new ColumnStatistics(
                Long.parseLong(fields.get(0)),
                Long.parseLong(fields.get(1)),
                Double.parseDouble(fields.get(2)),
                Double.parseDouble(fields.get(3)),
                HexFormat.of().parseHex(fields.get(4)),
                new FrequentValues(Lists.partition(fields.subList(5, fields.size()), 2).stream()
                        .map(pair -> new FrequentValues.Entry(
                                Long.parseLong(pair.getFirst()), Long.parseLong(pair.getLast())))
                        .toList()));
    }

    public double estimateDistinctCount() {
        return HyperLogLog.estimateDistinctCount(distinctSketch);
    }
}
