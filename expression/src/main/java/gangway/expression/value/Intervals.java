package gangway.expression.value;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import gangway.columnar.Interval;
import java.math.RoundingMode;
import java.util.function.Supplier;

/** Interval arithmetic. Overflow of a field is 22008. */
public final class Intervals {
    public static final Interval ZERO = new Interval(0, 0, 0);

    private static final double SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    public static Interval add(Interval left, Interval right) {
        return computeExact(() -> new Interval(
                Math.addExact(left.months(), right.months()),
                Math.addExact(left.days(), right.days()),
                Math.addExact(left.micros(), right.micros())));
    }

    public static Interval subtract(Interval left, Interval right) {
        return add(left, negate(right));
    }

    public static Interval negate(Interval interval) {
        return computeExact(() -> new Interval(
                Math.negateExact(interval.months()),
                Math.negateExact(interval.days()),
                Math.negateExact(interval.micros())));
    }

    public static Interval multiply(Interval interval, double factor) {
        return carryFractions(
                interval.months() * factor, interval.days() * factor, (double) interval.micros() * factor);
    }

    public static Interval divide(Interval interval, double divisor) {
        if (divisor == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return carryFractions(
                interval.months() / divisor, interval.days() / divisor, (double) interval.micros() / divisor);
    }

    /** Converts each 24 hours to a day, and gives the days and the time one sign. */
    public static Interval justifyHours(Interval interval) {
        long days = interval.days() + interval.micros() / MICROS_PER_DAY;
        long micros = interval.micros() % MICROS_PER_DAY;
        int borrow = getBorrow(days, micros);
        return create(interval.months(), days - borrow, micros + borrow * MICROS_PER_DAY);
    }

    /** Converts each 30 days to a month, and gives the months and the days one sign. */
    public static Interval justifyDays(Interval interval) {
        long months = (long) interval.months() + interval.days() / Interval.DAYS_PER_MONTH;
        long days = interval.days() % Interval.DAYS_PER_MONTH;
        long borrow = getBorrow(months, days);
        return create(months - borrow, days + borrow * Interval.DAYS_PER_MONTH, interval.micros());
    }

    /** Applies both {@link #justifyHours} and {@link #justifyDays}, and gives all fields one sign. */
    public static Interval justifyInterval(Interval interval) {
        long days = (long) interval.months() * Interval.DAYS_PER_MONTH
                + interval.days()
                + interval.micros() / MICROS_PER_DAY;
        long micros = interval.micros() % MICROS_PER_DAY;
        int borrow = getBorrow(days, micros);
        days -= borrow;
        return create(days / Interval.DAYS_PER_MONTH, days % Interval.DAYS_PER_MONTH, micros + borrow * MICROS_PER_DAY);
    }

    public static Interval create(long months, long days, long micros) {
        return computeExact(() -> new Interval(Math.toIntExact(months), Math.toIntExact(days), micros));
    }

    /** Runs {@code computation}, and reports its {@link ArithmeticException} as 22008. */
    public static Interval computeExact(Supplier<Interval> computation) {
        try {
            return computation.get();
        } catch (ArithmeticException _) {
            throw ValueErrors.createDateTimeOverflow("interval");
        }
    }

    private static int getBorrow(long upperField, long lowerField) {
        return Long.signum(upperField) * Long.signum(lowerField) < 0 ? Long.signum(upperField) : 0;
    }

    /** Moves the fraction of {@code months} into the days and that of {@code days} into the time. */
    private static Interval carryFractions(double months, double days, double micros) {
        double carriedDays = roundToMillionths((months % 1) * Interval.DAYS_PER_MONTH);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays - (int) carriedDays) * SECONDS_PER_DAY);
        double totalMicros = Math.rint(micros + (carriedSeconds % SECONDS_PER_DAY) * 1e6);
        if (!(Math.abs(totalMicros) < 0x1p63) || !(Math.abs(days) < 0x1p32)) {
            throw ValueErrors.createDateTimeOverflow("interval");
        }
        return create(
                (long) months, (long) days + (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY), (long)
                        totalMicros);
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    /** Drops the fields after {@code lastField}, and rounds the seconds to {@code precision} fractional digits. */
    public static Interval applyQualifier(Interval value, String lastField, int precision) {
        long unitMicros = switch (lastField) {
            case "hour" -> DateTimes.MICROS_PER_HOUR;
            case "minute" -> DateTimes.MICROS_PER_MINUTE;
            default -> Numerics.getPowerOfTen(6 - Math.clamp(precision, 0, 6));
        };
        RoundingMode mode = lastField.equals("second") ? RoundingMode.HALF_UP : RoundingMode.DOWN;
        return switch (lastField) {
            case "year" -> new Interval(value.months() / 12 * 12, 0, 0);
            case "month" -> new Interval(value.months(), 0, 0);
            case "day" -> new Interval(value.months(), value.days(), 0);
            default ->
                add(
                        value,
                        new Interval(
                                0, 0, LongMath.divide(value.micros(), unitMicros, mode) * unitMicros - value.micros()));
        };
    }
}
