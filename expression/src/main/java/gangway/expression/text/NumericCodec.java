package gangway.expression.text;

import com.google.common.math.IntMath;
import gangway.columnar.DataType;
import gangway.columnar.DecimalVector;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Checkpoints;
import gangway.expression.value.Numerics;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** Numerics. NaN and the infinities are refused with 0A000. */
final class NumericCodec extends TextCodec {
    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?(?:#(?:\\.(?:#)?)?|\\.#)(?:[eE][+-]?#)?".replace("#", "\\d(?:_?\\d)*+"));
    private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[+-]?inf(inity)?");
    /** Above the length of any value in range; bounds the quadratic cost of conversion. */
    private static final int MAX_LENGTH = 150_000;

    private final long maxUnscaledValue;

    NumericCodec(DataType type) {
        super(type);
        maxUnscaledValue = Numerics.getMaxUnscaledValue(type);
    }

    @Override
    public Object parseValue(String text) {
        return Numerics.applyModifiers(Numerics.normalize(parseDecimal(text)), type);
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        int scale = type.hasFixedScale() ? type.scale() : PlainDecimals.getFractionLength(bytes, start, end);
        long unscaled = PlainDecimals.parseUnscaled(bytes, start, end, scale);
        if (unscaled == PlainDecimals.INVALID || Math.abs(unscaled) > maxUnscaledValue) {
            super.parseInto(bytes, start, end, target);
        } else {
            target.appendDecimal(unscaled >> 63, unscaled, scale);
        }
    }

    @Override
    public String formatValue(Object value) {
        BigDecimal number = (BigDecimal) value;
        String text = (type.hasFixedScale() ? number.setScale(type.scale(), RoundingMode.UNNECESSARY) : number)
                .toPlainString();
        Checkpoints.passIfDue(IntMath.saturatedMultiply(text.length(), text.length()));
        return text;
    }

    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        if (vector instanceof LongVector longs) {
            output.writeDecimal(longs.values()[rowIndex], type.scale());
        } else if (vector instanceof DecimalVector decimals
                && decimals.highs()[rowIndex] == decimals.lows()[rowIndex] >> 63) {
            output.writeDecimal(decimals.lows()[rowIndex], decimals.scales()[rowIndex]);
        } else {
            super.formatRow(vector, rowIndex, output);
        }
    }

    private static BigDecimal parseDecimal(String text) {
        String trimmed = Texts.trimWhitespace(text);
        if (!DECIMAL.matcher(Checkpoints.wrapText(trimmed)).matches()) {
            if (NON_FINITE.matcher(trimmed).matches()) {
                throw SqlException.createUnsupported("numeric " + trimmed);
            }
            return new BigDecimal(IntegerCodec.parseInteger(text, TypeKind.NUMERIC));
        }
        if (trimmed.length() > MAX_LENGTH) {
            throw ValueErrors.createNumericOverflow();
        }
        Checkpoints.passIfDue(IntMath.saturatedMultiply(trimmed.length(), trimmed.length()));
        try {
            return new BigDecimal(trimmed.replace("_", ""));
        } catch (NumberFormatException _) { // The exponent exceeds 32 bits.
            throw ValueErrors.createNumericOverflow();
        }
    }
}
