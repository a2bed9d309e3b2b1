package gangway.sql.syntax;

import gangway.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A long {@code INSERT ... VALUES} statement that has only literals, as dumps and client libraries write it. Its rows can
 * be converted like {@code COPY} data, at a small fraction of the cost of analyzing each value as an expression.
 *
 * @param firstRowSql the statement without its other rows
 * @param columnNames empty if the statement names none
 * @param values row by row
 */
public record LiteralInsert(String firstRowSql, List<String> columnNames, int rowWidth, List<Value> values) {
    private static final int MIN_SQL_LENGTH = 1024;

    /** The syntactic form of a literal. */
    public enum Form {
        NULL,
        BOOLEAN,
        NUMBER,
        STRING
    }

    /** {@code typeName} is the word that precedes a string, or that follows it as a cast. */
    public record Value(Form form, String text, @Nullable String typeName) {}

    /** Returns null for any other statement. */
    public static @Nullable LiteralInsert scanStatement(String sql) {
        return sql.length() < MIN_SQL_LENGTH ? null : new Scanner(sql).scanInsert();
    }

    private static final class Scanner {
        private final String sql;
        private final Lexer lexer;
        private final List<Value> values = new ArrayList<>();
        private Kind kind;

        Scanner(String sql) {
            this.sql = sql;
            lexer = new Lexer(sql);
            kind = lexer.scanToken();
        }

        @Nullable
        LiteralInsert scanInsert() {
            if (!lexer.isAtWord("insert")) {
                return null;
            }
            while (kind != Kind.END && !acceptToken("values")) {
                kind = lexer.scanToken();
            }
            if (!scanRow()) {
                return null;
            }
            String firstRowSql = sql.substring(0, lexer.getStart());
            int rowWidth = values.size();
            for (int rowCount = 2; acceptToken(","); rowCount++) {
                if (!scanRow() || values.size() != rowCount * rowWidth) {
                    return null;
                }
            }
            if (lexer.isAtWord("on") || lexer.isAtWord("returning")) {
                firstRowSql += " " + sql.substring(lexer.getStart());
                kind = Kind.END;
            }
            return kind == Kind.END
                            && values.size() > rowWidth
                            && SqlParser.parseStatement(firstRowSql) instanceof DataStatement.Insert insert
                            && insert.overriding() != DataStatement.Overriding.USER_VALUE
                            && insert.source() != null
                            && insert.source().body() instanceof QueryBody.ValuesList
                            && insert.source().commonTables().isEmpty()
                    ? new LiteralInsert(firstRowSql, insert.columnNames(), rowWidth, values)
                    : null;
        }

        private boolean scanRow() {
            if (!acceptToken("(")) {
                return false;
            }
            do {
                Value value = scanValue();
                if (value == null) {
                    return false;
                }
                values.add(value);
            } while (acceptToken(","));
            return acceptToken(")");
        }

        private @Nullable Value scanValue() {
            if (acceptToken("-")) {
                return kind == Kind.NUMBER ? new Value(Form.NUMBER, "-" + takeToken(), null) : null;
            }
            return switch (kind) {
                case NUMBER -> new Value(Form.NUMBER, takeToken(), null);
                case STRING -> {
                    String text = takeToken();
                    if (!acceptToken("::")) {
                        yield new Value(Form.STRING, text, null);
                    }
                    yield kind == Kind.WORD ? new Value(Form.STRING, text, takeToken()) : null;
                }
                case WORD -> {
                    String word = takeToken();
                    yield switch (word) {
                        case "null" -> new Value(Form.NULL, word, null);
                        case "true", "false" -> new Value(Form.BOOLEAN, word, null);
                        default -> kind == Kind.STRING ? new Value(Form.STRING, takeToken(), word) : null;
                    };
                }
                default -> null;
            };
        }

        private boolean acceptToken(String text) {
            boolean isMatch = lexer.isAtWord(text);
            if (isMatch) {
                kind = lexer.scanToken();
            }
            return isMatch;
        }

        private String takeToken() {
            String value = lexer.decodeValue();
            kind = lexer.scanToken();
            return value;
        }
    }
}
