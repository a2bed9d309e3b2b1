package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.columnar.SqlState;
import gangway.plan.node.WindowFrame.BoundKind;
import gangway.plan.node.WindowFrame.Exclusion;
import gangway.plan.node.WindowFrame.Mode;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.LiteralKind;
import gangway.sql.syntax.SqlExpression.NamedArgument;
import gangway.sql.syntax.SqlExpression.Star;
import gangway.sql.syntax.Token.Kind;
import gangway.sql.syntax.WindowSpecification.Bound;
import gangway.sql.syntax.WindowSpecification.Frame;
import java.util.ArrayList;
import java.util.List;

/** Parses function calls, with their keyword arguments and their aggregate and window clauses. */
final class CallParser {
    private final TokenCursor tokens;
    private final ExpressionParser expressions;

    CallParser(TokenCursor tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    boolean isAtCall() {
        int nameLength = !tokens.peek(1).matches(".") ? 1 : tokens.peek(3).matches(".") ? 5 : 3;
        return tokens.peek().isLabel()
                && Keywords.isAllowedAsFunctionName(tokens.peek().getSyntax())
                && tokens.peek(nameLength).matches("(");
    }

    FunctionCall parseCall() {
        int position = tokens.getPosition();
        if (tokens.accept("trim")) {
            return tokens.parseParenthesized(() -> parseTrimArguments(position));
        }
        ObjectName name = tokens.peek(1).matches(".")
                ? tokens.parseQualifiedName()
                : new ObjectName(List.of(tokens.parseLabel()), position);
        tokens.expect("(");
        boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");
        List<SqlExpression> arguments = tokens.isAt(")") && !isDistinct ? List.of() : parseArguments(name.toString());
        List<SortItem> orderBy = expressions.parseOptionalOrderBy();
        boolean ignoresNulls = parseNullTreatment();
        tokens.expect(")");
        if (tokens.peek(2).matches("over")) {
            ignoresNulls |= parseNullTreatment();
        }
        boolean isWithinGroup = orderBy.isEmpty() && tokens.accept("within", "group");
        if (isWithinGroup) {
            orderBy = tokens.parseParenthesized(expressions::parseOptionalOrderBy);
        }
        SqlExpression filter = null;
        if (tokens.accept("filter")) {
            tokens.expect("(", "where");
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        if (ignoresNulls && !tokens.isAt("over")) {
            throw tokens.createUnsupported("IGNORE NULLS without OVER");
        }
        return new FunctionCall(
                name,
                arguments,
                isDistinct,
                orderBy,
                isWithinGroup,
                filter,
                tokens.accept("over") ? parseOver() : null,
                ignoresNulls);
    }

    /** Returns whether NULLs are ignored. */
    private boolean parseNullTreatment() {
        return !tokens.accept("respect", "nulls") && tokens.accept("ignore", "nulls");
    }

    private List<SqlExpression> parseArguments(String functionName) {
        int position = tokens.getPosition();
        if (tokens.accept("*")) {
            return List.of(new Star(List.of(), position));
        }
        if (functionName.equals("extract")) {
            String field = tokens.peek().kind() == Kind.STRING ? tokens.parseString() : tokens.parseIdentifier();
            tokens.expect("from");
            return List.of(new Literal(LiteralKind.STRING, field, position), expressions.parseExpression());
        }
        if (functionName.equals("position")) {
            SqlExpression substring = expressions.parseOperand();
            tokens.expect("in");
            return List.of(expressions.parseOperand(), substring);
        }
        List<SqlExpression> arguments = tokens.parseList(this::parseArgument);
        if (arguments.size() == 1 && functionName.equals("substring") && tokens.accept("similar")) {
            SqlExpression pattern = expressions.parseExpression();
            tokens.expect("escape");
            return List.of(arguments.getFirst(), pattern, expressions.parseExpression());
        }
        if (arguments.size() == 1 && functionName.equals("substring") && tokens.isAtAny("from", "for")) {
            return parseStartAndLength(arguments);
        }
        if (arguments.size() == 1 && functionName.equals("overlay") && tokens.accept("placing")) {
            return parseStartAndLength(List.of(arguments.getFirst(), expressions.parseExpression()));
        }
        return arguments;
    }

    private SqlExpression parseArgument() {
        tokens.rejectFeature("variadic");
        if (tokens.peek(1).matches("=>") || tokens.peek(1).matches(":=")) {
            int position = tokens.getPosition();
            String name = tokens.parseIdentifier();
            tokens.next();
            return new NamedArgument(name, expressions.parseExpression(), position);
        }
        return expressions.parseExpression();
    }

    private List<SqlExpression> parseStartAndLength(List<SqlExpression> leadingArguments) {
        int position = tokens.getPosition();
        SqlExpression length = expressions.parseOptionalClause("for");
        SqlExpression start = expressions.parseOptionalClause("from");
        if (length == null) {
            length = expressions.parseOptionalClause("for");
        }
        List<SqlExpression> arguments = new ArrayList<>(leadingArguments);
        arguments.add(start == null ? new Literal(LiteralKind.NUMBER, "1", position) : start);
        if (length != null) {
            arguments.add(length);
        }
        return List.copyOf(arguments);
    }

    private FunctionCall parseTrimArguments(int position) {
        String side =
                tokens.isAtAny("leading", "trailing", "both") ? tokens.next().value() : "both";
        List<SqlExpression> arguments = new ArrayList<>();
        if (!tokens.isAt("from")) {
            arguments.addAll(expressions.parseExpressions());
        }
        if (arguments.size() < 2 && tokens.accept("from")) {
            arguments.addAll(0, expressions.parseExpressions());
        }
        String name = switch (side) {
            case "leading" -> "ltrim";
            case "trailing" -> "rtrim";
            default -> "btrim";
        };
        return FunctionCall.of(name, List.copyOf(arguments), position);
    }

    private WindowSpecification parseOver() {
        int position = tokens.getPosition();
        return tokens.isAt("(")
                ? parseWindowSpecification()
                : new WindowSpecification(tokens.parseIdentifier(), true, List.of(), List.of(), null, position);
    }

    WindowSpecification parseWindowSpecification() {
        int position = tokens.getPosition();
        tokens.expect("(");
        String baseName = tokens.peek().isIdentifier() && !tokens.isAtAny("partition", "rows", "range", "groups")
                ? tokens.parseIdentifier()
                : null;
        List<SqlExpression> partitionBy = tokens.accept("partition", "by") ? expressions.parseExpressions() : List.of();
        List<SortItem> orderBy = expressions.parseOptionalOrderBy();
        Frame frame = tokens.isAt(")") ? null : parseFrame();
        tokens.expect(")");
        return new WindowSpecification(baseName, false, partitionBy, orderBy, frame, position);
    }

    private Frame parseFrame() {
        Mode mode = Mode.valueOf(Ascii.toUpperCase(tokens.expectAny("rows", "range", "groups")));
        boolean hasEnd = tokens.accept("between");
        int position = tokens.getPosition();
        Bound start = parseBound();
        Bound end = new Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            String message = "frame cannot start at %s and end at %s".formatted(start.kind(), end.kind());
            throw SqlText.createError(SqlState.WINDOWING_ERROR, message.replace('_', ' '), position);
        }
        return new Frame(mode, start, end, parseExclusion());
    }

    private Bound parseBound() {
        if (tokens.accept("current", "row")) {
            return new Bound(BoundKind.CURRENT_ROW, null);
        }
        SqlExpression offset = tokens.accept("unbounded") ? null : expressions.parseExpression();
        if (tokens.expectAny("preceding", "following").equals("preceding")) {
            return new Bound(offset == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, offset);
        }
        return new Bound(offset == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, offset);
    }

    private Exclusion parseExclusion() {
        if (!tokens.accept("exclude") || tokens.accept("no", "others")) {
            return Exclusion.NO_OTHERS;
        }
        if (tokens.accept("current", "row")) {
            return Exclusion.CURRENT_ROW;
        }
        return tokens.expectAny("group", "ties").equals("group") ? Exclusion.GROUP : Exclusion.TIES;
    }
}
