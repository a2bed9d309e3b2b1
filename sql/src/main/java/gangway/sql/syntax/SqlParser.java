package gangway.sql.syntax;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The parser's entry point. It throws 42601 for invalid syntax, 0A000 for unsupported syntax and 54001 for deep nesting. */
public final class SqlParser {
    /** The maximum height of a syntax tree. Lists, and chains of AND, OR or UNION, count as one level. */
    public static final int MAX_NESTING_DEPTH = 400;

    private final TokenCursor tokens;
    private final QueryParser queries;

    private SqlParser(String sql) {
        tokens = new TokenCursor(sql);
        queries = new QueryParser(tokens);
    }

    /** Parses exactly one statement, which may end with a semicolon. */
    public static Statement parseStatement(String sql) {
        SqlParser parser = new SqlParser(sql);
        Statement statement = parser.parseAnyStatement();
        parser.tokens.accept(";");
        return parser.requireEnd(statement);
    }

    public static SqlExpression parseExpression(String sql) {
        SqlParser parser = new SqlParser(sql);
        return parser.requireEnd(parser.queries.getExpressionParser().parseExpression());
    }

    public static TypeName parseTypeName(String sql) {
        SqlParser parser = new SqlParser(sql);
        return parser.requireEnd(new TypeParser(parser.tokens).parseType());
    }

    public static ObjectName parseQualifiedName(String sql) {
        SqlParser parser = new SqlParser(sql);
        return parser.requireEnd(parser.tokens.parseQualifiedName());
    }

    private <T> T requireEnd(T result) {
        if (tokens.peek().kind() != Token.Kind.END) {
            throw tokens.createSyntaxError();
        }
        return result;
    }

    private Statement parseAnyStatement() {
        HistoryStatementParser history = new HistoryStatementParser(tokens, queries.getExpressionParser());
        if (history.isAtStatement()) {
            return history.parseStatement();
        }
        String keyword = tokens.peek().getSyntax();
        return switch (keyword) {
            case "create", "alter", "drop" ->
                Set.of("team", "user", "role", "node").contains(tokens.peek(1).getSyntax())
                                || (!keyword.equals("alter") && tokens.peek(1).matches("location"))
                                || tokens.isAt("alter", "ticket")
                                || tokens.isAt("alter", "cluster")
                                || tokens.isAt("alter", "default", "privileges")
                        ? parseAdministrationStatement()
                        : new SchemaStatementParser(tokens, queries).parseStatement();
            case "truncate", "comment", "analyze", "analyse", "vacuum", "refresh" ->
                new SchemaStatementParser(tokens, queries).parseStatement();
            case "grant", "revoke", "cancel", "erase" -> parseAdministrationStatement();
            case "set",
                    "reset",
                    "show",
                    "begin",
                    "start",
                    "commit",
                    "end",
                    "rollback",
                    "abort",
                    "savepoint",
                    "release",
                    "declare",
                    "fetch",
                    "move",
                    "close",
                    "prepare",
                    "execute",
                    "deallocate",
                    "discard",
                    "lock",
                    "unlisten" -> new SessionStatementParser(tokens, queries).parseStatement();
            case "copy" -> new DataStatementParser(tokens, queries).parseCopy();
            case "explain" -> parseExplain();
            case "call", "checkpoint", "cluster", "do", "listen", "load", "notify", "reassign", "reindex" ->
                throw tokens.createUnsupported(Ascii.toUpperCase(keyword));
            default -> parseDataStatement();
        };
    }

    /** Parses a query or write, and turns {@code SELECT INTO} into {@code CREATE TABLE AS}. */
    private Statement parseDataStatement() {
        Statement statement = new DataStatementParser(tokens, queries).parseQueryOrWrite();
        QueryParser.IntoClause into = queries.getIntoClause();
        if (into == null) {
            return statement;
        }
        return new SchemaStatement.CreateTableAs(
                into.name(),
                into.isTemporary(),
                false,
                List.of(),
                SchemaStatement.TableLayout.DEFAULT,
                new NestedStatement(statement, tokens.getTextWithout(into.first(), into.last()), 0),
                true);
    }

    private Statement parseAdministrationStatement() {
        return new AdministrationStatementParser(tokens, queries.getExpressionParser()).parseStatement();
    }

    private Statement parseExplain() {
        tokens.expect("explain");
        List<Option> options =
                new ArrayList<>(tokens.isAt("(") && !queries.isAtSubquery() ? tokens.parseOptions() : List.of());
        while (tokens.isAtAny("analyze", "analyse", "verbose")) {
            Token keyword = tokens.next();
            options.add(new Option(keyword.matches("verbose") ? "verbose" : "analyze", List.of(), keyword.position()));
        }
        if (tokens.isAtAny("create", "execute", "declare")) {
            throw tokens.createUnsupported(
                    "EXPLAIN " + Ascii.toUpperCase(tokens.peek().value()));
        }
        NestedStatement target = tokens.captureStatement(this::parseDataStatement);
        if (queries.getIntoClause() != null) {
            throw tokens.createUnsupported("EXPLAIN SELECT INTO");
        }
        return new DataStatement.Explain(target, List.copyOf(options));
    }
}
