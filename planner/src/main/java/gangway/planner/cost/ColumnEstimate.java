package gangway.planner.cost;

import com.google.common.math.DoubleMath;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.columnar.KeyHash;
import gangway.columnar.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the optimizer assumes about the values of a column.
 *
 * @param domainSize the number of values from which the column draws; unlike {@code distinctCount}, only a predicate on
 *     the column itself lowers it
 * @param sourceRowCount the unfiltered size of the table that the column is from. Columns with the same
 *     source have at most that many combinations of values.
 * @param minimum greater than {@code maximum} if the range is unknown
 * @param byteCount the mean size of a value
 * @param frequentFractions for the hash of each very frequent value, the fraction of the rows that have it
 */
public record ColumnEstimate(
        double distinctCount,
        double domainSize,
        double sourceRowCount,
        double nullFraction,
        double minimum,
        double maximum,
        double byteCount,
        Map<Long, Double> frequentFractions) {
    private static final int VARIABLE_WIDTH_BYTES = 24;

    /** The fraction of the rows that is left to the other values, even if the frequent ones seem to have all. */
    private static final double MIN_RARE_FRACTION = 0.001;

    public static ColumnEstimate fromStatistics(ColumnStatistics statistics, DataType type, long tableRowCount) {
        double rowCount = Math.max(1, tableRowCount);
        double valueCount = Math.max(1, rowCount - statistics.nullCount());
        double distinctCount = Math.clamp(statistics.estimateDistinctCount(), 1, valueCount);
        if (statistics.hasRange() && type.getRepresentation() == TypeKind.Representation.LONG) {
            distinctCount = Math.min(distinctCount, statistics.maximum() - statistics.minimum() + 1);
        }
        return new ColumnEstimate(
                distinctCount,
                distinctCount,
                rowCount,
                Math.min(1, statistics.nullCount() / rowCount),
                statistics.minimum(),
                statistics.maximum(),
                Math.max(Long.BYTES, statistics.valueBytes() / valueCount),
                statistics.frequentValues().entries().stream()
                        .collect(Collectors.toMap(FrequentValues.Entry::hash, entry -> entry.rowCount() / rowCount)));
    }

    /** Returns the estimate of a computed column, which has no statistics. */
    public static ColumnEstimate fromDistinctCount(double distinctCount, DataType type) {
        double count = Math.max(1, distinctCount);
        boolean isText = type.getRepresentation() == TypeKind.Representation.TEXT;
        return new ColumnEstimate(
                count, count, Double.MAX_VALUE, 0, 1, 0, isText ? VARIABLE_WIDTH_BYTES : Long.BYTES, Map.of());
    }

    /** Returns the fractions of {@link #frequentFractions}, with that of NULL if {@code includesNull}. */
    public Map<Long, Double> getKeyFractions(boolean includesNull) {
        if (!includesNull || nullFraction == 0) {
            return frequentFractions;
        }
        Map<Long, Double> fractions = new HashMap<>(frequentFractions);
        fractions.put(KeyHash.NULL_HASH, nullFraction);
        return fractions;
    }

    /** Returns the fraction of the rows that have the most frequent value. */
    public double estimateLargestShare(boolean includesNull) {
        double share = Math.max(1 / distinctCount, includesNull ? nullFraction : 0);
        for (double fraction : frequentFractions.values()) {
            share = Math.max(share, fraction);
        }
        return Math.min(1, share);
    }

    /**
     * Returns at most how many values occur among {@code rowCount} rows. A column with several very frequent values is taken to
     * follow Zipf's law, so far fewer of its values occur than uniform frequencies would suggest. The rows that the law does not explain are uniform.
     */
    public double estimateMaxDistinctCount(double rowCount) {
        double topValueRowCount = rowCount * estimateLargestShare(false);
        if (frequentFractions.size() < 2 || topValueRowCount >= distinctCount) {
            return distinctCount;
        }
        double uniformRowCount = Math.max(0, rowCount - topValueRowCount * DoubleMath.log2(distinctCount));
        return Math.min(
                distinctCount, uniformRowCount + topValueRowCount * (1 + Math.log(distinctCount / topValueRowCount)));
    }

    /** Returns the fraction of the non-null rows that have one of {@code members}, which are boxed values. */
    public double estimateMemberFraction(List<Object> members) {
        if (frequentFractions.isEmpty()) {
            return Math.min(1, members.size() / distinctCount);
        }
        double rareFraction = 1 - nullFraction;
        for (double fraction : frequentFractions.values()) {
            rareFraction -= fraction;
        }
        double rareValueFraction =
                Math.max(MIN_RARE_FRACTION, rareFraction) / Math.max(1, distinctCount - frequentFractions.size());
        double fraction = 0;
        for (Object member : members) {
            fraction += Math.max(rareValueFraction, frequentFractions.getOrDefault(KeyHash.hashValue(member), 0.0));
        }
        return Math.min(1, fraction / Math.max(MIN_RARE_FRACTION, 1 - nullFraction));
    }

    /** Returns whether the values are those of a stored column. */
    public boolean hasStatistics() {
        return sourceRowCount != Double.MAX_VALUE;
    }

    public boolean hasRange() {
        return minimum <= maximum;
    }

    /** Returns the estimate for a subset of {@code rowCount} rows. */
    public ColumnEstimate limitToRows(double rowCount) {
        return new ColumnEstimate(
                Math.clamp(rowCount, 1, distinctCount),
                domainSize,
                sourceRowCount,
                nullFraction,
                minimum,
                maximum,
                byteCount,
                frequentFractions);
    }

    /** Returns the estimate after a predicate that rejects NULL and accepts {@code fraction} of the other values. */
    public ColumnEstimate restrictDomain(double fraction) {
        return new ColumnEstimate(
                Math.max(1, distinctCount * fraction),
                Math.max(1, domainSize * fraction),
                sourceRowCount,
                0,
                minimum,
                maximum,
                byteCount,
                fraction == 1 ? frequentFractions : Map.of());
    }

    /** Returns the estimate of the same values in a type with other hashes. */
    ColumnEstimate withoutFrequentValues() {
        return new ColumnEstimate(
                distinctCount, domainSize, sourceRowCount, nullFraction, minimum, maximum, byteCount, Map.of());
    }

    public ColumnEstimate withByteCount(double newByteCount) {
        return new ColumnEstimate(
                distinctCount,
                domainSize,
                sourceRowCount,
                nullFraction,
                minimum,
                maximum,
                newByteCount,
                frequentFractions);
    }

    public ColumnEstimate withNullFraction(double fraction) {
        return new ColumnEstimate(
                distinctCount, domainSize, sourceRowCount, fraction, minimum, maximum, byteCount, frequentFractions);
    }
}
