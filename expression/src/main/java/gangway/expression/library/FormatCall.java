package gangway.expression.library;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.kernel.Row;
import gangway.expression.text.SqlQuoting;
import gangway.expression.text.TextCodec;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One evaluation of {@code format}, whose specifiers are {@code %[position$][-][width]type}. */
final class FormatCall {
    private static final Pattern SPECIFIER =
            Pattern.compile("(?s)%(?:(\\d+)\\$)?(-*)(?:(\\d+)|(\\*)(?:(\\d+)\\$)?)?(.?)");

    private final Row row;
    private int lastArgumentIndex;
    private long totalLength;

    FormatCall(Row row) {
        this.row = row;
    }

    String formatArguments() {
        return SPECIFIER
                .matcher(row.getText(0))
                .replaceAll(specifier -> Matcher.quoteReplacement(formatSpecifier(specifier)));
    }

    private String formatSpecifier(MatchResult specifier) {
        if (specifier.group().equals("%%")) {
            return "%";
        }
        long width = specifier.group(3) == null ? 0 : parseNumber(specifier.group(3));
        String widthArgument = specifier.group(4) == null ? null : readArgument(specifier.group(5));
        if (widthArgument != null) {
            width = (Long) TextCodec.forType(DataType.INTEGER, row.getSession()).parseValue(widthArgument);
        }
        String text = convertArgument(specifier.group(6), readArgument(specifier.group(1)));
        totalLength += Math.max(Math.abs(width), text.length());
        Texts.checkResultLength(totalLength);
        String padding = " ".repeat((int) Math.max(Math.abs(width) - Texts.getLength(text), 0));
        return width < 0 || !specifier.group(2).isEmpty() ? text + padding : padding + text;
    }

    private static int parseNumber(String digits) {
        Integer number = Ints.tryParse(digits);
        if (number == null) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "format() width or position %s is out of range".formatted(digits));
        }
        return number;
    }

    private static String convertArgument(String type, @Nullable String value) {
        return switch (type) {
            case "s" -> value == null ? "" : value;
            case "L" -> value == null ? "NULL" : SqlQuoting.quoteLiteral(value);
            case "I" -> {
                if (value == null) {
                    throw new SqlException(
                            SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield SqlQuoting.quoteIdentifier(value);
            }
            case "" -> throw ValueErrors.createInvalidParameter("unterminated format() type specifier");
            default ->
                throw ValueErrors.createInvalidParameter("unrecognized format() type specifier \"%s\"".formatted(type));
        };
    }

    /** Returns the text of the argument at {@code position}, or of the next one if that is null. */
    private @Nullable String readArgument(@Nullable String position) {
        lastArgumentIndex = position == null ? lastArgumentIndex + 1 : parseNumber(position);
        if (lastArgumentIndex == 0 || lastArgumentIndex >= row.getCount()) {
            throw ValueErrors.createInvalidParameter("format() has no argument at position " + lastArgumentIndex);
        }
        return row.isNull(lastArgumentIndex) ? null : row.formatValue(lastArgumentIndex);
    }
}
