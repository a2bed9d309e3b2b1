package gangway.expression.text;

import com.google.common.base.Ascii;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** The types that are held as text: the string types, and uuid, bytea and json in their canonical forms. */
final class StringCodec extends TextCodec {
    private static final String UUID_LAYOUT = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
    private static final Pattern UUID = Pattern.compile("(?:[0-9a-f]{4}-?){7}[0-9a-f]{4}");

    /** Input of at most this many bytes is stored unchanged. */
    private final int maxVerbatimLength;

    StringCodec(DataType type) {
        super(type);
        maxVerbatimLength = switch (type.kind()) {
            case TEXT, VARCHAR, CHAR -> type.precision() == DataType.UNSPECIFIED ? Integer.MAX_VALUE : type.precision();
            default -> -1;
        };
    }

    @Override
    public Object parseValue(String text) {
        return switch (type.kind()) {
            case UUID -> parseUuid(text);
            case BYTEA -> ByteaText.formatBytes(ByteaText.parseBytes(text));
            case JSON -> {
                JsonText.validate(Utf8Slice.of(text));
                yield text;
            }
            case JSONB -> JsonbText.normalizeJson(text);
            default -> Texts.applyModifiers(text, type, false);
        };
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        if (isCanonical(bytes, start, end)) {
            target.appendText(bytes, start, end - start);
        } else {
            super.parseInto(bytes, start, end, target);
        }
    }

    @Override
    public String formatValue(Object value) {
        String text = (String) value;
        return type.kind() == TypeKind.CHAR
                ? text + " ".repeat(Math.max(0, type.precision() - Texts.getLength(text)))
                : text;
    }

    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        TextRows rows = TextRows.of(vector);
        rows.writeRow(rowIndex, output);
        if (type.kind() == TypeKind.CHAR) {
            for (int length = Utf8Text.countCodePoints(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
                    length < type.precision();
                    length++) {
                output.writeByte(' ');
            }
        }
    }

    /** Returns true only if the input is valid and already has its stored form. */
    private boolean isCanonical(byte[] bytes, int start, int end) {
        return switch (type.kind()) {
            case JSON -> {
                JsonText.validate(new Utf8Slice().setRange(bytes, start, end));
                yield true;
            }
            case UUID -> isCanonicalUuid(bytes, start, end);
            case CHAR -> end - start <= maxVerbatimLength && (end == start || bytes[end - 1] != ' ');
            default -> end - start <= maxVerbatimLength;
        };
    }

    private static boolean isCanonicalUuid(byte[] bytes, int start, int end) {
        boolean isCanonical = end - start == UUID_LAYOUT.length();
        for (int index = 0; isCanonical && index < UUID_LAYOUT.length(); index++) {
            byte value = bytes[start + index];
            // Of the hexadecimal digits, only the upper-case letters lack the bit 0x20.
            isCanonical = UUID_LAYOUT.charAt(index) == '-'
                    ? value == '-'
                    : HexFormat.isHexDigit(value) && (value & 0x20) != 0;
        }
        return isCanonical;
    }

    private static String parseUuid(String text) {
        String digits = Ascii.toLowerCase(
                text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text);
        if (!UUID.matcher(digits).matches()) {
            throw ValueErrors.createInvalidText(TypeKind.UUID, text);
        }
        return new StringBuilder(digits.replace("-", ""))
                .insert(20, '-')
                .insert(16, '-')
                .insert(12, '-')
                .insert(8, '-')
                .toString();
    }
}
