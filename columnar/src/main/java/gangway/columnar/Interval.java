package gangway.columnar;

/** A SQL interval. Comparison counts a month as 30 days and a day as 24 hours; {@code equals} compares the fields. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final long MICROS_PER_DAY = 86_400_000_000L;
    public static final int DAYS_PER_MONTH = 30;

    public long getNormalizedDays() {
        return normalizeDays(months, days, micros);
    }

    static long normalizeDays(int months, int days, long micros) {
        return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, MICROS_PER_DAY);
    }

    public long getNormalizedMicros() {
        return Math.floorMod(micros, MICROS_PER_DAY);
    }

    @Override
    public int compareTo(Interval other) {
        int order = Long.compare(getNormalizedDays(), other.getNormalizedDays());
        return order != 0 ? order : Long.compare(getNormalizedMicros(), other.getNormalizedMicros());
    }
}
