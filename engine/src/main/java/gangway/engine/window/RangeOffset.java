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
import java.util.function.ToIntFunction;

/** The offset of a {@code RANGE} bound, which moves a non-null sort key up or down. */
final class RangeOffset {
    private final TypeKind keyKind;
    private final Object offset;
    private final int sign;
    private final ZoneId zone;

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
