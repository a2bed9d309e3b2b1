package gangway.expression.pattern;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A position in the text of a regular expression. */
final class RegexCursor {
    private final String source;
    private int position;

    RegexCursor(String source) {
        this.source = source;
    }

    static SqlException createError(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }

    static SqlException createLimitError(int limit, String unit) {
        return createError("regular expression is too complex: it has more than %s %s".formatted(limit, unit));
    }

    boolean isAtEnd() {
        return position == source.length();
    }

    boolean isAt(String text) {
        return source.startsWith(text, position);
    }

    /** Consumes {@code text} if it is next. */
    boolean acceptText(String text) {
        boolean isPresent = isAt(text);
        position += isPresent ? text.length() : 0;
        return isPresent;
    }

    /** Consumes and returns a match of {@code token} if one is next. */
    @Nullable
    MatchResult acceptToken(Pattern token) {
        Matcher matcher = token.matcher(source).region(position, source.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        position = matcher.end();
        return matcher;
    }

    int readCodePoint() {
        int codePoint = source.codePointAt(position);
        position += Character.charCount(codePoint);
        return codePoint;
    }
}
