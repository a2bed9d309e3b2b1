package gangway.coordinator.audit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.SqlText;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules for the texts of the query history. */
public final class RecordedText {
    /** The text of a row whose statements have no common shape. */
    static final String MIXED_TEXT = "-- different statements that write rows of one table";

    static final int MAX_SQL_LENGTH = 64 << 10;
    /** The rest of a long {@code INSERT ... VALUES} is rows, of which the history would otherwise be a second copy. */
    private static final int MAX_VALUES_LENGTH = 4096;

    private static final Pattern INSERT_OF_VALUES = Pattern.compile(
            "\\binsert\\s+into\\s+[^\\s(]+\\s*(?:\\([^()]*\\)\\s*)?values\\s*\\(", Pattern.CASE_INSENSITIVE);

    private static final int MAX_MESSAGE_LENGTH = 2048;

    /** The words that precede a secret in Gangway's SQL, or in the dialects from which users may paste a statement. */
    private static final Pattern SECRET_KEYWORD =
            Pattern.compile("pass(?:word|wd)|identified|secret|credential|access_key|token", Pattern.CASE_INSENSITIVE);

    private static final Pattern USER_STATEMENT =
            Pattern.compile("\\b(?:create|alter)\\s+(?:user|role)\\s+\\w*", Pattern.CASE_INSENSITIVE);

    /** Its literals are values that must not be stored. */
    private static final Pattern ERASE_STATEMENT = Pattern.compile("\\berase\\s+tickets\\b", Pattern.CASE_INSENSITIVE);

    private static final Pattern OBJECT_URL_SCHEME = Pattern.compile("'s3://", Pattern.CASE_INSENSITIVE);

    /** The errors of an unknown clause, option or setting. */
    private static final ImmutableSet<SqlState> NOT_UNDERSTOOD_STATES = Sets.immutableEnumSet(
            SqlState.SYNTAX_ERROR,
            SqlState.FEATURE_NOT_SUPPORTED,
            SqlState.UNDEFINED_OBJECT,
            SqlState.INVALID_PARAMETER_VALUE);

    /** The text and the error of a failed statement. */
    record Failure(String sql, SqlError error) {}

    private RecordedText() {}

    public static String truncateText(String sql) {
        boolean hasManyRows = sql.length() > MAX_VALUES_LENGTH && isInsertOfValues(sql);
        return truncateText(sql, hasManyRows ? MAX_VALUES_LENGTH : MAX_SQL_LENGTH);
    }

    /** Returns a text that is true of all statements which differ from {@code sql} only in constants and comments. */
    public static String describeShape(String sql) {
        try {
            return SqlText.redactLiterals(sql);
        } catch (SqlException _) {
            // The text was truncated within a token.
            return MIXED_TEXT;
        }
    }

    /** Only comments may precede the match, so that one within a comment cannot hide the rest of another statement. */
    private static boolean isInsertOfValues(String sql) {
        String start = sql.substring(0, MAX_VALUES_LENGTH);
        Matcher matcher = INSERT_OF_VALUES.matcher(start);
        try {
            return matcher.find()
                    && SqlText.splitStatements(start.substring(0, matcher.end())).stream()
                            .anyMatch(statement -> statement.text().equals(matcher.group()));
        } catch (SqlException _) {
            return false;
        }
    }

    private static String truncateText(String text, int maxLength) {
        return text.length() <= maxLength
                ? text
                : text.substring(0, maxLength - (Character.isLowSurrogate(text.charAt(maxLength)) ? 1 : 0)) + "...";
    }

    /**
     * No parser has found the secrets of a text that is invalid or unsupported, so it ends at the first word that may introduce one. The
     * error loses its message, which can quote any token. If {@code isParsed}, the passwords of Gangway's own statements are already redacted.
     */
    static Failure redactFailure(String sql, SqlError error, boolean isParsed) {
        String text = truncateText(sql);
        boolean isUnderstood = isParsed
                ? !NOT_UNDERSTOOD_STATES.contains(error.state())
                : error.state() == SqlState.INSUFFICIENT_PRIVILEGE;
        int endIndex = Ints.min(
                findEnd(ERASE_STATEMENT, text),
                findObjectCredentials(text),
                isUnderstood ? Integer.MAX_VALUE : findEnd(SECRET_KEYWORD, text),
                isParsed ? Integer.MAX_VALUE : findEnd(USER_STATEMENT, text));
        return endIndex == Integer.MAX_VALUE
                ? new Failure(text, truncateError(error))
                : new Failure(
                        text.substring(0, endIndex) + " " + SqlText.REDACTED_TEXT,
                        new SqlError(
                                error.state(),
                                "the message is not recorded, because the statement may contain a secret"));
    }

    /** Other systems take credentials within or after a URL, and any error can precede the check that refuses them here. */
    private static int findObjectCredentials(String text) {
        int urlIndex = findEnd(OBJECT_URL_SCHEME, text);
        if (urlIndex == Integer.MAX_VALUE || text.indexOf('@', urlIndex) >= 0) {
            return urlIndex;
        }
        Matcher keyword = SECRET_KEYWORD.matcher(text);
        return keyword.find(urlIndex) ? keyword.end() : Integer.MAX_VALUE;
    }

    private static SqlError truncateError(SqlError error) {
        return new SqlError(error.state(), truncateText(error.message(), MAX_MESSAGE_LENGTH));
    }

    private static int findEnd(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? matcher.end() : Integer.MAX_VALUE;
    }
}
