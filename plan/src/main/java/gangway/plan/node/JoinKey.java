package gangway.plan.node;

/**
 * A pair of columns that a join compares. Both have the same representation and numeric scale.
 *
 * @param buildColumn an index in the build input
 * @param nullsEqual whether NULL matches NULL, as in {@code IS NOT DISTINCT FROM}
 */
public record JoinKey(int probeColumn, int buildColumn, boolean nullsEqual) {}
