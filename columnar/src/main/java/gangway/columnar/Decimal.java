package gangway.columnar;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * A mutable numeric with a 128-bit unscaled value, for exact arithmetic without allocation. Not thread-safe.
 *
 * <p>The magnitude is at most 2^126, so a sum or a negation never wraps. An operation returns false, and leaves an unspecified
 * value, if its result might exceed that or {@link #MAX_SCALE}. The caller then uses {@code BigDecimal}.
 */
public final class Decimal {
    public static final int MAX_SCALE = 63;

    public static final int MAX_BIT_LENGTH = 126;
    private static final int MAX_LONG_EXPONENT = 18;

    /** A bound on an estimated magnitude that leaves room for the error of the estimate. */
    private static final double MAX_ESTIMATE = 0x1.FFFp125;

    /** Powers of ten by exponent: modulo 2^128, and rounded to doubles. */
    private static final long[] POWER_HIGHS = new long[2 * MAX_SCALE + 1];

    private static final long[] POWER_LOWS = new long[POWER_HIGHS.length];
    private static final double[] POWER_ESTIMATES = new double[POWER_HIGHS.length];

    static {
        for (int exponent = 0; exponent < POWER_HIGHS.length; exponent++) {
            BigInteger power = BigInteger.TEN.pow(exponent);
            POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
            POWER_LOWS[exponent] = power.longValue();
            POWER_ESTIMATES[exponent] = power.doubleValue();
        }
    }

    private long high;
    private long low;
    private int scale;

    /** Returns the low word of a power of ten. {@code exponent} is at most twice {@link #MAX_SCALE}. */
    public static long getPowerLow(int exponent) {
        return POWER_LOWS[exponent];
    }

    public static long getPowerHigh(int exponent) {
        return POWER_HIGHS[exponent];
    }

    /** Returns the double that is nearest to a power of ten, which is exact up to 10^22. */
    public static double estimatePower(int exponent) {
        return POWER_ESTIMATES[exponent];
    }

    /** Returns the exponent of the greatest power of ten that is at most 2^{@code binaryExponent}. */
    public static int estimateExponent(int binaryExponent) {
        return (binaryExponent * 1233) >> 12; // 1233 / 4096 approximates log10(2).
    }

    public long getHigh() {
        return high;
    }

    public long getLow() {
        return low;
    }

    public int getScale() {
        return scale;
    }

    public boolean fitsInLong() {
        return high == low >> 63;
    }

    public int getSign() {
        return high < 0 ? -1 : ((high | low) == 0 ? 0 : 1);
    }

    @CanIgnoreReturnValue
    public Decimal setValue(long newHigh, long newLow, int newScale) {
        high = newHigh;
        low = newLow;
        scale = newScale;
        return this;
    }

    public boolean setValue(BigDecimal value) {
        BigInteger unscaled = value.unscaledValue();
        int bitLength = unscaled.bitLength();
        low = unscaled.longValue();
        high = bitLength < Long.SIZE
                ? low >> 63
                : unscaled.shiftRight(Long.SIZE).longValue();
        scale = value.scale();
        return bitLength <= MAX_BIT_LENGTH && scale >= 0 && scale <= MAX_SCALE;
    }

    @CanIgnoreReturnValue
    public Decimal loadRow(DecimalVector vector, int rowIndex) {
        return setValue(vector.highs()[rowIndex], vector.lows()[rowIndex], vector.scales()[rowIndex]);
    }

    public void storeRow(DecimalVector vector, int rowIndex) {
        vector.highs()[rowIndex] = high;
        vector.lows()[rowIndex] = low;
        vector.scales()[rowIndex] = (byte) scale;
    }

    public BigDecimal toBigDecimal() {
        return fitsInLong()
                ? BigDecimal.valueOf(low, scale)
                : new BigDecimal(
                        new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                                .putLong(high)
                                .putLong(low)
                                .array()),
                        scale);
    }

    /** Returns the unscaled value with a relative error below 2^-51. */
    public double estimateUnscaled() {
        return estimateValue(high, low);
    }

    public void negate() {
        high = ~high + (low == 0 ? 1 : 0);
        low = -low;
    }

    public void removeSign() {
        if (high < 0) {
            negate();
        }
    }

    /** Adds {@code addend}, which may get a greater scale. */
    public boolean add(Decimal addend) {
        if (scale != addend.scale && !alignScales(addend)) {
            return false;
        }
        addUnscaled(addend.high, addend.low);
        return (high ^ (high << 1)) >= 0;
    }

    /** Subtracts {@code subtrahend}, which is changed too. */
    public boolean subtract(Decimal subtrahend) {
        subtrahend.negate();
        return add(subtrahend);
    }

    public boolean multiply(Decimal factor) {
        scale += factor.scale;
        if (fitsInLong() && factor.fitsInLong()) {
            multiplyLong(factor.low);
            return scale <= MAX_SCALE;
        }
        return scale <= MAX_SCALE && multiplyChecked(factor.high, factor.low, factor.estimateUnscaled());
    }

    /** Gives this value and {@code other} the greater of their scales. */
    public boolean alignScales(Decimal other) {
        int commonScale = Math.max(scale, other.scale);
        return extendScale(commonScale) && other.extendScale(commonScale);
    }

    /** Compares with a value of the same scale. */
    public int compareAligned(Decimal other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compareUnsigned(low, other.low);
    }

    /** {@code mode} is {@code HALF_UP}, {@code DOWN}, {@code FLOOR} or {@code CEILING}. */
    public boolean roundToScale(int newScale, RoundingMode mode) {
        if (newScale >= scale) {
            return newScale <= MAX_SCALE && extendScale(newScale);
        }
        int exponent = scale - newScale;
        scale = newScale;
        if (fitsInLong() && exponent <= MAX_LONG_EXPONENT) {
            long quotient = low / POWER_LOWS[exponent];
            long remainder = Math.abs(low - quotient * POWER_LOWS[exponent]);
            low = quotient
                    + (high | 1)
                            * getIncrement(
                                    mode, high < 0, remainder != 0, getBorrow(POWER_LOWS[exponent] - 1, 2 * remainder));
            high = low >> 63;
            return true;
        }
        return POWER_ESTIMATES[exponent] < MAX_ESTIMATE
                && divideUnscaled(0, POWER_HIGHS[exponent], POWER_LOWS[exponent], mode);
    }

    /** Divides by {@code divisor}, which is not zero and is changed too, and rounds as {@link #roundToScale} does. */
    public boolean divide(Decimal divisor, int quotientScale, RoundingMode mode) {
        if (divisor.high < 0) {
            negate();
            divisor.negate();
        }
        if (quotientScale > MAX_SCALE
                || (scale > quotientScale + divisor.scale && !divisor.extendScale(scale - quotientScale))) {
            return false;
        }
        int exponent = quotientScale + divisor.scale - scale;
        scale = quotientScale;
        return divideUnscaled(exponent, divisor.high, divisor.low, mode);
    }

    /** Returns the number of digits of the unscaled value, which is 0 for zero. */
    public int countDigits() {
        long magnitudeLow = high < 0 ? -low : low;
        long magnitudeHigh = high < 0 ? ~high + (low == 0 ? 1 : 0) : high;
        int bitLength = magnitudeHigh == 0
                ? Long.SIZE - Long.numberOfLeadingZeros(magnitudeLow)
                : 2 * Long.SIZE - Long.numberOfLeadingZeros(magnitudeHigh);
        int exponent = estimateExponent(bitLength);
        return exponent + (isAtLeast(magnitudeHigh, magnitudeLow, POWER_HIGHS[exponent], POWER_LOWS[exponent]) ? 1 : 0);
    }

    /** Returns a non-negative unscaled value without its last {@code digitCount} digits. At most nine may remain. */
    public int dropDigits(int digitCount) {
        long nearest = (long) (estimateUnscaled() / POWER_ESTIMATES[digitCount] + 0.5);
        long productHigh = multiplyHigh(0, nearest, POWER_HIGHS[digitCount], POWER_LOWS[digitCount]);
        return (int) (nearest + ((high - productHigh - getBorrow(low, nearest * POWER_LOWS[digitCount])) >> 63));
    }

    private boolean extendScale(int newScale) {
        int exponent = newScale - scale;
        scale = newScale;
        if (fitsInLong() && exponent <= MAX_LONG_EXPONENT) {
            multiplyLong(POWER_LOWS[exponent]);
            return true;
        }
        return multiplyChecked(POWER_HIGHS[exponent], POWER_LOWS[exponent], POWER_ESTIMATES[exponent]);
    }

    /**
     * Sets the unscaled value to its product with 10^{@code exponent}, divided by a positive divisor.
     *
     * <p>Java has no 128-bit division. A floating-point estimate of the quotient is right in its first 49 bits, so the
     * remainder is small, and arithmetic modulo 2^128 gives it exactly even if the product exceeds 128 bits.
     */
    private boolean divideUnscaled(int exponent, long divisorHigh, long divisorLow, RoundingMode mode) {
        boolean isNegative = high < 0;
        removeSign();
        double dividend = estimateUnscaled() * POWER_ESTIMATES[exponent];
        double reciprocal = 1 / estimateValue(divisorHigh, divisorLow);
        double quotient = dividend * reciprocal;
        if (dividend >= 0x1p172 || quotient >= 0x1p108) {
            return false;
        }
        long remainderHigh = multiplyHigh(high, low, POWER_HIGHS[exponent], POWER_LOWS[exponent]);
        long remainderLow = low * POWER_LOWS[exponent];
        int shift = Math.max(Math.getExponent(quotient) - 61, 0);
        long leadingBits = (long) Double.longBitsToDouble(Double.doubleToRawLongBits(quotient) - ((long) shift << 52));
        long stepHigh = (leadingBits >>> 1) >>> (63 - shift);
        long stepLow = leadingBits << shift;
        setValue(0, 0, scale);
        do {
            addUnscaled(stepHigh, stepLow);
            long productLow = stepLow * divisorLow;
            remainderHigh -=
                    multiplyHigh(stepHigh, stepLow, divisorHigh, divisorLow) + getBorrow(remainderLow, productLow);
            remainderLow -= productLow;
            stepLow = (long) Math.floor(estimateValue(remainderHigh, remainderLow) * reciprocal);
            stepLow += stepLow == 0 ? 1 : 0;
            stepHigh = stepLow >> 63;
        } while (remainderHigh < 0 || isAtLeast(remainderHigh, remainderLow, divisorHigh, divisorLow));

        long doubledHigh = (remainderHigh << 1) | (remainderLow >>> 63);
        long halfBit = ~(doubledHigh - divisorHigh - getBorrow(remainderLow << 1, divisorLow)) >>> 63;
        addUnscaled(0, getIncrement(mode, isNegative, (remainderHigh | remainderLow) != 0, halfBit));
        if (isNegative) {
            negate();
        }
        return true;
    }

    /** Returns what rounding adds to a truncated magnitude. {@code halfBit} is 1 if at least half a unit was cut off. */
    private static long getIncrement(RoundingMode mode, boolean isNegative, boolean hasRemainder, long halfBit) {
        if (mode == RoundingMode.HALF_UP) {
            return halfBit;
        }
        return mode == (isNegative ? RoundingMode.FLOOR : RoundingMode.CEILING) && hasRemainder ? 1 : 0;
    }

    private void addUnscaled(long addendHigh, long addendLow) {
        low += addendLow;
        high += addendHigh + getBorrow(low, addendLow);
    }

    private void multiplyLong(long factor) {
        high = Math.multiplyHigh(low, factor);
        low *= factor;
    }

    private boolean multiplyChecked(long factorHigh, long factorLow, double factorEstimate) {
        boolean isInRange = Math.abs(estimateUnscaled() * factorEstimate) < MAX_ESTIMATE;
        high = multiplyHigh(high, low, factorHigh, factorLow);
        low *= factorLow;
        return isInRange;
    }

    /** Returns the high word of a product modulo 2^128. */
    public static long multiplyHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return Math.unsignedMultiplyHigh(leftLow, rightLow) + leftHigh * rightLow + leftLow * rightHigh;
    }

    /** Compares two non-negative values without a branch. */
    private static boolean isAtLeast(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return leftHigh - rightHigh - getBorrow(leftLow, rightLow) >= 0;
    }

    /** Returns 1 if {@code minuend < subtrahend} as unsigned values, and otherwise 0. */
    public static long getBorrow(long minuend, long subtrahend) {
        return ((~minuend & subtrahend) | (~(minuend ^ subtrahend) & (minuend - subtrahend))) >>> 63;
    }

    /** Takes the low word as signed, so that the two terms of a small negative value do not cancel. */
    public static double estimateValue(long highWord, long lowWord) {
        return (double) (highWord + (lowWord >>> 63)) * 0x1p64 + (double) lowWord;
    }
}
