package gangway.expression.text;

import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Checkpoints;
import gangway.expression.value.Floats;
import gangway.expression.value.Numerics;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Real and double precision. Output is the shortest text that reads back as the same value. */
final class FloatCodec extends TextCodec {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:e[+-]?\\d++)?");

    /** The most fractional digits of a double that is formatted without allocation. */
    private static final int SHORT_SCALE = 6;

    private final boolean isReal;

    /** The significant digits to which output is rounded, or 0 for the shortest exact form. */
    private final int digitCount;

    FloatCodec(DataType type, int extraDigitCount) {
        super(type);
        isReal = type.kind() == TypeKind.REAL;
        digitCount = extraDigitCount > 0 ? 0 : Math.max(1, (isReal ? 6 : 15) + extraDigitCount);
    }

    @Override
    public Object parseValue(String text) {
        String trimmed = Texts.normalizeInput(text);
        Matcher matcher = DECIMAL.matcher(Checkpoints.wrapText(trimmed));
        if (!matcher.matches()) {
            return switch (trimmed) {
                case "nan", "+nan", "-nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw ValueErrors.createInvalidText(type.kind(), text);
            };
        }
        double value = isReal ? (double) Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        if (Double.isInfinite(value)
                || (value == 0 && CharMatcher.inRange('1', '9').matchesAnyOf(matcher.group(1)))) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "\"%s\" is out of range for type %s".formatted(text, type));
        }
        return value;
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        int scale = PlainDecimals.getFractionLength(bytes, start, end);
        long unscaled = PlainDecimals.parseUnscaled(bytes, start, end, scale);
        // One division of two exactly representable operands is correctly rounded.
        if (unscaled == PlainDecimals.INVALID
                || (isReal ? Math.abs(unscaled) > 1 << 24 || scale > 10 : Math.abs(unscaled) > 1L << 53)) {
            super.parseInto(bytes, start, end, target);
            return;
        }
        double magnitude =
                Floats.roundToKind((double) Math.abs(unscaled) / (double) Numerics.getPowerOfTen(scale), type.kind());
        target.appendDouble(bytes[start] == '-' ? -magnitude : magnitude);
    }

    /** No two decimals of at most 15 digits have the same double, so one that reads back is the shortest. */
    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        double value = ((DoubleVector) vector).values()[rowIndex];
        double multiplier = (double) Numerics.getPowerOfTen(SHORT_SCALE);
        long unscaled = Math.round(value * multiplier);
        if (isReal
                || digitCount > 0
                || !(Math.abs(value) >= 1e-4 && Math.abs(value) < 1e9 && unscaled / multiplier == value)) {
            super.formatRow(vector, rowIndex, output);
            return;
        }
        int scale = SHORT_SCALE;
        for (; scale > 0 && unscaled % 10 == 0; scale--) {
            unscaled /= 10;
        }
        output.writeDecimal(unscaled, scale);
    }

    @Override
    public String formatValue(Object value) {
        double number = (Double) value;
        if (digitCount > 0 && Double.isFinite(number) && number != 0) {
            return formatDecimal(
                    new BigDecimal(number, new MathContext(digitCount, RoundingMode.HALF_EVEN)), digitCount);
        }
        String text = isReal ? Float.toString((float) number) : Double.toString(number);
        if (text.indexOf('E') < 0 && !(isReal && Double.isFinite(number) && Math.abs(number) >= 1e6)) {
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }
        return formatDecimal(findShortestDecimal(number, new BigDecimal(text)), isReal ? 6 : 15);
    }

    /**
     * Returns the shortest decimal strictly between the midpoints to the neighbors of {@code number}, as PostgreSQL does.
     * {@code jdkDecimal} may be a midpoint if the number is large, and has a needless second digit if it is subnormal.
     */
    private BigDecimal findShortestDecimal(double number, BigDecimal jdkDecimal) {
        double magnitude = Math.abs(number);
        boolean isSubnormal = magnitude < (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL);
        if (!isSubnormal && magnitude < (isReal ? 0x1p24 : 0x1p53)) {
            return jdkDecimal;
        }
        BigDecimal exact = new BigDecimal(magnitude);
        double lowerGap = magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
        double upperGap = isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
        BigDecimal lowerBound = exact.subtract(new BigDecimal(lowerGap).divide(BigDecimal.TWO));
        BigDecimal upperBound = exact.add(new BigDecimal(upperGap).divide(BigDecimal.TWO));
        for (int precision = isSubnormal ? 1 : jdkDecimal.stripTrailingZeros().precision(); ; precision++) {
            // At a power of two, the nearest candidate can be outside the narrower, lower half of the range.
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal candidate = exact.round(new MathContext(precision, mode));
                if (candidate.compareTo(lowerBound) > 0 && candidate.compareTo(upperBound) < 0) {
                    return number < 0 ? candidate.negate() : candidate;
                }
            }
        }
    }

    private static String formatDecimal(BigDecimal value, int exponentLimit) {
        BigDecimal decimal = value.stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < exponentLimit) {
            return decimal.toPlainString();
        }
        return decimal.scaleByPowerOfTen(-exponent).toPlainString() + String.format(Locale.ROOT, "e%+03d", exponent);
    }
}
