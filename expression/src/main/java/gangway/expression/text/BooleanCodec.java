package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.Arrays;

/** Booleans. Input may be any unambiguous prefix of true, false, yes, no, on or off, or a binary digit. */
final class BooleanCodec extends TextCodec {
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    BooleanCodec() {
        super(DataType.BOOLEAN);
    }

    @Override
    public Object parseValue(String text) {
        return switch (Texts.normalizeInput(text)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw ValueErrors.createInvalidText(TypeKind.BOOLEAN, text);
        };
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        if (isPrefix(bytes, start, end, FALSE)) {
            target.appendLong(0);
        } else if (isPrefix(bytes, start, end, TRUE)) {
            target.appendLong(1);
        } else {
            super.parseInto(bytes, start, end, target);
        }
    }

    @Override
    public String formatValue(Object value) {
        return (Boolean) value ? "t" : "f";
    }

    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        output.writeByte(((LongVector) vector).values()[rowIndex] != 0 ? 't' : 'f');
    }

    private static boolean isPrefix(byte[] bytes, int start, int end, byte[] word) {
        return end > start && end - start <= word.length && Arrays.equals(bytes, start, end, word, 0, end - start);
    }
}
