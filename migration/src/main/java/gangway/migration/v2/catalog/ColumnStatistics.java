package gangway.migration.v2.catalog;

/** A mergeable summary of a column. {@code distinctSketch} holds the registers of a HyperLogLog sketch. */
public record ColumnStatistics(
        long nullCount,
        long valueBytes,
        double minimum,
        double maximum,
        byte[] distinctSketch,
        FrequentValues frequentValues) {
    /** Gives a standard error of 6.5%, and keeps the statistics of a write small enough for the log. */
    static final int REGISTER_COUNT = 256;

    /** Returns the statistics of the rows of both summaries. */
    public ColumnStatistics merge(ColumnStatistics other) {
        byte[] registers = new byte[REGISTER_COUNT];
        for (int index = 0; index < REGISTER_COUNT; index++) {
            registers[index] = (byte) Math.max(distinctSketch[index], other.distinctSketch[index]);
        }
        return new ColumnStatistics(
                nullCount + other.nullCount,
                valueBytes + other.valueBytes,
                Math.min(minimum, other.minimum),
                Math.max(maximum, other.maximum),
                registers,
                frequentValues.merge(other.frequentValues));
    }
}
