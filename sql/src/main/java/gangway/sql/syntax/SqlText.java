package gangway.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.NormalizedStatement.Occurrence;
import gangway.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Operations on SQL text that need only the lexer. */
public final class SqlText {
    /** Stands for a secret. It is not valid SQL. */
    public static final String REDACTED_TEXT = "<redacted>";

    private static final int MAX_QUOTED_TOKEN_LENGTH = 200;
    private static final CharMatcher STATEMENT_SEPARATORS =
            CharMatcher.whitespace().or(CharMatcher.is(';'));

    private static final Set<String> PLANNED_KEYWORDS =
            Set.of("select", "with", "values", "table", "insert", "update", "delete", "merge");
    /** After any other token, {@code INTO} belongs to {@code SELECT INTO}. */
    private static final Set<String> TOKENS_BEFORE_OTHER_INTO = Set.of("insert", "merge", "as", ".");

    private SqlText() {}

    /**
     * One statement of a script, without its semicolon.
     *
     * @param offset the number of code points before {@code text} in the script
     * @param isQueryOrWrite whether the planner runs it, as opposed to a utility statement such as {@code SELECT INTO}
     * @param commentedText {@code text} with the comments between its semicolons. The last statement also has those that end the script.
     */
    public record StatementText(
            String text, int offset, boolean isQueryOrWrite, int tokenCount, String commentedText) {}

    /** Splits {@code script} at semicolons, and omits empty statements. Throws 42601 for an unterminated token. */
    public static List<StatementText> splitStatements(String script) {
        List<StatementText> statements = new ArrayList<>(1);
        int sectionStart = 0;
        int lastSectionStart = 0;
        int lastSectionEnd = 0;
        Lexer lexer = new Lexer(script);
        for (Kind kind = lexer.scanToken(); kind != Kind.END; kind = lexer.scanToken()) {
            int start = lexer.getStart();
            int end = start;
            int offset = lexer.getPosition() - 1;
            String firstKeyword = "";
            int previousStart = start;
            boolean isSelectInto = false;
            int tokenCount = 0;
            while (kind != Kind.END && script.charAt(lexer.getStart()) != ';') {
                if (kind == Kind.WORD && firstKeyword.isEmpty()) {
                    firstKeyword = lexer.decodeValue();
                }
                isSelectInto |= lexer.isAtWord("into")
                        && !TOKENS_BEFORE_OTHER_INTO.contains(Ascii.toLowerCase(script.substring(previousStart, end)));
                previousStart = lexer.getStart();
                end = lexer.getEnd();
                tokenCount++;
                kind = lexer.scanToken();
            }
            int sectionEnd = kind == Kind.END ? script.length() : lexer.getStart();
            if (end > start) {
                String text = script.substring(start, end);
                String section = script.substring(sectionStart, sectionEnd).strip();
                statements.add(new StatementText(
                        text,
                        offset,
                        PLANNED_KEYWORDS.contains(firstKeyword) && !isSelectInto,
                        tokenCount,
                        section.length() == text.length() ? text : section));
                lastSectionStart = sectionStart;
                lastSectionEnd = sectionEnd;
            }
            sectionStart = sectionEnd + 1;
        }
        if (!statements.isEmpty() && !STATEMENT_SEPARATORS.matchesAllOf(script.substring(lastSectionEnd))) {
            StatementText last = statements.removeLast();
            statements.add(new StatementText(
                    last.text(),
                    last.offset(),
                    last.isQueryOrWrite(),
                    last.tokenCount(),
                    script.substring(lastSectionStart).strip()));
        }
        return statements;
    }

    /** Returns the plan cache key and the literals of one statement. */
    public static NormalizedStatement normalizeStatement(String sql) {
        StringBuilder key = new StringBuilder(sql.length() + 32);
        List<String> literals = new ArrayList<>();
        List<Occurrence> occurrences = new ArrayList<>();
        Map<String, Integer> slotsByValue = new HashMap<>();
        Lexer lexer = new Lexer(sql);
        for (Kind kind = lexer.scanToken(); kind != Kind.END; kind = lexer.scanToken()) {
            String value = kind == Kind.STRING || kind == Kind.NUMBER ? lexer.decodeValue() : null;
            if (value == null || (kind == Kind.NUMBER && NumberLiterals.isTypeSignDependent(value))) {
                key.append(sql, lexer.getStart(), lexer.getEnd()).append(' ');
                continue;
            }
            int slot = slotsByValue.computeIfAbsent(value, _ -> literals.size());
            if (slot == literals.size()) {
                literals.add(value);
            }
            occurrences.add(new Occurrence(lexer.getPosition(), slot));
            // No other token of the key starts with a quote, because every string is replaced.
            key.append('\'').append(slot);
            if (kind == Kind.NUMBER) {
                DataType type = NumberLiterals.inferType(value);
                key.append(type.kind().getCatalogName()).append(type.scale());
            }
            key.append(' ');
        }
        return new NormalizedStatement(key.toString(), literals, occurrences);
    }

    /** Returns {@code sql} with a question mark for each string and number, and a space for each run of comments. */
    public static String redactLiterals(String sql) {
        return replaceTokens(sql, "?", (kind, _) -> kind == Kind.STRING || kind == Kind.NUMBER);
    }

    /** Returns {@code sql} without the string after each word {@code PASSWORD}, and with a space for each run of comments. */
    public static String redactPasswords(String sql) {
        return replaceTokens(
                sql,
                REDACTED_TEXT,
                (kind, previous) -> kind == Kind.STRING && Ascii.equalsIgnoreCase(previous, "password"));
    }

    /** {@code isReplaced} gets the kind of a token, and the text of the token before it. */
    private static String replaceTokens(String sql, String replacement, BiPredicate<Kind, String> isReplaced) {
        StringBuilder redacted = new StringBuilder();
        String previousToken = "";
        int copiedLength = 0;
        Lexer lexer = new Lexer(sql);
        for (Kind kind = lexer.scanToken(); kind != Kind.END; kind = lexer.scanToken()) {
            String separator = sql.substring(copiedLength, lexer.getStart());
            copiedLength = lexer.getEnd();
            String token = sql.substring(lexer.getStart(), copiedLength);
            redacted.append(separator.isBlank() ? separator : " ")
                    .append(isReplaced.test(kind, previousToken) ? replacement : token);
            previousToken = token;
        }
        return redacted.toString();
    }

    /** Returns the lower-case words that must be quoted to name a table or column. */
    public static Set<String> getReservedWords() {
        return Keywords.getReservedWords();
    }

    /** Returns {@code name} as a quoted identifier. */
    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns an error that points at {@code position} in the statement text. */
    public static SqlException createError(SqlState state, String message, int position) {
        return new SqlException(new SqlError(state, message).withPosition(position));
    }

    /** Returns a 0A000 error that points at {@code position} in the statement text. */
    public static SqlException createUnsupported(String feature, int position) {
        return new SqlException(
                SqlException.createUnsupported(feature).getError().withPosition(position));
    }

    static SqlException createSyntaxError(String message, String tokenText, int position) {
        String location = tokenText.isEmpty()
                ? " at end of input"
                : " at or near \"" + Ascii.truncate(tokenText, MAX_QUOTED_TOKEN_LENGTH, "...") + "\"";
        return createError(SqlState.SYNTAX_ERROR, message + location, position);
    }
}
