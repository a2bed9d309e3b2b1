package gangway.planner.cost;

import com.google.common.collect.Lists;
import gangway.plan.node.JoinType;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the row counts of joins and aggregations. */
public final class Cardinality {
    /** Keeps products of estimates finite. */
    public static final double MAX_ROW_COUNT = 1e30;

    private static final double MIN_UNMATCHED_FRACTION = 0.1;

    private Cardinality() {}

    /** The two sides of an equality in a join condition. */
    public record KeyEstimate(ColumnEstimate probe, ColumnEstimate build) {}

    public static double clampRowCount(double rowCount) {
        return Math.clamp(rowCount, 1, MAX_ROW_COUNT);
    }

    /** Estimates the output of a join whose other conjuncts accept {@code residualSelectivity} of the pairs. */
    public static double estimateJoin(
            JoinType type,
            double probeRowCount,
            double buildRowCount,
            List<KeyEstimate> keys,
            double residualSelectivity) {
        double keyCount = estimateKeyCount(keys, probeRowCount, buildRowCount);
        double pairCount = probeRowCount * buildRowCount / keyCount * residualSelectivity;
        return clampRowCount(
                switch (type) {
                    case INNER -> pairCount;
                    case LEFT -> Math.max(pairCount, probeRowCount);
                    case RIGHT -> Math.max(pairCount, buildRowCount);
                    case FULL -> Math.max(pairCount, Math.max(probeRowCount, buildRowCount));
                    case MARK, NULL_AWARE_MARK -> probeRowCount;
                    case SEMI, ANTI, RIGHT_SEMI, RIGHT_ANTI -> {
                        double probeKeyCount = estimateGroups(Lists.transform(keys, KeyEstimate::probe), probeRowCount);
                        double buildKeyCount = estimateGroups(Lists.transform(keys, KeyEstimate::build), buildRowCount);
                        boolean emitsProbe = type == JoinType.SEMI || type == JoinType.ANTI;
                        boolean emitsMatches = type == JoinType.SEMI || type == JoinType.RIGHT_SEMI;
                        // The smaller table need not have every composite key, as returns do not have every sale.
                        double domainSize = emitsMatches
                                ? keyCount
                                : Math.max(keyCount, emitsProbe ? probeKeyCount : buildKeyCount);
                        yield (emitsProbe ? probeRowCount : buildRowCount)
                                * estimateEmittedFraction(
                                        emitsMatches,
                                        (emitsProbe ? buildKeyCount : probeKeyCount) / domainSize,
                                        residualSelectivity);
                    }
                });
    }

    /** Estimates the number of distinct combinations of {@code keys} in {@code rowCount} rows. */
    public static double estimateGroups(List<ColumnEstimate> keys, double rowCount) {
        Map<Double, Double> countsBySource = new HashMap<>();
        for (ColumnEstimate key : keys) {
            countsBySource.merge(
                    key.sourceRowCount(),
                    key.distinctCount(),
                    (left, right) -> combineCounts(left, right, key.sourceRowCount()));
        }
        return clampRowCount(Math.min(rowCount, multiplyAll(countsBySource.values())));
    }

    /** Estimates the total output of {@code taskCount} partial aggregations, over which the rows are spread at random. */
    public static double estimatePartialGroups(double groupCount, double rowCount, int taskCount) {
        double absenceProbability = Math.pow(1 - 1.0 / taskCount, rowCount / groupCount);
        return clampRowCount(taskCount * groupCount * (1 - absenceProbability));
    }

    private static double estimateEmittedFraction(
            boolean emitsMatches, double coveredKeyFraction, double residualSelectivity) {
        double matchedFraction = Math.min(1, coveredKeyFraction) * residualSelectivity;
        return emitsMatches ? matchedFraction : Math.max(MIN_UNMATCHED_FRACTION, 1 - matchedFraction);
    }

    /**
     * Returns the inverse of the probability that two rows have equal keys. The smaller domain of a key is taken to lie
     * inside the larger. Keys between the same two sources form a composite key, and are not independent.
     */
    private static double estimateKeyCount(List<KeyEstimate> keys, double probeRowCount, double buildRowCount) {
        Map<List<Double>, Double> countsBySources = new HashMap<>();
        for (KeyEstimate key : keys) {
            ColumnEstimate probe = key.probe().limitToRows(probeRowCount);
            ColumnEstimate build = key.build().limitToRows(buildRowCount);
            double valueCount = Math.max(
                    Math.min(probe.domainSize(), build.domainSize()),
                    Math.max(probe.distinctCount(), build.distinctCount()));
            double maxCount = Math.min(probe.sourceRowCount(), build.sourceRowCount());
            countsBySources.merge(
                    List.of(probe.sourceRowCount(), build.sourceRowCount()),
                    valueCount,
                    (left, right) -> combineCounts(left, right, maxCount));
        }
        return clampRowCount(multiplyAll(countsBySources.values()));
    }

    private static double combineCounts(double left, double right, double maxCount) {
        return Math.max(Math.max(left, right), Math.min(left * right, maxCount));
    }

    private static double multiplyAll(Collection<Double> factors) {
        double product = 1;
        for (double factor : factors) {
            product *= factor;
        }
        return product;
    }
}
