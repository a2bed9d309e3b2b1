package gangway.coordinator.session;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.audit.RecordedText;
import gangway.coordinator.state.SessionMemory;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import gangway.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a script, before any name is resolved.
 *
 * @param sql the text, or a description if the text may contain a password, or a value to erase
 * @param offset the number of code points before the statement in its script
 * @param syntax null for a query or write, which only the planner parses
 * @param sentSql the text for the query history: with the comments around it, and without passwords or values to erase
 */
record ParsedStatement(String sql, int offset, @Nullable Statement syntax, String sentSql) {
    ParsedStatement(String sql, int offset, @Nullable Statement syntax) {
        this(sql, offset, syntax, sql);
    }

    /** An estimate of the peak heap of the syntax tree, the analysis and the plan. */
    private static final int HEAP_BYTES_PER_TOKEN = 200;

    /** Smaller scripts are not counted, so that a team without memory can still close cursors and statements. */
    private static final int MAX_UNCOUNTED_TOKEN_COUNT = 2000;

    /** Returns the heap that the analysis of {@code sql} takes. */
    static long estimateAnalysisBytes(String sql) {
        return HEAP_BYTES_PER_TOKEN
                * SqlText.splitStatements(sql).stream()
                        .mapToLong(SqlText.StatementText::tokenCount)
                        .sum();
    }

    /** Parses {@code script} once {@code allocation} covers the memory that running it takes. */
    static List<ParsedStatement> parseScript(String script, SessionMemory.Allocation allocation) {
        List<SqlText.StatementText> texts = SqlText.splitStatements(script);
        long tokenCount = countLiveTokens(texts);
        if (tokenCount > MAX_UNCOUNTED_TOKEN_COUNT) {
            allocation.awaitResize(HEAP_BYTES_PER_TOKEN * tokenCount);
        }
        List<ParsedStatement> statements = new ArrayList<>(1);
        for (SqlText.StatementText text : texts) {
            Statement syntax = text.isQueryOrWrite()
                    ? null
                    : shiftErrorPosition(text.offset(), () -> SqlParser.parseStatement(text.text()));
            if (syntax == null && !statements.isEmpty()) {
                checkSyntax(text);
            }
            String sql = switch (syntax) {
                case AdministrationStatement.CreateUser create ->
                    formatWithoutPassword(
                            create.isRole() ? "CREATE ROLE" : "CREATE USER", create.name(), create.attributes());
                case AdministrationStatement.AlterUser alter ->
                    formatWithoutPassword("ALTER USER", alter.name(), alter.attributes());
                case AdministrationStatement.EraseTickets _ -> SqlText.redactLiterals(text.text());
                case null, default -> text.text();
            };
            String sentSql = switch (syntax) {
                case AdministrationStatement.CreateUser _, AdministrationStatement.AlterUser _ ->
                    SqlText.redactPasswords(text.text());
                case AdministrationStatement.EraseTickets _ -> sql;
                case null, default -> text.commentedText();
            };
            statements.add(new ParsedStatement(sql, text.offset(), syntax, RecordedText.truncateText(sentSql)));
        }
        return statements;
    }

    private static String formatWithoutPassword(
            String verb, String userName, AdministrationStatement.UserAttributes attributes) {
        return "%s %s%s ...".formatted(verb, SqlText.quoteIdentifier(userName), attributes);
    }

    /** As in PostgreSQL, a syntax error fails a script before its first statement. Any other error waits for its turn. */
    private static void checkSyntax(SqlText.StatementText text) {
        try {
            var _ = shiftErrorPosition(text.offset(), () -> SqlParser.parseStatement(text.text()));
        } catch (SqlException exception) {
            if (exception.getState() == SqlState.SYNTAX_ERROR) {
                throw exception;
            }
        }
    }

    /** The syntax trees of all utility statements are kept from the start, but only one of a query or write at a time. */
    private static long countLiveTokens(List<SqlText.StatementText> texts) {
        long utilityTokenCount = 0;
        long maxQueryTokenCount = 0;
        for (SqlText.StatementText text : texts) {
            if (text.isQueryOrWrite()) {
                maxQueryTokenCount = Math.max(maxQueryTokenCount, text.tokenCount());
            } else {
                utilityTokenCount += text.tokenCount();
            }
        }
        return texts.size() + utilityTokenCount + maxQueryTokenCount;
    }

    /** Returns the only statement of {@code script}, or null if it has none. */
    static @Nullable ParsedStatement parseSingleStatement(String script, SessionMemory.Allocation allocation) {
        List<ParsedStatement> statements = parseScript(script, allocation);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        return statements.isEmpty() ? null : statements.getFirst();
    }

    /** Runs {@code action} on text that starts at {@code offset} in a longer text, to which its error then refers. */
    static <T> T shiftErrorPosition(int offset, Supplier<T> action) {
        try {
            return action.get();
        } catch (SqlException exception) {
            SqlError error = exception.getError();
            throw error.position() == 0
                    ? exception
                    : new SqlException(error.withPosition(error.position() + offset), exception);
        }
    }
}
