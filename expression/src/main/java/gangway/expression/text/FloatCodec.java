package gangway.expression.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.Floats;
import gangway.expression.value.Numerics;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Real and double precision. Output is the shortest text that reads back as the same value. */
final class FloatCodec extends TextCodec {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:e[+-]?\\d++)?");

    private final boolean isReal;

    FloatCodec(DataType type) {
        super(type);
        isReal = type.kind() == TypeKind.REAL;
    }

    @Override
    public Object parseValue(String text) {
        String trimmed = Ascii.toLowerCase(Texts.trimWhitespace(text));
        Matcher matcher = DECIMAL.matcher(trimmed);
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

    @Override
    public String formatValue(Object value) {
        double number = (Double) value;
        if (!Double.isFinite(number)) {
            return Double.toString(number);
        }
        String sign = Math.copySign(1, number) < 0 ? "-" : "";
        double magnitude = Math.abs(number);
        BigDecimal decimal = new BigDecimal(isReal ? Float.toString((float) magnitude) : Double.toString(magnitude))
                .stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
            return sign + decimal.toPlainString();
        }
        return sign
                + decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + String.format(Locale.ROOT, "e%+03d", exponent);
    }
}
