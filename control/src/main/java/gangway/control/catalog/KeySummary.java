package gangway.control.catalog;

import gangway.columnar.ColumnStatistics;
import java.util.BitSet;

/**
 * A superset of the values that some inserted rows have in one column.
 *
 * @param minimum as in {@link ColumnStatistics}; values outside the range, such as text, have only their hashes
 * @param hashBits a bit for each register of the distinct-value sketch that has a value
 */
public record KeySummary(double minimum, double maximum, long[] hashBits) {
    static KeySummary fromStatistics(ColumnStatistics statistics) {
        BitSet hashes = new BitSet();
        for (int index = 0; index < statistics.distinctSketch().length; index++) {
            hashes.set(index, statistics.distinctSketch()[index] != 0);
        }
        return new KeySummary(statistics.minimum(), statistics.maximum(), hashes.toLongArray());
    }

    /** {@code hasOnlyFiniteValues} says that the column's type has no value that the ranges leave out. */
    boolean mayOverlap(KeySummary other, boolean hasOnlyFiniteValues) {
        return (!hasOnlyFiniteValues || (minimum <= other.maximum && other.minimum <= maximum))
                && BitSet.valueOf(hashBits).intersects(BitSet.valueOf(other.hashBits));
    }

    KeySummary merge(KeySummary other) {
        BitSet hashes = BitSet.valueOf(hashBits);
        hashes.or(BitSet.valueOf(other.hashBits));
        return new KeySummary(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), hashes.toLongArray());
    }
}
