package gangway.sql.syntax;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.SqlState;
import gangway.sql.syntax.Query.CommonTable;
import gangway.sql.syntax.QueryBody.Select;
import gangway.sql.syntax.QueryBody.SelectItem;
import gangway.sql.syntax.QueryBody.SetOperation;
import gangway.sql.syntax.QueryBody.SetOperator;
import gangway.sql.syntax.QueryBody.ValuesList;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.LiteralKind;
import gangway.sql.syntax.SqlExpression.Star;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses queries. */
final class QueryParser {
    private static final Set<String> FIRST_KEYWORDS = Set.of("select", "with", "table");
    private static final Set<String> TOKENS_AFTER_QUERY_OPERAND =
            Set.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for");

    private final TokenCursor tokens;
    private final ExpressionParser expressions;
    private final FromParser fromItems;
    private boolean isAtFirstSelect;
    private @Nullable IntoClause intoClause;

    /** {@code INTO [TEMPORARY] name}, from the token {@code first} to the token {@code last}. */
    record IntoClause(ObjectName name, boolean isTemporary, Token first, Token last) {}

    QueryParser(TokenCursor tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens, this);
        this.fromItems = new FromParser(tokens, this, expressions);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    /** Returns whether the next parenthesis encloses a query, as opposed to an expression or join that starts with one. */
    boolean isAtSubquery() {
        int distance = 0;
        for (; tokens.peek(distance).matches("("); distance++) {
            if (distance > 0
                    && !TOKENS_AFTER_QUERY_OPERAND.contains(
                            tokens.peekAfterParentheses(distance).getSyntax())) {
                return false;
            }
        }
        Token first = tokens.peek(distance);
        return distance > 0
                && (FIRST_KEYWORDS.contains(first.getSyntax())
                        || (first.matches("values") && tokens.peek(distance + 1).matches("(")));
    }

    Query parseSubquery() {
        return tokens.parseParenthesized(this::parseQuery);
    }

    Query parseQuery() {
        return tokens.parseNested(() -> parseQueryAfter(parseOptionalWith()));
    }

    /** Parses the rest of a query that is a whole statement, and so may have an {@code INTO} clause. */
    Query parseStatementAfter(List<CommonTable> commonTables) {
        isAtFirstSelect = tokens.isAt("select");
        return parseQueryAfter(commonTables);
    }

    @Nullable
    IntoClause getIntoClause() {
        return intoClause;
    }

    List<CommonTable> parseOptionalWith() {
        if (!tokens.accept("with")) {
            return List.of();
        }
        boolean isRecursive = tokens.accept("recursive");
        return tokens.parseList(() -> {
            int position = tokens.getPosition();
            String name = tokens.parseIdentifier();
            List<String> columnNames = tokens.parseOptionalColumnNames();
            tokens.expect("as");
            if (!tokens.accept("materialized")) {
                tokens.accept("not", "materialized");
            }
            if (Set.of("insert", "update", "delete").contains(tokens.peek(1).getSyntax())) {
                throw tokens.createUnsupported("a data-modifying statement in WITH");
            }
            Query query = parseSubquery();
            tokens.rejectFeature("search");
            tokens.rejectFeature("cycle");
            return new CommonTable(name, columnNames, query, isRecursive, position);
        });
    }

