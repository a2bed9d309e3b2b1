package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import gangway.columnar.FloatKeys;
import gangway.columnar.ValueDomain;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The non-null values of a {@link ValueDomain}, translated to the integers that a chunk stores.
 *
 * @param lower the least accepted integer; greater than {@code upper} if the domain is empty
 * @param members the accepted integers in ascending order, or null if all between the bounds are accepted
 * @param memberSet {@code members}, built when first needed
 */
record IntegerDomain(long lower, long upper, long @Nullable [] members, Supplier<IntegerSet> memberSet) {
    private static final IntegerDomain EMPTY = new IntegerDomain(Long.MAX_VALUE, Long.MIN_VALUE, null);
    private static final BigInteger LEAST_KEY = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST_KEY = BigInteger.valueOf(Long.MAX_VALUE);

    /** The integers that equal a value. If there is none, the value lies between {@code last} and {@code first}. */
    private record EqualKeys(BigInteger first, BigInteger last) {
        EqualKeys(long first, long last) {
            this(BigInteger.valueOf(first), BigInteger.valueOf(last));
        }
    }

    IntegerDomain(long lower, long upper, long @Nullable [] members) {
        this(lower, upper, members, Suppliers.memoize(() -> IntegerSet.of(requireNonNull(members))));
    }

    /** Translates {@code domain} for the encodings of numbers. Numerics are stored at {@code scale}. */
    static IntegerDomain fromNumbers(ValueDomain domain, int scale) {
        return translateDomain(domain, value -> findNumberKeys(value, scale));
    }

    static IntegerDomain ofRange(long lower, long upper) {
        return lower > upper ? EMPTY : new IntegerDomain(lower, upper, null);
    }

    /** Returns the domain of the first {@code count} elements of {@code members}, which are ascending. */
    static IntegerDomain ofMembers(long[] members, int count) {
        boolean isContiguous = true;
        for (int index = 1; index < count; index++) {
            isContiguous &= members[index] - 1 == members[index - 1];
        }
        return count == 0
                ? EMPTY
                : new IntegerDomain(
                        members[0], members[count - 1], isContiguous ? null : Arrays.copyOf(members, count));
    }

    /** Matches a zone whose values lie between two inclusive bounds. */
    ZoneMatch matchZone(long minimum, long maximum) {
        if (Math.max(minimum, lower) > Math.min(maximum, upper)) {
            return ZoneMatch.NONE;
        }
        if (members == null) {
            return lower <= minimum && maximum <= upper ? ZoneMatch.ALL : ZoneMatch.UNKNOWN;
        }
        if (members[findFirstAtLeast(members, minimum)] > maximum) {
            return ZoneMatch.NONE;
        }
        return minimum == maximum ? ZoneMatch.ALL : ZoneMatch.UNKNOWN;
    }

    static int findFirstAbove(long[] sortedValues, long bound) {
        return bound == Long.MAX_VALUE ? sortedValues.length : findFirstAtLeast(sortedValues, bound + 1);
    }

    static int findFirstAtLeast(long[] sortedValues, long bound) {
        int low = 0;
        int high = sortedValues.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortedValues[middle] < bound) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static IntegerDomain translateDomain(ValueDomain domain, Function<Object, EqualKeys> keyFinder) {
        return switch (domain) {
            case ValueDomain.AnyRange _ -> throw new IllegalArgumentException("domain needs a RangeUnion: " + domain);
            case ValueDomain.OnlyNull() -> EMPTY;
            case ValueDomain.AnyOf(List<Object> values) -> translateMembers(values, keyFinder);
            case ValueDomain.Range range -> {
                BigInteger lower = LEAST_KEY;
                if (range.lower() != null) {
                    EqualKeys keys = keyFinder.apply(range.lower());
                    lower = range.includesLower() ? keys.first : keys.last.add(BigInteger.ONE);
                }
                BigInteger upper = GREATEST_KEY;
                if (range.upper() != null) {
                    EqualKeys keys = keyFinder.apply(range.upper());
                    upper = range.includesUpper() ? keys.last : keys.first.subtract(BigInteger.ONE);
                }
                yield clampRange(lower, upper);
            }
        };
    }

    private static IntegerDomain translateMembers(List<Object> values, Function<Object, EqualKeys> keyFinder) {
        long[] members = new long[2 * values.size()]; // Zero has two keys as a float.
        int count = 0;
        for (Object value : values) {
            EqualKeys keys = keyFinder.apply(value);
            IntegerDomain range = clampRange(keys.first, keys.last);
            if (range.lower <= range.upper) {
                members[count++] = range.lower;
            }
            if (range.lower < range.upper) {
                members[count++] = range.upper;
            }
        }
        Arrays.sort(members, 0, count);
        return ofMembers(members, count);
    }

    private static IntegerDomain clampRange(BigInteger lower, BigInteger upper) {
        BigInteger first = lower.max(LEAST_KEY);
        BigInteger last = upper.min(GREATEST_KEY);
        return first.compareTo(last) > 0 ? EMPTY : new IntegerDomain(first.longValue(), last.longValue(), null);
    }

    private static EqualKeys findNumberKeys(Object value, int scale) {
        return switch (value) {
            case Long number -> new EqualKeys(number, number);
            case Boolean flag -> flag ? new EqualKeys(1, 1) : new EqualKeys(0, 0);
            case Double number when number == 0 -> new EqualKeys(FloatKeys.toKey(-0.0), FloatKeys.toKey(0.0));
            case Double number -> new EqualKeys(FloatKeys.toKey(number), FloatKeys.toKey(number));
            case BigDecimal number ->
                new EqualKeys(
                        number.setScale(scale, RoundingMode.CEILING).unscaledValue(),
                        number.setScale(scale, RoundingMode.FLOOR).unscaledValue());
            default -> throw new IllegalArgumentException("not a number: " + value.getClass());
        };
    }
}
