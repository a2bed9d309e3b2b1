package gangway.engine.window;

import com.google.common.math.LongMath;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.expression.SessionValues;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Intervals;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** The offset of a {@code RANGE} bound, which moves a non-null sort key up or down. */
final class RangeOffset {
    /** Keys and distances below this in magnitude are finite, and their sum is a valid timestamp. */
    private static final long MAX_FIXED_MAGNITUDE = 1L << 56;

    private static final long NO_DISTANCE = Long.MIN_VALUE;

    private final TypeKind keyKind;
    private final Object offset;
    private final int sign;
    private final ZoneId zone;
    private final long fixedDistance;

    /** {@code sign} is 1 to add {@code offset} and -1 to subtract it. */
    RangeOffset(TypeKind keyKind, Object offset, int sign, SessionValues session) {
        this.keyKind = keyKind;
        // A time ignores the days and months of an interval, and does not wrap around midnight.
        this.offset = keyKind == TypeKind.TIME ? (Object) ((Interval) offset).micros() : offset;
        this.sign = sign;
        zone = TimeZones.parseSetting(session.timeZone());
        boolean isValid = switch (this.offset) {
            case Long number -> number >= 0;
            case Double number -> number >= 0;
            case BigDecimal number -> number.signum() >= 0;
            default -> ((Interval) offset).compareTo(Intervals.ZERO) >= 0;
        };
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function");
        }
        long distance = computeFixedDistance();
        fixedDistance = distance >= 0 && distance < MAX_FIXED_MAGNITUDE ? sign * distance : NO_DISTANCE;
    }

    /** Returns whether the offset moves the unboxed {@code key} by {@link #getFixedDistance}. */
    boolean hasFixedDistance(long key) {
        return fixedDistance != NO_DISTANCE && key > -MAX_FIXED_MAGNITUDE && key < MAX_FIXED_MAGNITUDE;
    }

    long getFixedDistance() {
        return fixedDistance;
    }

    private long computeFixedDistance() {
        if (!(offset instanceof Interval interval) || interval.months() != 0) {
            return offset instanceof Long distance ? distance : NO_DISTANCE;
        }
        return switch (keyKind) {
            case DATE -> interval.micros() == 0 ? interval.days() : NO_DISTANCE;
            case TIMESTAMP, TIMESTAMPTZ ->
                keyKind == TypeKind.TIMESTAMP
                                || interval.days() == 0
                                || zone.getRules().isFixedOffset()
                        ? LongMath.saturatedAdd(
                                LongMath.saturatedMultiply(interval.days(), TimeUnit.DAYS.toMicros(1)),
                                interval.micros())
                        : NO_DISTANCE;
            default -> NO_DISTANCE;
        };
    }

    /** Returns a function that compares a sort key with {@code currentKey} moved by the offset, in ascending order. */
    ToIntFunction<Object> createComparison(Object currentKey) {
        return switch (offset) {
            case Long distance -> {
                long key = (Long) currentKey;
                long bound = key + sign * distance;
                boolean overflows = bound != LongMath.saturatedAdd(key, sign * distance);
                yield value -> overflows ? -sign : Long.compare((Long) value, bound);
            }
            case Double distance -> {
                double key = (Double) currentKey;
                double bound = key + sign * distance;
                // Infinity minus infinity is a bound that every number satisfies.
                boolean isUnbounded = Double.isNaN(bound) && !Double.isNaN(key);
                yield value -> isUnbounded
                        ? Boolean.compare(((Double) value).isNaN(), false)
                        : Values.compareDoubles((Double) value, bound);
            }
            case BigDecimal distance -> {
                BigDecimal bound = ((BigDecimal) currentKey).add(sign < 0 ? distance.negate() : distance);
                yield value -> ((BigDecimal) value).compareTo(bound);
            }
            default -> {
                Object bound =
                        addInterval(currentKey, sign < 0 ? Intervals.negate((Interval) offset) : (Interval) offset);
                yield value -> Values.compareValues(convertDateToTimestamp(value), bound);
            }
        };
    }

    private Object addInterval(Object key, Interval interval) {
        return switch (keyKind) {
            case INTERVAL -> Intervals.add((Interval) key, interval);
            case TIMESTAMPTZ -> DateTimes.addInterval((Long) key, interval, zone);
            default -> DateTimes.addInterval((Long) convertDateToTimestamp(key), interval);
        };
    }

    private Object convertDateToTimestamp(Object key) {
        return keyKind == TypeKind.DATE ? (Object) DateTimes.createTimestamp((Long) key, 0) : key;
    }
}
