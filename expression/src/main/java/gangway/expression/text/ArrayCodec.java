package gangway.expression.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One-dimensional arrays in the form <code>{a,"b c",NULL}</code>. */
final class ArrayCodec extends TextCodec {
    private static final Pattern ELEMENT = Pattern.compile(
            "(?s)\\s*+(?:\"((?:[^\"\\\\]|\\\\.)*+)\"|((?:\\s*+(?:[^\\s\"\\\\{},]|\\\\.))++))\\s*+(?:,|(}\\z))");
    private static final Pattern EMPTY = Pattern.compile("\\{\\s*}");
    private static final Pattern NESTED = Pattern.compile("\\{\\s*\\{|\\[-?\\d+:");
    private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");
    private static final CharMatcher NEEDS_QUOTES =
            CharMatcher.anyOf("{},\"\\").or(CharMatcher.forPredicate(Texts::isWhitespace));

    private final TextCodec elementCodec;

    ArrayCodec(DataType type, TextCodec elementCodec) {
        super(type);
        this.elementCodec = elementCodec;
    }

    @Override
    public Object parseValue(String text) {
        String literal = Texts.trimWhitespace(text);
        List<@Nullable Object> elements = new ArrayList<>();
        if (EMPTY.matcher(literal).matches()) {
            return elements;
        }
        if (NESTED.matcher(literal).lookingAt()) {
            throw SqlException.createUnsupported("an array with several dimensions or explicit bounds");
        }
        Matcher matcher = ELEMENT.matcher(literal);
        int position = 1;
        int stepCount = 0;
        while (literal.startsWith("{")
                && matcher.region(position, literal.length()).lookingAt()) {
            stepCount = Checkpoints.passIfDue(stepCount + matcher.end() - position);
            boolean isQuoted = matcher.group(1) != null;
            String element = matcher.group(isQuoted ? 1 : 2);
            boolean isNull = !isQuoted && Ascii.equalsIgnoreCase(element, "NULL");
            elements.add(
                    isNull
                            ? null
                            : elementCodec.parseValue(ESCAPE.matcher(element).replaceAll("$1")));
            if (matcher.group(3) != null) {
                return elements;
            }
            Texts.checkElementCount(elements.size() + 1);
            position = matcher.end();
        }
        throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"%s\"".formatted(text));
    }

    @Override
    public String formatValue(Object value) {
        if (type.isCatalogVector()) {
            return Joiner.on(' ').join((List<?>) value);
        }
        StringJoiner literal = new StringJoiner(",", "{", "}");
        int stepCount = 0;
        for (Object element : (List<?>) value) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            literal.add(element == null ? "NULL" : quoteElement(elementCodec.formatValue(element)));
        }
        return literal.toString();
    }

    private static String quoteElement(String text) {
        if (text.isEmpty() || Ascii.equalsIgnoreCase(text, "NULL") || NEEDS_QUOTES.matchesAnyOf(text)) {
            return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
        }
        return text;
    }
}
