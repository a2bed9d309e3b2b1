package gangway.sql.syntax;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlState;
import gangway.sql.syntax.SqlExpression.ArraySubquery;
import gangway.sql.syntax.SqlExpression.ArrayValue;
import gangway.sql.syntax.SqlExpression.CaseExpression;
import gangway.sql.syntax.SqlExpression.ColumnName;
import gangway.sql.syntax.SqlExpression.DefaultValue;
import gangway.sql.syntax.SqlExpression.Exists;
import gangway.sql.syntax.SqlExpression.FieldSelection;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.LiteralKind;
import gangway.sql.syntax.SqlExpression.ParameterReference;
import gangway.sql.syntax.SqlExpression.RowValue;
import gangway.sql.syntax.SqlExpression.ScalarSubquery;
import gangway.sql.syntax.SqlExpression.Slice;
import gangway.sql.syntax.SqlExpression.Star;
import gangway.sql.syntax.SqlExpression.Subscript;
import gangway.sql.syntax.SqlExpression.TypeCast;
import gangway.sql.syntax.SqlExpression.WhenClause;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: literals, names, calls, subqueries and constructors. */
final class PrimaryParser {
    private static final int MAX_PARAMETER_NUMBER = 65_535;

    private final TokenCursor tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;
    private final TypeParser types;
    private final CallParser calls;

    PrimaryParser(TokenCursor tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
        this.types = new TypeParser(tokens);
        this.calls = new CallParser(tokens, expressions);
    }

    SqlExpression parsePrimary() {
        int position = tokens.getPosition();
        return switch (tokens.peek().kind()) {
            case NUMBER -> new Literal(LiteralKind.NUMBER, tokens.next().value(), position);
            case STRING -> new Literal(LiteralKind.STRING, tokens.next().value(), position);
            case PARAMETER -> parseIndirection(parseParameter(position));
            case WORD, QUOTED_IDENTIFIER -> parseWord(position);
            case OPERATOR, PUNCTUATION, END -> parseIndirection(parseParenthesized(position));
        };
    }

    private SqlExpression parseParameter(int position) {
        String digits = tokens.next().value();
        Integer number = Ints.tryParse(digits);
        if (number == null || number < 1 || number > MAX_PARAMETER_NUMBER) {
            throw SqlText.createError(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits, position);
        }
        return new ParameterReference(number, position);
    }

    private SqlExpression parseParenthesized(int position) {
        if (queries.isAtSubquery()) {
            return new ScalarSubquery(queries.parseSubquery(), position);
        }
        List<SqlExpression> fields = parseRowFields();
        if (fields.size() == 2 && tokens.accept("overlaps")) {
            return FunctionCall.of(
                    "overlaps", ImmutableList.copyOf(Iterables.concat(fields, parseRowFields())), position);
        }
        return fields.size() == 1 ? fields.getFirst() : new RowValue(fields, position);
    }

    private List<SqlExpression> parseRowFields() {
        return tokens.parseParenthesized(expressions::parseExpressions);
    }

    private SqlExpression parseWord(int position) {
        String word = tokens.peek().getSyntax();
        return switch (word) {
            case "true", "false" ->
                new Literal(LiteralKind.BOOLEAN, tokens.next().value(), position);
            case "null" -> new Literal(LiteralKind.NULL, tokens.next().value(), position);
            case "default" -> new DefaultValue(tokens.next().position());
            case "case" -> parseCase(position);
            case "cast" -> parseCast(position);
            case "array" -> parseArray(position);
            case "current_timestamp" -> parseCurrentTime("timestamptz", position);
            case "localtimestamp" -> parseCurrentTime("timestamp", position);
            case "localtime" -> parseCurrentTime("time", position);
            case "current_date",
                    "current_time",
                    "current_user",
                    "current_role",
                    "session_user",
                    "user",
                    "current_catalog",
                    "current_schema" ->
                tokens.peek(1).matches("(")
                        ? calls.parseCall()
                        : FunctionCall.of(tokens.next().value(), List.of(), position);
            default -> parseName(position);
        };
    }

    private SqlExpression parseName(int position) {
        if (tokens.isAt("exists", "(")) {
            tokens.next();
            return new Exists(queries.parseSubquery(), position);
        }
        if (tokens.isAt("row", "(")) {
            tokens.next();
            return new RowValue(parseRowFields(), position);
        }
        if (types.isAtTypedLiteral()) {
            return parseTypedLiteral(position);
        }
        if (calls.isAtCall()) {
            return calls.parseCall();
        }
        List<String> parts = new ArrayList<>(List.of(tokens.parseIdentifier()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Star(List.copyOf(parts), position);
            }
            parts.add(tokens.parseLabel());
        }
        return parseIndirection(new ColumnName(List.copyOf(parts), position));
    }

    private SqlExpression parseTypedLiteral(int position) {
        TypeName type = types.parseType();
        int textPosition = tokens.getPosition();
        String text = tokens.parseString();
        return types.parseIntervalQualifier(
                new TypeCast(new Literal(LiteralKind.STRING, text, textPosition), type, position));
    }

    private SqlExpression parseIndirection(SqlExpression operand) {
        SqlExpression result = operand;
        while (tokens.isAtAny("[", ".")) {
            tokens.addTreeLevel();
            if (tokens.next().matches(".")) {
                result = new FieldSelection(result, tokens.parseLabel(), operand.position());
                continue;
            }
            SqlExpression start = tokens.isAt(":") ? null : expressions.parseExpression();
            result = tokens.accept(":")
                    ? new Slice(
                            result, start, tokens.isAt("]") ? null : expressions.parseExpression(), operand.position())
                    : new Subscript(result, requireNonNull(start), operand.position());
            tokens.expect("]");
        }
        return result;
    }

    private SqlExpression parseCurrentTime(String typeName, int position) {
        SqlExpression call = FunctionCall.of(tokens.next().value(), List.of(), position);
        return tokens.isAt("(")
                ? new TypeCast(
                        call,
                        new TypeName(
                                typeName, List.of(tokens.parseParenthesized(types::parseModifier)), false, position),
                        position)
                : call;
    }

    private SqlExpression parseCase(int position) {
        tokens.expect("case");
        SqlExpression operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<WhenClause> clauses = new ArrayList<>();
        do {
            tokens.expect("when");
            SqlExpression condition = expressions.parseExpression();
            tokens.expect("then");
            clauses.add(new WhenClause(condition, expressions.parseExpression()));
        } while (tokens.isAt("when"));
        SqlExpression elseResult = expressions.parseOptionalClause("else");
        tokens.expect("end");
        return new CaseExpression(operand, List.copyOf(clauses), elseResult, position);
    }

    private SqlExpression parseCast(int position) {
        tokens.expect("cast", "(");
        SqlExpression operand = expressions.parseExpression();
        tokens.expect("as");
        SqlExpression cast = types.parseCastTarget(operand, position);
        tokens.expect(")");
        return cast;
    }

    private SqlExpression parseArray(int position) {
        tokens.expect("array");
        if (!tokens.accept("[")) {
            return new ArraySubquery(queries.parseSubquery(), position);
        }
        if (tokens.isAt("[")) {
            throw tokens.createUnsupported("a multidimensional array");
        }
        List<SqlExpression> elements = tokens.isAt("]") ? List.of() : expressions.parseExpressions();
        tokens.expect("]");
        return new ArrayValue(elements, position);
    }
}
