package gangway.expression.library;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.UnboxedKernels;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.SqlQuoting;
import gangway.expression.text.TextCodec;
import gangway.expression.text.Utf8Slice;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parsed first argument of {@code format}, whose specifiers are {@code %[position$][-][width]type}. */
final class FormatTemplate {
    private static final Pattern SPECIFIER =
            Pattern.compile("(?s)%(?:(\\d+)\\$)?(-*)(?:(\\d+)|(\\*)(?:(\\d+)\\$)?)?(.?)");

    private final List<UnboxedKernels.TextFunction> parts = new ArrayList<>();
    private int lastArgumentIndex;

    private FormatTemplate(String template) {
        Matcher specifier = SPECIFIER.matcher(Checkpoints.wrapText(template));
        int position = 0;
        for (; specifier.find(); position = specifier.end()) {
            boolean isPercentSign = specifier.group().equals("%%");
            addLiteral(template.substring(position, specifier.start() + (isPercentSign ? 1 : 0)));
            if (!isPercentSign) {
                parts.add(compileSpecifier(specifier));
            }
        }
        addLiteral(template.substring(position));
    }

    static void writeCall(Row row, OutputBuffer output) {
        if (row.isNull(0)) {
            row.setResultNull();
            return;
        }
        int start = output.getLength();
        for (UnboxedKernels.TextFunction part : row.getCompiled(row.getText(0), FormatTemplate::new).parts) {
            part.writeResult(row, output);
            Texts.checkResultLength(output.getLength() - start);
        }
    }

    private void addLiteral(String text) {
        Texts.checkElementCount(parts.size());
        if (!text.isEmpty()) {
            Utf8Slice literal = Utf8Slice.of(text);
            parts.add((_, output) -> literal.writeTo(output));
        }
    }

    private UnboxedKernels.TextFunction compileSpecifier(MatchResult specifier) {
        int fixedWidth = specifier.group(3) == null ? 0 : parseNumber(specifier.group(3));
        int widthIndex = specifier.group(4) == null ? -1 : takeArgumentIndex(specifier.group(5));
        int valueIndex = takeArgumentIndex(specifier.group(1));
        boolean isLeftAligned = !specifier.group(2).isEmpty();
        String type = specifier.group(6);
        if (type.equals("s") && fixedWidth == 0 && widthIndex < 0) {
            return (row, output) -> {
                if (hasValue(row, valueIndex)) {
                    row.formatValue(valueIndex, output);
                }
            };
        }
        return (row, output) -> {
            long width = widthIndex >= 0 && hasValue(row, widthIndex)
                    ? (Long) TextCodec.forType(DataType.INTEGER, row.getSession())
                            .parseValue(row.formatValue(widthIndex))
                    : fixedWidth;
            String text = convertArgument(type, hasValue(row, valueIndex) ? row.formatValue(valueIndex) : null);
            Texts.checkResultLength(Math.abs(width));
            String padding = " ".repeat((int) Math.max(Math.abs(width) - Texts.getLength(text), 0));
            output.writeUtf8(width < 0 || isLeftAligned ? text + padding : padding + text);
        };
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

    /** Returns {@code position}, or the index after the last one if that is null. */
    private int takeArgumentIndex(@Nullable String position) {
        lastArgumentIndex = position == null ? lastArgumentIndex + 1 : parseNumber(position);
        return lastArgumentIndex;
    }

    private static boolean hasValue(Row row, int argumentIndex) {
        if (argumentIndex <= 0 || argumentIndex >= row.getCount()) {
            throw ValueErrors.createInvalidParameter("format() has no argument at position " + argumentIndex);
        }
        return !row.isNull(argumentIndex);
    }
}
