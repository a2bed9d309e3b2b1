package gangway.sql.syntax;

import gangway.sql.syntax.SqlExpression.BooleanTest;
import gangway.sql.syntax.SqlExpression.Collate;
import gangway.sql.syntax.SqlExpression.Conjunction;
import gangway.sql.syntax.SqlExpression.Disjunction;
import gangway.sql.syntax.SqlExpression.DistinctTest;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.InValues;
import gangway.sql.syntax.SqlExpression.Negation;
import gangway.sql.syntax.SqlExpression.NullTest;
import gangway.sql.syntax.SqlExpression.OperatorCall;
import gangway.sql.syntax.SqlExpression.QuantifiedArray;
import gangway.sql.syntax.SqlExpression.QuantifiedSubquery;
import gangway.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses operators by precedence climbing. {@link PrimaryParser} parses their operands. */
final class ExpressionParser {
    /** PostgreSQL's precedence levels, lowest first. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PREDICATE,
        OTHER_OPERATOR,
        ADDITION,
        MULTIPLICATION,
        EXPONENTIATION,
        TIME_ZONE,
        COLLATE,
        SIGN,
        CAST
    }

    private static final Set<String> PREDICATE_KEYWORDS = Set.of("between", "in", "like", "ilike", "similar");

    private final TokenCursor tokens;
    private final QueryParser queries;
    private final TypeParser types;
    private final PrimaryParser primaries;

    ExpressionParser(TokenCursor tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.types = new TypeParser(tokens);
        this.primaries = new PrimaryParser(tokens, queries, this);
    }

    SqlExpression parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    List<SqlExpression> parseExpressions() {
        return tokens.parseList(this::parseExpression);
    }

    /** Parses an expression that ends before a keyword such as {@code IN}, {@code AND} or {@code NOT}. */
    SqlExpression parseOperand() {
        return parseAbove(Precedence.PREDICATE);
    }

    /** Parses {@code keyword expression} if the keyword is next. */
    @Nullable
    SqlExpression parseOptionalClause(String keyword) {
        return tokens.accept(keyword) ? parseExpression() : null;
    }

    List<SortItem> parseOptionalOrderBy() {
        if (!tokens.accept("order")) {
            return List.of();
        }
        tokens.expect("by");
        return tokens.parseList(() -> {
            SqlExpression expression = parseExpression();
            boolean isDescending = tokens.accept("using")
                    ? tokens.expectAny("<", ">").equals(">")
                    : !tokens.accept("asc") && tokens.accept("desc");
            boolean isNullsFirst =
                    tokens.accept("nulls") ? tokens.expectAny("first", "last").equals("first") : isDescending;
            return new SortItem(expression, isDescending, isNullsFirst);
        });
    }

    /** Parses an expression whose top-level operators all bind more tightly than {@code minimum}. */
    private SqlExpression parseAbove(Precedence minimum) {
        return tokens.parseNested(() -> {
            SqlExpression left = parsePrefix();
            for (Precedence level = peekPrecedence(); level.compareTo(minimum) > 0; level = peekPrecedence()) {
                left = parseInfix(left, level);
                tokens.addTreeLevel();
                if (level == Precedence.COMPARISON && left instanceof OperatorCall && peekPrecedence() == level) {
                    throw tokens.createSyntaxError();
                }
            }
            return left;
        });
    }

    private SqlExpression parsePrefix() {
        int position = tokens.getPosition();
        if (tokens.accept("not")) {
            return new Negation(parseAbove(Precedence.NOT), false, position);
        }
        Precedence level = tokens.isAtAny("+", "-") ? Precedence.SIGN : peekPrecedence();
        if (level == Precedence.SIGN || level == Precedence.OTHER_OPERATOR) {
            return new OperatorCall(parseOperatorSymbol(), List.of(parseAbove(level)), position);
        }
        return primaries.parsePrimary();
    }

