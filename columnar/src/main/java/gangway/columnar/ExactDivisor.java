package gangway.columnar;

/**
 * Divides non-negative multiples of {@code value} by one multiplication and one rotation. That is a bijection, which maps
 * all other longs to unsigned numbers above {@code 2^63 / value}.
 *
 * @param inverse that of the greatest odd divisor of {@code value}, modulo 2^64
 * @param shift the number of trailing zero bits of {@code value}
 */
public record ExactDivisor(long value, long inverse, int shift) {
    public static ExactDivisor of(long value) {
        int shift = Long.numberOfTrailingZeros(value);
        long odd = value >>> shift;
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse; // Each step of Newton's method doubles the valid bits.
        }
        return new ExactDivisor(value, inverse, shift);
    }

    public void divideValues(long[] values, int count, long[] quotients) {
        for (int index = 0; index < count; index++) {
            quotients[index] = Long.rotateRight(values[index] * inverse, shift);
        }
    }

    /** Divides each value's distance from {@code base}, and writes {@code limit} for a greater quotient or for a remainder. */
    public void divideDistances(long[] values, int count, long base, long limit, int[] quotients) {
        long factor = inverse;
        int distance = shift;
        for (int index = 0; index < count; index++) {
            long quotient = Long.rotateRight((values[index] - base) * factor, distance);
            long outsideMask = (quotient | (limit - quotient)) >> 63;
            quotients[index] = (int) (quotient ^ ((quotient ^ limit) & outsideMask));
        }
    }

    /** Reverses {@link #divideValues} in place. */
    public void restoreValues(long[] quotients, int count) {
        long odd = value >>> shift;
        for (int index = 0; index < count; index++) {
            quotients[index] = Long.rotateLeft(quotients[index], shift) * odd;
        }
    }
}
