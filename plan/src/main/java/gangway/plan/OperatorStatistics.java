package gangway.plan;

/**
 * What one plan node did.
 *
 * @param rowCount its output rows
 * @param runningNanos the time for which it held cores, without that of its inputs. A stage's root includes the output.
 */
public record OperatorStatistics(long rowCount, long runningNanos) {
    public static final OperatorStatistics NONE = new OperatorStatistics(0, 0);

    public OperatorStatistics add(OperatorStatistics other) {
        return new OperatorStatistics(rowCount + other.rowCount, runningNanos + other.runningNanos);
    }
}