    private Precedence peekPrecedence() {
        return switch (tokens.peek().getSyntax()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "not" ->
                PREDICATE_KEYWORDS.contains(tokens.peek(1).getSyntax()) ? Precedence.PREDICATE : Precedence.NONE;
            case "similar" -> tokens.peek(1).matches("to") ? Precedence.PREDICATE : Precedence.NONE;
            case "operator" -> tokens.peek(1).matches("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "+", "-" -> Precedence.ADDITION;
            case "*", "/", "%" -> Precedence.MULTIPLICATION;
            case "^" -> Precedence.EXPONENTIATION;
            case "at" -> tokens.peek(1).matches("time") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            case "::" -> Precedence.CAST;
            case String word when PREDICATE_KEYWORDS.contains(word) -> Precedence.PREDICATE;
            default -> tokens.peek().kind() == Kind.OPERATOR ? Precedence.OTHER_OPERATOR : Precedence.NONE;
        };
    }

    private SqlExpression parseInfix(SqlExpression left, Precedence level) {
        int position = tokens.getPosition();
        return switch (level) {
            case OR -> new Disjunction(parseChain(left, "or", level), position);
            case AND -> new Conjunction(parseChain(left, "and", level), position);
            case IS -> parseTest(left, position);
            case PREDICATE -> parsePredicate(left, position);
            case TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield FunctionCall.of("timezone", List.of(parseAbove(level), left), position);
            }
            case COLLATE -> {
                tokens.expect("collate");
                yield new Collate(left, tokens.parseQualifiedName().getName(), position);
            }
            case CAST -> {
                tokens.expect("::");
                yield types.parseCastTarget(left, position);
            }
            default -> {
                String symbol = parseOperatorSymbol();
                yield isAtQuantifier()
                        ? parseQuantified(symbol, left, position)
                        : new OperatorCall(symbol, List.of(left, parseAbove(level)), position);
            }
        };
    }

    private List<SqlExpression> parseChain(SqlExpression first, String keyword, Precedence level) {
        List<SqlExpression> operands = new ArrayList<>(List.of(first));
        while (tokens.accept(keyword)) {
            operands.add(parseAbove(level));
        }
        return List.copyOf(operands);
    }

    private String parseOperatorSymbol() {
        if (!tokens.accept("operator", "(")) {
            return tokens.next().value();
        }
        tokens.accept("pg_catalog", ".");
        if (tokens.peek().kind() != Kind.OPERATOR) {
            throw tokens.createSyntaxError();
        }
        String symbol = tokens.next().value();
        tokens.expect(")");
        return symbol;
    }

    private boolean isAtQuantifier() {
        return tokens.isAtAny("any", "some", "all");
    }

    private SqlExpression parseQuantified(String symbol, SqlExpression left, int position) {
        boolean isAll = tokens.next().matches("all");
        return queries.isAtSubquery()
                ? new QuantifiedSubquery(symbol, left, isAll, queries.parseSubquery(), position)
                : new QuantifiedArray(symbol, left, isAll, tokens.parseParenthesized(this::parseExpression), position);
    }

    private SqlExpression parseTest(SqlExpression operand, int position) {
        if (!tokens.accept("is")) {
            return new NullTest(operand, tokens.next().matches("notnull"), position);
        }
        boolean isNegated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new NullTest(operand, isNegated, position);
        }
        if (tokens.accept("distinct", "from")) {
            return negateIf(isNegated, new DistinctTest(operand, parseAbove(Precedence.IS), position));
        }
        String value = tokens.expectAny("true", "false", "unknown");
        return negateIf(
                isNegated, new BooleanTest(operand, value.equals("unknown") ? null : value.equals("true"), position));
    }

    private SqlExpression parsePredicate(SqlExpression operand, int position) {
        boolean isNegated = tokens.accept("not");
        String prefix = isNegated ? "!" : "";
        return switch (tokens.next().value()) {
            case "between" -> negateIf(isNegated, parseBetween(operand, position));
            case "in" ->
                negateIf(
                        isNegated,
                        queries.isAtSubquery()
                                ? new QuantifiedSubquery("=", operand, false, queries.parseSubquery(), position)
                                : new InValues(operand, tokens.parseParenthesized(this::parseExpressions), position));
            case "like" -> parseLike(prefix + "~~", operand, position);
            case "ilike" -> parseLike(prefix + "~~*", operand, position);
            default -> {
                tokens.expect("to");
                SqlExpression pattern = FunctionCall.of("similar_to_escape", parsePatternAndEscape(), position);
                yield new OperatorCall(prefix + "~", List.of(operand, pattern), position);
            }
        };
    }

    private SqlExpression parseLike(String symbol, SqlExpression operand, int position) {
        if (isAtQuantifier()) {
            return parseQuantified(symbol, operand, position);
        }
        List<SqlExpression> arguments = parsePatternAndEscape();
        SqlExpression pattern =
                arguments.size() == 1 ? arguments.getFirst() : FunctionCall.of("like_escape", arguments, position);
        return new OperatorCall(symbol, List.of(operand, pattern), position);
    }

    private List<SqlExpression> parsePatternAndEscape() {
        SqlExpression pattern = parseOperand();
        return tokens.accept("escape") ? List.of(pattern, parseOperand()) : List.of(pattern);
    }

    private SqlExpression parseBetween(SqlExpression operand, int position) {
        boolean isSymmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        SqlExpression start = parseAbove(Precedence.IS);
        tokens.expect("and");
        return new SqlExpression.RangeTest(operand, start, parseOperand(), isSymmetric, position);
    }

    private static SqlExpression negateIf(boolean isNegated, SqlExpression operand) {
        return isNegated ? new Negation(operand, true, operand.position()) : operand;
    }
}
