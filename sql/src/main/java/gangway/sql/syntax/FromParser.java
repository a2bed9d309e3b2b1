package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.sql.syntax.FromItem.Alias;
import gangway.sql.syntax.FromItem.AliasedJoin;
import gangway.sql.syntax.FromItem.DerivedTable;
import gangway.sql.syntax.FromItem.JoinKind;
import gangway.sql.syntax.FromItem.JoinedTable;
import gangway.sql.syntax.FromItem.TableFunction;
import gangway.sql.syntax.FromItem.TableReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the items of {@code FROM}. */
final class FromParser {
    private final TokenCursor tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;
    private final CallParser calls;

    FromParser(TokenCursor tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
        this.calls = new CallParser(tokens, expressions);
    }

    List<FromItem> parseFromList() {
        return tokens.parseList(() -> {
            tokens.addTreeLevel(); // Each item becomes a join.
            return parseFromItem();
        });
    }

    FromItem parseFromItem() {
        return tokens.parseNested(() -> {
            FromItem left = parsePrimary();
            while (tokens.isAtAny("cross", "natural", "join", "inner", "left", "right", "full")) {
                left = parseJoin(left);
                tokens.addTreeLevel();
            }
            return left;
        });
    }

    private FromItem parseJoin(FromItem left) {
        if (tokens.accept("cross", "join")) {
            return new JoinedTable(JoinKind.INNER, left, parsePrimary(), null, List.of(), false);
        }
        boolean isNatural = tokens.accept("natural");
        JoinKind kind = JoinKind.INNER;
        if (!tokens.accept("inner") && tokens.isAtAny("left", "right", "full")) {
            kind = JoinKind.valueOf(Ascii.toUpperCase(tokens.next().value()));
            tokens.accept("outer");
        }
        tokens.expect("join");
        if (isNatural) {
            return new JoinedTable(kind, left, parsePrimary(), null, List.of(), true);
        }
        // In "a JOIN b JOIN c ON x ON y" the right operand is a join itself.
        FromItem right = parseFromItem();
        if (tokens.accept("using")) {
            return new JoinedTable(kind, left, right, null, tokens.parseColumnNames(), false);
        }
        tokens.expect("on");
        return new JoinedTable(kind, left, right, expressions.parseExpression(), List.of(), false);
    }

    private FromItem parsePrimary() {
        boolean isLateral = tokens.accept("lateral");
        if (queries.isAtSubquery()) {
            return new DerivedTable(queries.parseSubquery(), isLateral, parseOptionalAlias());
        }
        tokens.rejectFeature("rows", "from");
        if (calls.isAtCall()) {
            return parseTableFunction();
        }
        if (isLateral) {
            throw tokens.createSyntaxError();
        }
        if (tokens.accept("(")) {
            FromItem join = parseFromItem();
            if (!(join instanceof JoinedTable)) {
                throw tokens.createSyntaxError();
            }
            tokens.expect(")");
            Alias alias = parseOptionalAlias();
            return alias == null ? join : new AliasedJoin(join, alias);
        }
        tokens.accept("only");
        ObjectName name = tokens.parseQualifiedName();
        FromItem.Version version = parseOptionalVersion(tokens, expressions);
        Alias tableAlias = parseOptionalAlias();
        TableReference table = new TableReference(
                name, tableAlias, version != null ? version : parseOptionalVersion(tokens, expressions));
        if (!tokens.accept("tablesample")) {
            return table;
        }
        tokens.expectAny("bernoulli", "system");
        SqlExpression percentage = tokens.parseParenthesized(expressions::parseExpression);
        tokens.rejectFeature("repeatable");
        return new FromItem.SampledTable(table, percentage);
    }

    static FromItem.@Nullable Version parseOptionalVersion(TokenCursor tokens, ExpressionParser expressions) {
        if (tokens.accept("for", "snapshot")) {
            return new FromItem.AsOfSnapshot(tokens.parseIdentifier());
        }
        if (!tokens.accept("for", "system_time")) {
            return null;
        }
        tokens.expect("as", "of");
        return new FromItem.AsOf(expressions.parseExpression());
    }

    private TableFunction parseTableFunction() {
        SqlExpression.FunctionCall call = calls.parseCall();
        boolean hasOrdinality = tokens.accept("with", "ordinality");
        int listDistance = tokens.isAt("as") ? 2 : 1;
        if (!tokens.peek(listDistance - 1).isIdentifier()
                || !tokens.peek(listDistance).matches("(")
                || !tokens.peek(listDistance + 2).isLabel()) {
            return new TableFunction(call, hasOrdinality, parseOptionalAlias(), List.of());
        }
        tokens.accept("as");
        List<TypeName> columnTypes = new ArrayList<>();
        Alias alias = new Alias(tokens.parseIdentifier(), tokens.parseParenthesizedList(() -> {
            String columnName = tokens.parseIdentifier();
            columnTypes.add(new TypeParser(tokens).parseType());
            return columnName;
        }));
        return new TableFunction(call, hasOrdinality, alias, List.copyOf(columnTypes));
    }

    private @Nullable Alias parseOptionalAlias() {
        return tokens.accept("as")
                        || (tokens.peek().isIdentifier() && !tokens.isAtDistribution() && !isAtQualifyClause())
                ? new Alias(tokens.parseIdentifier(), tokens.parseOptionalColumnNames())
                : null;
    }

    /** PostgreSQL does not reserve the word, so it is an alias unless an expression follows that could not follow an alias. */
    private boolean isAtQualifyClause() {
        if (!tokens.isAt("qualify")) {
            return false;
        }
        Token next = tokens.peek(1);
        if (next.matches("(")) {
            return !Set.of(",", ")").contains(tokens.peek(3).getSyntax());
        }
        return next.isIdentifier()
                ? !Set.of("by", "replicated", "randomly")
                                .contains(tokens.peek(2).getSyntax())
                        && !next.matches("qualify")
                : next.kind() == Token.Kind.NUMBER
                        || next.kind() == Token.Kind.STRING
                        || next.kind() == Token.Kind.PARAMETER
                        || Set.of("not", "case", "cast", "-").contains(next.getSyntax());
    }
}
