package gangway.sql.syntax;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.DataStatement.Assignment;
import gangway.sql.syntax.DataStatement.CopyFrom;
import gangway.sql.syntax.DataStatement.CopyTo;
import gangway.sql.syntax.DataStatement.Delete;
import gangway.sql.syntax.DataStatement.Insert;
import gangway.sql.syntax.DataStatement.Update;
import gangway.sql.syntax.FromItem.Alias;
import gangway.sql.syntax.FromItem.TableReference;
import gangway.sql.syntax.Query.CommonTable;
import gangway.sql.syntax.SqlExpression.RowValue;
import gangway.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses queries, {@code INSERT}, {@code UPDATE}, {@code DELETE}, {@code MERGE} and {@code COPY}. */
final class DataStatementParser {
    private final TokenCursor tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    DataStatementParser(TokenCursor tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = queries.getExpressionParser();
    }

    Statement parseQueryOrWrite() {
        List<CommonTable> commonTables = queries.parseOptionalWith();
        Statement statement;
        if (tokens.accept("insert")) {
            statement = parseInsert(commonTables);
        } else if (tokens.accept("update")) {
            statement = new Update(
                    commonTables,
                    parseTargetTable(),
                    parseSetClause(),
                    queries.parseOptionalFromList("from"),
                    expressions.parseOptionalClause("where"),
                    parseReturning());
        } else if (tokens.accept("delete")) {
            tokens.expect("from");
            statement = new Delete(
                    commonTables,
                    parseTargetTable(),
                    queries.parseOptionalFromList("using"),
                    expressions.parseOptionalClause("where"),
                    parseReturning());
        } else if (tokens.accept("merge", "into")) {
            statement = parseMerge(commonTables);
        } else {
            return queries.parseStatementAfter(commonTables);
        }

        return statement;
    }

    private Insert parseInsert(List<CommonTable> commonTables) {
        tokens.expect("into");
        ObjectName table = tokens.parseQualifiedName();
        Alias alias = tokens.accept("as") ? new Alias(tokens.parseIdentifier(), List.of()) : null;
        List<String> columnNames = queries.isAtSubquery() ? List.of() : tokens.parseOptionalColumnNames();
        DataStatement.Overriding overriding = DataStatement.Overriding.NONE;
        if (tokens.accept("overriding")) {
            overriding = tokens.expectAny("system", "user").equals("system")
                    ? DataStatement.Overriding.SYSTEM_VALUE
                    : DataStatement.Overriding.USER_VALUE;
            tokens.expect("value");
        }
        Query source = columnNames.isEmpty() && tokens.accept("default", "values") ? null : queries.parseQuery();
        return new Insert(
                commonTables, table, columnNames, source, alias, overriding, parseOnConflict(), parseReturning());
    }

    private DataStatement.@Nullable OnConflict parseOnConflict() {
        int position = tokens.getPosition();
        if (!tokens.accept("on", "conflict")) {
            return null;
        }
        String constraintName = tokens.accept("on", "constraint") ? tokens.parseIdentifier() : null;
        List<String> columnNames = constraintName == null ? tokens.parseOptionalColumnNames() : List.of();
        if (tokens.isAt("where")) {
            throw tokens.createUnsupported("ON CONFLICT for a partial index");
        }
        tokens.expect("do");
        if (tokens.expectAny("nothing", "update").equals("nothing")) {
            return new DataStatement.OnConflict(columnNames, constraintName, List.of(), null, position);
        }
        if (constraintName == null && columnNames.isEmpty()) {
            throw SqlText.createError(
                    SqlState.SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                    position);
        }
        return new DataStatement.OnConflict(
                columnNames, constraintName, parseSetClause(), expressions.parseOptionalClause("where"), position);
    }

    private List<QueryBody.SelectItem> parseReturning() {
        return tokens.accept("returning") ? tokens.parseList(queries::parseSelectItem) : List.of();
    }

    private DataStatement.Merge parseMerge(List<CommonTable> commonTables) {
        TableReference table = parseTargetTable();
        tokens.expect("using");
        FromItem source = new FromParser(tokens, queries, expressions).parseFromItem();
        tokens.expect("on");
        SqlExpression condition = expressions.parseExpression();
        List<MergeClause> clauses = new ArrayList<>();
        Set<MergeClause.MatchKind> exhaustedKinds = new HashSet<>();
        do {
            int position = tokens.getPosition();
            MergeClause clause = parseMergeClause();
            if (exhaustedKinds.contains(clause.matchKind())) {
                throw SqlText.createError(
                        SqlState.SYNTAX_ERROR,
                        "unreachable WHEN clause specified after unconditional WHEN clause",
                        position);
            }
            if (clause.condition() == null) {
                exhaustedKinds.add(clause.matchKind());
            }
            clauses.add(clause);
        } while (tokens.isAt("when"));
        return new DataStatement.Merge(commonTables, table, source, condition, List.copyOf(clauses), parseReturning());
    }

    private MergeClause parseMergeClause() {
        tokens.expect("when");
        MergeClause.MatchKind matchKind = MergeClause.MatchKind.MATCHED;
        if (tokens.accept("not", "matched", "by", "source")) {
            matchKind = MergeClause.MatchKind.NOT_MATCHED_BY_SOURCE;
        } else if (tokens.accept("not", "matched")) {
            tokens.accept("by", "target");
            matchKind = MergeClause.MatchKind.NOT_MATCHED_BY_TARGET;
        } else {
            tokens.expect("matched");
        }
        SqlExpression condition = expressions.parseOptionalClause("and");
        tokens.expect("then");
        return new MergeClause(matchKind, condition, parseMergeAction(matchKind));
    }

