package gangway.expression.value;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Calendar arithmetic on dates (days since 1970) and timestamps (microseconds since 1970), proleptic Gregorian. */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000L;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = Interval.MICROS_PER_DAY;
    /** The date or timestamp {@code infinity}. */
    public static final long INFINITY = Long.MAX_VALUE;

    public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;

    /** 4714-11-24 BC, which is Julian day 0. */
    public static final long MIN_DATE = -2_440_588;

    public static final ImmutableList<String> MONTH_NAMES = ImmutableList.of(
            "January",
            "February",
            "March",
            "April",
            "May",
            "June",
            "July",
            "August",
            "September",
            "October",
            "November",
            "December");
    public static final ImmutableList<String> DAY_NAMES =
            ImmutableList.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");

    /** 5874897-12-31. */
    private static final long MAX_DATE = 2_145_042_905;
    /** 294247-01-01, which leaves room for any zone offset below {@code Long.MAX_VALUE} microseconds. */
    public static final long TIMESTAMP_END_DATE = 106_751_982;

    private static final long DAYS_PER_400_YEARS = 146_097;
    /** A multiple of 400 that makes every year positive. */
    private static final long YEAR_BIAS = 4800;
    /** The days from March 1 of year {@code -YEAR_BIAS} to 1970-01-01. */
    private static final long DAY_BIAS = 719_468 + YEAR_BIAS / 400 * DAYS_PER_400_YEARS;

    private DateTimes() {}

    public static boolean hasInfinity(TypeKind kind) {
        return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }

    public static boolean isInfinite(long value) {
        return value == INFINITY || value == NEGATIVE_INFINITY;
    }

    /** Returns the astronomical year, in which 0 is 1 BC. */
    public static int getYear(long date) {
        return (int) (splitDate(date) >> 9);
    }

    public static int getMonth(long date) {
        return (int) (splitDate(date) >> 5) & 15;
    }

    public static int getDayOfMonth(long date) {
        return (int) splitDate(date) & 31;
    }

    /** Returns 0 for Sunday to 6 for Saturday. */
    public static int getDayOfWeek(long date) {
        return Math.floorMod(date + 4, 7);
    }

    /** Returns the year from 1970 to 2069 that ends in two given digits. */
    public static int completeTwoDigitYear(int lastDigits) {
        return lastDigits + (lastDigits < 70 ? 2000 : 1900);
    }

    public static boolean isValidDate(long year, long month, long day) {
        return Math.abs(year) <= Year.MAX_VALUE
                && month >= 1
                && month <= 12
                && day >= 1
                && (day <= 28 || day <= Month.of((int) month).length(Year.isLeap(year)));
    }

    /** Returns the date of fields that satisfy {@link #isValidDate}. */
    public static long createDate(long year, long month, long day) {
        return LocalDate.of((int) year, (int) month, (int) day).toEpochDay();
    }

    public static long getDate(long timestamp) {
        return Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    public static long getTimeOfDay(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    public static long createTimestamp(long date, long timeMicros) {
        if (isInfinite(date)) {
            return date;
        }
        if (date < MIN_DATE || date >= TIMESTAMP_END_DATE) {
            throw ValueErrors.createDateTimeOverflow("timestamp");
        }
        return addMicros(date * MICROS_PER_DAY, timeMicros);
    }

    public static long checkDate(long date) {
        if (date < MIN_DATE || date > MAX_DATE) {
            throw ValueErrors.createDateTimeOverflow("date");
        }
        return date;
    }

    public static long checkTimestamp(long timestamp) {
        if (timestamp < MIN_DATE * MICROS_PER_DAY || timestamp >= TIMESTAMP_END_DATE * MICROS_PER_DAY) {
            throw ValueErrors.createDateTimeOverflow("timestamp");
        }
        return timestamp;
    }

    public static long addMicros(long timestamp, long micros) {
        return checkTimestamp(LongMath.saturatedAdd(timestamp, micros));
    }

    /** Adds {@code interval} to a timestamp without time zone. */
    public static long addInterval(long timestamp, Interval interval) {
        return addInterval(timestamp, interval, ZoneOffset.UTC);
    }

    /** Adds the months and then the days of {@code interval} in the local time of {@code zone}, and then its time. */
    public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
        return addInterval(timestamp, interval, new ZoneConverter(zone));
    }

    public static long addInterval(long timestamp, Interval interval, ZoneConverter zone) {
        if (isInfinite(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            long local = zone.convertToLocal(result);
            long date = addMonths(getDate(local), interval.months());
            result = zone.convertToUtc(createTimestamp(date, getTimeOfDay(local)));
        }
        if (interval.days() != 0) {
            long local = zone.convertToLocal(result);
            result = zone.convertToUtc(createTimestamp(getDate(local) + interval.days(), getTimeOfDay(local)));
        }
        return addMicros(result, interval.micros());
    }

    public static Interval subtractTimestamps(long left, long right) {
        return Intervals.computeExact(() -> {
            long micros = Math.subtractExact(left, right);
            return new Interval(0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
        });
    }

    /** Returns {@code left - right} in years, months, days and time, as {@code age} does. */
    public static Interval computeAge(long left, long right) {
        if (left < right) {
            return Intervals.negate(subtractFields(right, left));
        }
        return subtractFields(left, right);
    }

    /** Rounds a time or timestamp to the fractional digits of {@code type}, if it has a precision. */
    public static long applyPrecision(long micros, DataType type) {
        if (type.precision() == DataType.UNSPECIFIED || type.precision() >= 6 || isInfinite(micros)) {
            return micros;
        }
        // Ties round away from PostgreSQL's epoch, 2000-01-01.
        long origin = type.kind() == TypeKind.TIME ? 0 : createDate(2000, 1, 1) * MICROS_PER_DAY;
        long unit = Numerics.getPowerOfTen(6 - type.precision());
        long rounded = origin + Long.signum(micros - origin) * ((Math.abs(micros - origin) + unit / 2) / unit * unit);
        return checkTimestamp(rounded);
    }

    /** A day that the resulting month lacks becomes its last day. A result before the supported range is inexact, but out of range too. */
    public static long addMonths(long date, int monthCount) {
        long fields = splitDate(date);
        long monthIndex = ((fields >> 9) + YEAR_BIAS) * 12 + ((fields >> 5) & 15) - 3 + monthCount;
        return Math.min(getMonthStart(monthIndex) + (fields & 31), getMonthStart(monthIndex + 1)) - 1;
    }

    /** {@code monthIndex} counts from March of year {@code -YEAR_BIAS}. */
    private static long getMonthStart(long monthIndex) {
        long year = monthIndex / 12;
        return 365 * year + year / 4 - year / 100 + year / 400 + (153 * (monthIndex % 12) + 2) / 5 - DAY_BIAS;
    }

    private static Interval subtractFields(long later, long earlier) {
        LocalDate end = LocalDate.ofEpochDay(getDate(later));
        LocalDate start = LocalDate.ofEpochDay(getDate(earlier));
        long micros = getTimeOfDay(later) - getTimeOfDay(earlier);
        int days = end.getDayOfMonth() - start.getDayOfMonth();
        int months = (end.getYear() - start.getYear()) * 12 + end.getMonthValue() - start.getMonthValue();
        if (micros < 0) {
            micros += MICROS_PER_DAY;
            days--;
        }
        if (days < 0) {
            days += start.lengthOfMonth();
            months--;
        }
        return new Interval(months, days, micros);
    }

    /** Returns {@code year << 9 | month << 5 | day} without allocation or failure, counting years from March. */
    public static long splitDate(long date) {
        long quarterDays = 4 * (date + DAY_BIAS) + 3;
        long quarterDaysOfCentury = (quarterDays % DAYS_PER_400_YEARS) | 3;
        long year = quarterDays / DAYS_PER_400_YEARS * 100 + quarterDaysOfCentury / 1461 - YEAR_BIAS;
        long fifthDaysOfYear = 5 * ((quarterDaysOfCentury % 1461) >> 2) + 2;
        long monthIndex = fifthDaysOfYear / 153;
        long day = fifthDaysOfYear % 153 / 5 + 1;
        long yearCarry = (9 - monthIndex) >>> 63;
        return ((year + yearCarry) << 9) | ((monthIndex + 3 - 12 * yearCarry) << 5) | day;
    }
}
