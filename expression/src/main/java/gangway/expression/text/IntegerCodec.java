package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Checkpoints;
import gangway.expression.value.Integers;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Integers. Input may have underscores between digits, and a 0x, 0o or 0b prefix. */
final class IntegerCodec extends TextCodec {
    private static final Pattern INTEGER =
            Pattern.compile("(?i)([+-]?)(?:(\\d(?:_?\\d)*+)|0x((?:_?[0-9a-f])++)|0o((?:_?[0-7])++)|0b((?:_?[01])++))");
    private static final int[] RADIXES = {10, 16, 8, 2};
    /** Bounds the quadratic cost of conversion. */
    private static final int MAX_LENGTH = 10_000;

    private final long minValue;
    private final long maxValue;

    IntegerCodec(DataType type) {
        super(type);
        minValue = Integers.getMinValue(type.kind());
        maxValue = Integers.getMaxValue(type.kind());
    }

    /** Returns the value of {@code text}, or throws 22P02 for {@code kind}. */
    static BigInteger parseInteger(String text, TypeKind kind) {
        Matcher matcher = INTEGER.matcher(Checkpoints.wrapText(Texts.trimWhitespace(text)));
        if (text.length() <= MAX_LENGTH && matcher.matches()) {
            for (int index = 0; index < RADIXES.length; index++) {
                String digits = matcher.group(index + 2);
                if (digits != null) {
                    return new BigInteger(matcher.group(1) + digits.replace("_", ""), RADIXES[index]);
                }
            }
        }
        throw ValueErrors.createInvalidText(kind, text);
    }

    @Override
    public Object parseValue(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        long plainValue = PlainDecimals.parseUnscaled(bytes, 0, bytes.length, 0);
        if (plainValue != PlainDecimals.INVALID && isInRange(plainValue)) {
            return plainValue;
        }
        BigInteger value = parseInteger(text, type.kind());
        if (value.bitLength() >= Long.SIZE || !isInRange(value.longValue())) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value \"%s\" is out of range for type %s".formatted(text, type));
        }
        return value.longValue();
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        long value = PlainDecimals.parseUnscaled(bytes, start, end, 0);
        if (value != PlainDecimals.INVALID && isInRange(value)) {
            target.appendLong(value);
        } else {
            super.parseInto(bytes, start, end, target);
        }
    }

    @Override
    public String formatValue(Object value) {
        return value.toString();
    }

    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        long value = ((LongVector) vector).values()[rowIndex];
        if (value < 0) {
            output.writeByte('-');
        }
        output.writeDigits(value, 1);
    }

    private boolean isInRange(long value) {
        return value >= minValue && value <= maxValue;
    }
}