    private MergeClause.Action parseMergeAction(MergeClause.MatchKind matchKind) {
        if (tokens.accept("do", "nothing")) {
            return new MergeClause.NoAction();
        }
        if (matchKind != MergeClause.MatchKind.NOT_MATCHED_BY_TARGET) {
            return tokens.expectAny("update", "delete").equals("update")
                    ? new MergeClause.UpdateAction(parseSetClause())
                    : new MergeClause.DeleteAction();
        }
        tokens.expect("insert");
        if (tokens.accept("default", "values")) {
            return new MergeClause.InsertAction(List.of(), List.of());
        }
        List<String> columnNames = tokens.isAt("values") ? List.of() : tokens.parseColumnNames();
        tokens.expect("values");
        return new MergeClause.InsertAction(columnNames, tokens.parseParenthesized(expressions::parseExpressions));
    }

    private List<Assignment> parseSetClause() {
        tokens.expect("set");
        return ImmutableList.copyOf(Iterables.concat(tokens.parseList(this::parseAssignments)));
    }

    private TableReference parseTargetTable() {
        tokens.accept("only");
        ObjectName name = tokens.parseQualifiedName();
        boolean hasAlias = tokens.accept("as") || (tokens.peek().isIdentifier() && !tokens.isAt("set"));
        return new TableReference(name, hasAlias ? new Alias(tokens.parseIdentifier(), List.of()) : null);
    }

    /** Parses {@code a = x} or {@code (a, b) = (x, y)}. */
    private List<Assignment> parseAssignments() {
        int position = tokens.getPosition();
        boolean isRow = tokens.isAt("(");
        List<String> names = isRow ? tokens.parseColumnNames() : List.of(tokens.parseIdentifier());
        tokens.expect("=");
        SqlExpression value = expressions.parseExpression();
        if (!isRow || value instanceof SqlExpression.ScalarSubquery) {
            return List.of(new Assignment(names, value, position));
        }
        if (!(value instanceof RowValue row)) {
            throw SqlText.createUnsupported(
                    "a multiple-column assignment whose source is neither a row constructor nor a subquery",
                    value.position());
        }
        if (row.fields().size() != names.size()) {
            throw SqlText.createError(
                    SqlState.SYNTAX_ERROR, "number of columns does not match number of values", position);
        }
        return IntStream.range(0, names.size())
                .mapToObj(index ->
                        new Assignment(List.of(names.get(index)), row.fields().get(index), position))
                .toList();
    }

    Statement parseCopy() {
        tokens.expect("copy");
        if (tokens.isAt("(")) {
            NestedStatement query = tokens.parseParenthesized(() -> tokens.captureStatement(queries::parseQuery));
            tokens.expect("to");
            return parseCopyTarget(query);
        }
        ObjectName table = tokens.parseQualifiedName();
        List<String> columnNames = tokens.parseOptionalColumnNames();
        if (tokens.expectAny("from", "to").equals("from")) {
            return isAtObjectUrl()
                    ? new DataStatement.CopyFromObjects(table, columnNames, tokens.parseString(), parseCopyOptions())
                    : new CopyFrom(table, columnNames, parseStreamAndOptions("stdin"));
        }
        String text = "SELECT %s FROM %s"
                .formatted(
                        columnNames.isEmpty() ? "*" : joinIdentifiers(columnNames, ", "),
                        joinIdentifiers(table.parts(), "."));
        return parseCopyTarget(new NestedStatement(SqlParser.parseStatement(text), text, 0));
    }

    private Statement parseCopyTarget(NestedStatement query) {
        return isAtObjectUrl()
                ? new DataStatement.CopyToObjects(query, tokens.parseString(), parseCopyOptions())
                : new CopyTo(query, parseStreamAndOptions("stdout"));
    }

    private boolean isAtObjectUrl() {
        return tokens.peek().kind() == Kind.STRING && tokens.peek().value().startsWith("s3://");
    }

    private static String joinIdentifiers(List<String> names, String separator) {
        return names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(separator));
    }

    private List<Option> parseStreamAndOptions(String streamName) {
        if (tokens.peek().kind() == Kind.STRING || tokens.isAt("program")) {
            SqlError error = tokens.createUnsupported("COPY with a file or program on the server")
                    .getError();
            throw new SqlException(error.withHint("Use psql's \\copy, gangway load, or an s3:// URL in a location."));
        }
        tokens.expect(streamName);
        return parseCopyOptions();
    }

    private List<Option> parseCopyOptions() {
        tokens.accept("with");
        List<Option> options = new ArrayList<>(tokens.isAt("(") ? tokens.parseOptions() : List.of());
        while (!tokens.isAtStatementEnd()) {
            if (tokens.isAt("where")) {
                throw tokens.createUnsupported("COPY with WHERE");
            }
            options.add(parseUnparenthesizedOption());
        }
        return List.copyOf(options);
    }

    private Option parseUnparenthesizedOption() {
        int position = tokens.getPosition();
        if (tokens.isAtAny("csv", "binary")) {
            return new Option("format", List.of(tokens.next().value()), position);
        }
        if (tokens.isAtAny("header", "freeze")) {
            return new Option(tokens.next().value(), List.of(), position);
        }
        if (tokens.accept("force")) {
            String name = tokens.accept("not", "null") ? "not_null" : tokens.expectAny("quote", "null");
            return new Option(
                    "force_" + name,
                    tokens.accept("*") ? List.of("*") : tokens.parseList(tokens::parseIdentifier),
                    position);
        }
        String name = tokens.expectAny("delimiter", "null", "quote", "escape", "encoding");
        tokens.accept("as");
        return new Option(name, List.of(tokens.parseString()), position);
    }
}
