package gangway.planner.scan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;

/**
 * The values of a date or timestamp column for which a condition can be true. NULL is never among them.
 *
 * @param values ranges that include their lower bound and exclude their upper one, so that adjacent ranges merge
 * @param isExact whether the condition is true for all of them
 */
record Preimage(ImmutableRangeSet<Long> values, boolean isExact) {
    Preimage intersect(Preimage other) {
        return new Preimage(values.intersection(other.values), isExact && other.isExact);
    }

    Preimage unite(Preimage other) {
        return new Preimage(values.union(other.values), isExact && other.isExact);
    }

    /** Returns an inexact preimage in which each range is longer by {@code margin} at both ends. */
    Preimage addMargin(long margin) {
        return new Preimage(
                ImmutableRangeSet.unionOf(values.asRanges().stream()
                        .map(range -> (range.hasLowerBound()
                                        ? Range.atLeast(range.lowerEndpoint() - margin)
                                        : Range.<Long>all())
                                .intersection(
                                        range.hasUpperBound()
                                                ? Range.lessThan(range.upperEndpoint() + margin)
                                                : Range.all()))
                        .toList()),
                false);
    }
}