    /** Parses the rest of a query whose {@code WITH} clause has been consumed. */
    Query parseQueryAfter(List<CommonTable> commonTables) {
        QueryBody body = parseUnion();
        List<SortItem> orderBy = expressions.parseOptionalOrderBy();
        SqlExpression offset = parseOptionalOffset();
        SqlExpression limit = null;
        boolean hasTies = false;
        int position = tokens.getPosition();
        if (tokens.accept("limit")) {
            limit = tokens.accept("all") ? null : expressions.parseExpression();
        } else if (tokens.accept("fetch")) {
            tokens.expectAny("first", "next");
            limit = tokens.isAtAny("row", "rows")
                    ? new Literal(LiteralKind.NUMBER, "1", position)
                    : expressions.parseOperand();
            tokens.expectAny("row", "rows");
            hasTies = tokens.accept("with", "ties");
            if (!hasTies) {
                tokens.expect("only");
            }
        }
        if (offset == null) {
            offset = parseOptionalOffset();
        }
        if (!tokens.accept("for", "read", "only") && tokens.isAt("for")) {
            throw tokens.createUnsupported("row locking with FOR UPDATE or FOR SHARE");
        }
        // As in PostgreSQL, clauses after a parenthesized query attach to that query.
        if (body instanceof Query inner
                && inner.commonTables().isEmpty()
                && inner.limit() == null
                && inner.offset() == null) {
            body = inner.body();
            orderBy = orderBy.isEmpty() ? inner.orderBy() : orderBy;
        }
        if (hasTies && orderBy.isEmpty()) {
            throw SqlText.createError(
                    SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause", position);
        }
        return new Query(commonTables, body, orderBy, offset, limit, hasTies);
    }

    /** Parses {@code keyword item, ...} if the keyword is next. */
    List<FromItem> parseOptionalFromList(String keyword) {
        return tokens.accept(keyword) ? fromItems.parseFromList() : List.of();
    }

    private @Nullable SqlExpression parseOptionalOffset() {
        SqlExpression offset = expressions.parseOptionalClause("offset");
        if (offset != null) {
            tokens.acceptAny("row", "rows");
        }
        return offset;
    }

    private QueryBody parseUnion() {
        QueryBody left = parseIntersection();
        while (tokens.isAtAny("union", "except")) {
            SetOperator operator = tokens.next().matches("union") ? SetOperator.UNION : SetOperator.EXCEPT;
            boolean isAll = parseSetQuantifier();
            List<QueryBody> inputs = new ArrayList<>(List.of(left, parseIntersection()));
            while (operator == SetOperator.UNION
                    && tokens.isAt("union")
                    && tokens.peek(1).matches("all") == isAll) {
                tokens.next();
                parseSetQuantifier();
                inputs.add(parseIntersection());
            }
            left = new SetOperation(operator, isAll, List.copyOf(inputs));
            tokens.addTreeLevel();
        }
        return left;
    }

    private QueryBody parseIntersection() {
        QueryBody left = parseSetOperand();
        while (tokens.accept("intersect")) {
            left = new SetOperation(SetOperator.INTERSECT, parseSetQuantifier(), List.of(left, parseSetOperand()));
            tokens.addTreeLevel();
        }
        return left;
    }

    private boolean parseSetQuantifier() {
        return !tokens.accept("distinct") && tokens.accept("all");
    }

    private QueryBody parseSetOperand() {
        if (tokens.isAt("(")) {
            return parseSubquery();
        }
        if (tokens.accept("values")) {
            return new ValuesList(tokens.parseList(() -> tokens.parseParenthesized(expressions::parseExpressions)));
        }
        if (tokens.accept("table")) {
            List<SelectItem> items =
                    List.of(new SelectItem(new Star(List.of(), tokens.getPosition()), null, tokens.getPosition()));
            List<FromItem> from = List.of(new FromItem.TableReference(
                    tokens.parseQualifiedName(), null, FromParser.parseOptionalVersion(tokens, getExpressionParser())));
            return new Select(false, List.of(), items, from, null, List.of(), false, null, Map.of(), null);
        }
        return tokens.parseNested(this::parseSelect);
    }

    private Select parseSelect() {
        tokens.expect("select");
        boolean acceptsInto = isAtFirstSelect;
        isAtFirstSelect = false;
        List<SqlExpression> distinctOn =
                tokens.accept("distinct", "on") ? tokens.parseParenthesized(expressions::parseExpressions) : List.of();
        boolean isDistinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        boolean hasItems = isDistinct || !(tokens.isAtAny("from", "where", ")") || tokens.isAtStatementEnd());
        GroupByParser groupByParser = new GroupByParser(tokens, expressions);
        List<SelectItem> items = hasItems ? tokens.parseList(this::parseSelectItem) : List.of();
        if (acceptsInto && tokens.isAt("into")) {
            intoClause = parseInto();
        }
        List<FromItem> from = parseOptionalFromList("from");
        SqlExpression where = expressions.parseOptionalClause("where");
        List<GroupingElement> groupBy = List.of();
        boolean isGroupByDistinct = false;
        if (tokens.accept("group")) {
            tokens.expect("by");
            isGroupByDistinct = !tokens.accept("all") && tokens.accept("distinct");
            groupBy = tokens.parseList(groupByParser::parseGroupingElement);
        }
        SqlExpression having = expressions.parseOptionalClause("having");
        // Other systems differ in whether QUALIFY precedes or follows WINDOW.
        SqlExpression qualify = expressions.parseOptionalClause("qualify");
        Map<String, WindowSpecification> windows = parseOptionalWindows();
        return new Select(
                isDistinct,
                distinctOn,
                items,
                from,
                where,
                groupBy,
                isGroupByDistinct,
                having,
                windows,
                qualify == null ? expressions.parseOptionalClause("qualify") : qualify);
    }

    private IntoClause parseInto() {
        Token first = tokens.next();
        tokens.acceptAny("global", "local", "unlogged");
        boolean isTemporary = (tokens.peek(1).isIdentifier() || tokens.peek(1).matches("table"))
                && tokens.acceptAny("temporary", "temp");
        tokens.accept("table");
        return new IntoClause(tokens.parseQualifiedName(), isTemporary, first, tokens.peek(-1));
    }

    SelectItem parseSelectItem() {
        if (tokens.isAt("*")) {
            int position = tokens.next().position();
            return new SelectItem(new Star(List.of(), position), null, position);
        }
        SqlExpression expression = expressions.parseExpression();
        boolean hasAlias = tokens.accept("as")
                || (tokens.peek().isLabel()
                        && !tokens.isAtDistribution()
                        && Keywords.isAllowedAsBareLabel(tokens.peek().getSyntax()));
        String alias = hasAlias ? tokens.parseLabel() : null;
        return new SelectItem(expression, alias, tokens.peek(-1).position());
    }

    private Map<String, WindowSpecification> parseOptionalWindows() {
        if (!tokens.accept("window")) {
            return Map.of();
        }
        Map<String, WindowSpecification> windows = new LinkedHashMap<>();
        do {
            String name = tokens.parseIdentifier();
            tokens.expect("as");
            WindowSpecification window = new CallParser(tokens, expressions).parseWindowSpecification();
            if (windows.put(name, window) != null) {
                throw SqlText.createError(
                        SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined", window.position());
            }
        } while (tokens.accept(","));
        return ImmutableMap.copyOf(windows);
    }
}
