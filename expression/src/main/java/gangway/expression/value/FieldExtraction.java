package gangway.expression.value;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import org.jspecify.annotations.Nullable;

/** The {@code extract} function for each type. */
public final class FieldExtraction {
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_JULIAN_YEAR = 31_557_600;

    private FieldExtraction() {}

    /** Returns the scale of every result of {@code field} for an operand of {@code kind}, if they have one scale. */
    public static int getResultScale(DateTimeField field, TypeKind kind) {
        return switch (field) {
            case MILLISECOND -> 3;
            case SECOND -> 6;
            case EPOCH -> kind == TypeKind.DATE ? 0 : 6;
            case JULIAN -> kind == TypeKind.DATE ? 0 : DataType.UNSPECIFIED;
            default -> 0;
        };
    }

    public static long extractFromDate(DateTimeField field, long date) {
        return switch (field) {
            case DAY -> DateTimes.getDayOfMonth(date);
            case MONTH -> DateTimes.getMonth(date);
            case QUARTER -> (DateTimes.getMonth(date) + 2) / 3;
            case YEAR -> skipZero(DateTimes.getYear(date));
            case DECADE -> Math.floorDiv(DateTimes.getYear(date), 10);
            case CENTURY -> skipZero(Math.ceilDiv(DateTimes.getYear(date), 100));
            case MILLENNIUM -> skipZero(Math.ceilDiv(DateTimes.getYear(date), 1000));
            case WEEK -> LocalDate.ofEpochDay(date).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case ISOYEAR -> skipZero(LocalDate.ofEpochDay(date).get(IsoFields.WEEK_BASED_YEAR));
            case DOW -> DateTimes.getDayOfWeek(date);
            case ISODOW -> DateTimes.getDayOfWeek(date - 1) + 1;
            case DOY -> LocalDate.ofEpochDay(date).getDayOfYear();
            case JULIAN -> date - DateTimes.MIN_DATE;
            case EPOCH -> date * SECONDS_PER_DAY;
            default -> throw field.createUnsupported(TypeKind.DATE);
        };
    }

    public static BigDecimal extractFromTime(DateTimeField field, long micros) {
        return BigDecimal.valueOf(extractUnscaled(field, micros), getResultScale(field, TypeKind.TIME));
    }

    /** Returns a field of a time, without the decimal point of {@link #getResultScale}. */
    public static long extractUnscaled(DateTimeField field, long micros) {
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND -> micros % MICROS_PER_MINUTE;
            case MINUTE -> micros / MICROS_PER_MINUTE % 60;
            case HOUR -> micros / MICROS_PER_HOUR;
            case EPOCH -> micros;
            default -> throw field.createUnsupported(TypeKind.TIME);
        };
    }

    /** Like the other overload, for any field of an interval except {@code EPOCH}. */
    public static long extractUnscaled(DateTimeField field, Interval interval) {
        int months = interval.months();
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractUnscaled(field, interval.micros());
            case DAY -> interval.days();
            case WEEK -> interval.days() / 7;
            case MONTH -> months % 12;
            case QUARTER -> months % 12 / 3 + (months < 0 ? -1 : 1);
            case YEAR, DECADE, CENTURY, MILLENNIUM -> months / field.getMonthCount();
            default -> throw field.createUnsupported(TypeKind.INTERVAL);
        };
    }

    /** Extracts from a timestamp with time zone in {@code zone}, or from one without if {@code zone} is null. */
    public static BigDecimal extractFromTimestamp(DateTimeField field, long timestamp, @Nullable ZoneId zone) {
        int offsetSeconds = zone == null ? 0 : TimeZones.getOffsetSeconds(timestamp, zone);
        long local = timestamp + offsetSeconds * MICROS_PER_SECOND;
        long date = DateTimes.getDate(local);
        long time = DateTimes.getTimeOfDay(local);
        return switch (field) {
            case EPOCH -> BigDecimal.valueOf(timestamp, 6);
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractFromTime(field, time);
            case JULIAN ->
                BigDecimal.valueOf(extractFromDate(field, date))
                        .add(Numerics.divide(BigDecimal.valueOf(time), BigDecimal.valueOf(MICROS_PER_DAY)));
            case TIMEZONE -> requireZone(field, zone, offsetSeconds);
            case TIMEZONE_HOUR -> requireZone(field, zone, offsetSeconds / 3600);
            case TIMEZONE_MINUTE -> requireZone(field, zone, offsetSeconds / 60 % 60);
            default -> BigDecimal.valueOf(extractFromDate(field, date));
        };
    }

    public static BigDecimal extractFromInterval(DateTimeField field, Interval interval) {
        if (field != DateTimeField.EPOCH) {
            return BigDecimal.valueOf(extractUnscaled(field, interval), getResultScale(field, TypeKind.INTERVAL));
        }
        long days = (long) (interval.months() % 12) * Interval.DAYS_PER_MONTH + interval.days();
        return BigDecimal.valueOf(interval.months() / 12 * SECONDS_PER_JULIAN_YEAR + days * SECONDS_PER_DAY)
                .add(BigDecimal.valueOf(interval.micros(), 6));
    }

    /** Returns {@code micros} in units of {@code unitMicros}. This and the next two round as {@code date_part} does. */
    public static double computeSeconds(long micros, long unitMicros) {
        long fraction = micros % MICROS_PER_SECOND;
        return (double) (micros - fraction) / unitMicros + (double) fraction / unitMicros;
    }

    public static double computeJulianDate(long localTimestamp) {
        return extractFromDate(DateTimeField.JULIAN, DateTimes.getDate(localTimestamp))
                + computeSeconds(DateTimes.getTimeOfDay(localTimestamp), MICROS_PER_SECOND) / SECONDS_PER_DAY;
    }

    public static double computeEpoch(Interval interval) {
        long years = interval.months() / 12;
        return (double) interval.micros() / MICROS_PER_SECOND
                + years * SECONDS_PER_JULIAN_YEAR
                + interval.months() % 12 * SECONDS_PER_DAY * Interval.DAYS_PER_MONTH
                + interval.days() * SECONDS_PER_DAY;
    }

    /** Converts an astronomical count of years or centuries to one in which 1 BC is -1. */
    public static int skipZero(int count) {
        return count > 0 ? count : count - 1;
    }

    private static BigDecimal requireZone(DateTimeField field, @Nullable ZoneId zone, int value) {
        if (zone == null) {
            throw field.createUnsupported(TypeKind.TIMESTAMP);
        }
        return BigDecimal.valueOf(value);
    }
}
