package gangway.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import gangway.sql.syntax.SchemaStatement.Alter;
import gangway.sql.syntax.SchemaStatement.Comment;
import gangway.sql.syntax.SchemaStatement.Constraint;
import gangway.sql.syntax.SchemaStatement.CreateIndex;
import gangway.sql.syntax.SchemaStatement.CreateSchema;
import gangway.sql.syntax.SchemaStatement.CreateTable;
import gangway.sql.syntax.SchemaStatement.CreateTableAs;
import gangway.sql.syntax.SchemaStatement.CreateView;
import gangway.sql.syntax.SchemaStatement.Drop;
import gangway.sql.syntax.SchemaStatement.Maintain;
import gangway.sql.syntax.SchemaStatement.ObjectKind;
import gangway.sql.syntax.SchemaStatement.TableLayout;
import gangway.sql.syntax.SchemaStatement.Truncate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements of {@link SchemaStatement}. */
final class SchemaStatementParser {
    private static final Map<String, String> CLAUSES_BY_OPTION = Map.of(
            "distribution", "DISTRIBUTED %s", "distributed_by", "DISTRIBUTED BY (%s)", "cluster_by", "CLUSTER BY (%s)");
    private static final Set<String> UNSUPPORTED_OBJECT_KEYWORDS = Set.of(
            "aggregate",
            "cast",
            "collation",
            "database",
            "default",
            "domain",
            "extension",
            "foreign",
            "operator",
            "policy",
            "procedure",
            "publication",
            "rule",
            "sequence",
            "server",
            "statistics",
            "subscription",
            "system",
            "tablespace",
            "trigger",
            "type");

    private final TokenCursor tokens;
    private final QueryParser queries;
    private final TableElementParser elements;
    private final FunctionStatementParser functions;

    SchemaStatementParser(TokenCursor tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.elements = new TableElementParser(tokens, queries.getExpressionParser());
        this.functions = new FunctionStatementParser(tokens, queries.getExpressionParser());
    }

    SchemaStatement parseStatement() {
        String verb = tokens.next().value();
        return switch (verb) {
            case "create" -> parseCreate();
            case "alter" -> tokens.accept("function") ? functions.parseAlter(elements) : parseAlter();
            case "drop" -> tokens.accept("function") ? functions.parseDrop(elements) : parseDrop();
            case "refresh" -> parseRefresh();
            case "truncate" -> parseTruncate();
            case "comment" -> parseComment();
            default -> parseMaintain(verb.equals("vacuum") ? "VACUUM" : "ANALYZE");
        };
    }

    private ObjectKind parseObjectKind(String command) {
        if (tokens.accept("materialized", "view")) {
            return ObjectKind.MATERIALIZED_VIEW;
        }
        if (UNSUPPORTED_OBJECT_KEYWORDS.contains(tokens.peek().getSyntax())) {
            throw tokens.createUnsupported(
                    command + " " + Ascii.toUpperCase(tokens.peek().value()));
        }
        return ObjectKind.valueOf(Ascii.toUpperCase(tokens.expectAny("table", "view", "schema", "index")));
    }

    private SchemaStatement parseCreate() {
        if (tokens.accept("unique", "index")) {
            return parseCreateIndex(true);
        }
        boolean orReplace = tokens.accept("or", "replace");
        if (tokens.accept("function")) {
            return functions.parseCreate(orReplace);
        }
        tokens.acceptAny("global", "local", "unlogged");
        boolean isTemporary = tokens.acceptAny("temporary", "temp");
        ObjectKind kind = parseObjectKind("CREATE");
        if (orReplace && kind != ObjectKind.VIEW) {
            throw tokens.createUnsupported("CREATE OR REPLACE " + kind);
        }
        if (isTemporary && kind != ObjectKind.TABLE && kind != ObjectKind.VIEW) {
            throw tokens.createUnsupported("CREATE TEMPORARY " + kind);
        }
        return switch (kind) {
            case TABLE -> parseCreateTable(isTemporary);
            case VIEW -> parseCreateView(isTemporary, orReplace);
            case MATERIALIZED_VIEW -> {
                boolean ifNotExists = tokens.accept("if", "not", "exists");
                yield new SchemaStatement.CreateMaterializedView(
                        parseCreateTableAs(tokens.parseQualifiedName(), false, ifNotExists));
            }
            case INDEX -> parseCreateIndex(false);
            case SCHEMA -> {
                boolean ifNotExists = tokens.accept("if", "not", "exists");
                yield new CreateSchema(
                        tokens.parseIdentifier(),
                        ifNotExists,
                        tokens.accept("authorization") ? tokens.parseIdentifier() : null);
            }
        };
    }

    private CreateView parseCreateView(boolean isTemporary, boolean orReplace) {
        ObjectName name = tokens.parseQualifiedName();
        List<String> columnNames = tokens.parseOptionalColumnNames();
        if (tokens.accept("with")) {
            for (Option option : tokens.parseOptions()) {
                // Every view is a security barrier, whatever the value.
                if (!option.name().equals("security_barrier")) {
                    throw SqlText.createUnsupported(
                            "the view option \"%s\"".formatted(option.name()), option.position());
                }
            }
        }
        return new CreateView(name, isTemporary, orReplace, columnNames, parseDefiningQuery());
    }

    private NestedStatement parseDefiningQuery() {
        tokens.expect("as");
        return tokens.captureStatement(queries::parseQuery);
    }

    private SchemaStatement parseCreateTable(boolean isTemporary) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        ObjectName name = tokens.parseQualifiedName();
        if (!tokens.isAt("(") || tokens.peek(2).matches(",") || tokens.peek(2).matches(")")) {
            return parseCreateTableAs(name, isTemporary, ifNotExists);
        }
        List<SchemaStatement.ColumnSource> columns = new ArrayList<>();
        List<Constraint> constraints = new ArrayList<>();
        tokens.expect("(");
        do {
            if (tokens.accept("like")) {
                columns.add(elements.parseLikeClause());
            } else if (elements.isAtConstraint()) {
                constraints.add(elements.parseTableConstraint());
            } else {
                columns.add(elements.parseColumn(constraints));
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        TableLayout layout = parseLayout();
        List<Option> otherOptions = new ArrayList<>();
        for (Option option : layout.options()) {
            if (option.name().equals("constraints")) {
                constraints.addAll(parseConstraintsOption(option));
            } else {
                otherOptions.add(option);
            }
        }
        return new CreateTable(
                name,
                isTemporary,
                ifNotExists,
                List.copyOf(columns),
                List.copyOf(constraints),
                new TableLayout(
                        List.copyOf(otherOptions),
                        layout.dropsOnCommit(),
                        layout.distributionColumns(),
                        layout.isReplicated(),
                        layout.clusterItems()));
    }

    /** pg_dump has no form for a key that is not enforced, so {@code pg_class.reloptions} has such keys in this option. */
    private static List<Constraint> parseConstraintsOption(Option option) {
        TokenCursor optionTokens = new TokenCursor(option.requireValue());
        TableElementParser parser = new SchemaStatementParser(optionTokens, new QueryParser(optionTokens)).elements;
        List<Constraint> constraints = optionTokens.parseList(parser::parseTableConstraint);
        if (optionTokens.peek().kind() != Token.Kind.END) {
            throw optionTokens.createSyntaxError();
        }
        return constraints;
    }

    private CreateTableAs parseCreateTableAs(ObjectName name, boolean isTemporary, boolean ifNotExists) {
        List<String> columnNames = tokens.parseOptionalColumnNames();
        TableLayout layout = parseLayout();
        NestedStatement query = parseDefiningQuery();
        boolean withData = parseWithData();
        return new CreateTableAs(
                name, isTemporary, ifNotExists, columnNames, parseRowPlacement(layout), query, withData);
    }

    private boolean parseWithData() {
        return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
    }

    private SchemaStatement parseRefresh() {
        tokens.expect("materialized", "view");
        tokens.accept("concurrently"); // No refresh blocks a reader.
        return new SchemaStatement.RefreshMaterializedView(tokens.parseQualifiedName(), parseWithData());
    }

    private TableLayout parseLayout() {
        tokens.rejectFeature("partition", "by");
        tokens.rejectFeature("inherits");
        List<Option> options = tokens.accept("with") ? tokens.parseOptions() : List.of();
        boolean dropsOnCommit =
                !tokens.accept("on", "commit", "preserve", "rows") && tokens.accept("on", "commit", "drop");
        tokens.rejectFeature("on", "commit", "delete", "rows");
        return parseRowPlacement(expandClauseOptions(options, dropsOnCommit));
    }

    /** Parses the options that stand for clauses. They appear in {@code pg_class.reloptions}, and so in pg_dump's output. */
    private static TableLayout expandClauseOptions(List<Option> options, boolean dropsOnCommit) {
        TableLayout layout = new TableLayout(
                options.stream()
                        .filter(option -> !CLAUSES_BY_OPTION.containsKey(option.name()))
                        .toList(),
                dropsOnCommit,
                List.of(),
                false,
                List.of());
        for (Option option : options) {
            String clause = CLAUSES_BY_OPTION.get(option.name());
            if (clause != null) {
                TokenCursor clauseTokens = new TokenCursor(clause.formatted(option.requireValue()));
                layout = new SchemaStatementParser(clauseTokens, new QueryParser(clauseTokens))
                        .parseRowPlacement(layout);
                if (clauseTokens.peek().kind() != Token.Kind.END) {
                    throw clauseTokens.createSyntaxError();
                }
            }
        }
        return layout;
    }

    /** Adds the optional {@code DISTRIBUTED} and {@code CLUSTER BY} clauses to {@code layout}. */
    private TableLayout parseRowPlacement(TableLayout layout) {
        String method = tokens.accept("distributed") ? tokens.expectAny("by", "replicated", "randomly") : "";
        return new TableLayout(
                layout.options(),
                layout.dropsOnCommit(),
                switch (method) {
                    case "by" -> tokens.parseColumnNames();
                    case "" -> layout.distributionColumns();
                    default -> List.of();
                },
                method.isEmpty() ? layout.isReplicated() : method.equals("replicated"),
                tokens.accept("cluster", "by") ? elements.parseClusterItems() : layout.clusterItems());
    }

    private CreateIndex parseCreateIndex(boolean isUnique) {
        tokens.accept("concurrently");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.isAt("on") ? null : tokens.parseIdentifier();
        tokens.expect("on");
        ObjectName table = tokens.parseQualifiedName();
        String method = tokens.accept("using") ? tokens.parseIdentifier() : "btree";
        List<String> columnNames = new ArrayList<>();
        List<SqlExpression> keys = tokens.parseParenthesizedList(this::parseIndexKey);
        for (SqlExpression key : keys) {
            if (key instanceof SqlExpression.ColumnName column) {
                columnNames.add(column.parts().getLast());
            } else if (isUnique) {
                throw SqlText.createUnsupported("a unique index on an expression", key.position());
            }
        }
        if (isUnique && !tokens.isAtStatementEnd()) {
            throw tokens.createUnsupported(
                    "a unique index with " + Ascii.toUpperCase(tokens.peek().value()));
        }
        boolean hasOnlyColumns = columnNames.size() == keys.size() && tokens.isAtStatementEnd();
        if (tokens.isAtAny("include", "with", "where")) {
            tokens.skipToStatementEnd(); // No index is built.
        }
        return new CreateIndex(name, isUnique, ifNotExists, table, List.copyOf(columnNames), method, hasOnlyColumns);
    }

    private SqlExpression parseIndexKey() {
        SqlExpression key = queries.getExpressionParser().parseExpression();
        while (tokens.peek().isLabel()) {
            tokens.next(); // The operator class and the sort order.
        }
        return key;
    }

    private Alter parseAlter() {
        ObjectKind kind = parseObjectKind("ALTER");
        boolean ifExists = tokens.accept("if", "exists");
        tokens.accept("only");
        ObjectName name = tokens.parseQualifiedName();
        return new Alter(
                kind,
                name,
                ifExists,
                ImmutableList.copyOf(Iterables.concat(tokens.parseList(elements::parseAlterActions))));
    }

    private Drop parseDrop() {
        ObjectKind kind = parseObjectKind("DROP");
        boolean ifExists = tokens.accept("if", "exists");
        List<ObjectName> names = tokens.parseList(tokens::parseQualifiedName);
        boolean isPurge = kind == ObjectKind.TABLE && tokens.accept("purge");
        boolean isCascade = elements.parseDropBehavior();
        return new Drop(
                kind, names, ifExists, isCascade, isPurge || (kind == ObjectKind.TABLE && tokens.accept("purge")));
    }

    private Truncate parseTruncate() {
        tokens.accept("table");
        tokens.accept("only");
        List<ObjectName> tables = tokens.parseList(tokens::parseQualifiedName);
        boolean restartsSequences = tokens.isAt("restart");
        if (tokens.acceptAny("restart", "continue")) {
            tokens.expect("identity");
        }
        elements.parseDropBehavior();
        return new Truncate(tables, restartsSequences);
    }

    private SchemaStatement parseComment() {
        tokens.expect("on");
        if (tokens.accept("function")) {
            return new SchemaStatement.CommentOnFunction(functions.parseName(), parseCommentText());
        }
        if (!tokens.accept("column")) {
            return new Comment(parseObjectKind("COMMENT ON"), tokens.parseQualifiedName(), null, parseCommentText());
        }
        int position = tokens.getPosition();
        List<String> tableParts = new ArrayList<>();
        do {
            tableParts.add(tokens.parseLabel());
            tokens.expect(".");
        } while (tokens.peek(1).matches("."));
        return new Comment(
                ObjectKind.TABLE,
                TokenCursor.createQualifiedName(tableParts, position),
                tokens.parseLabel(),
                parseCommentText());
    }

    private @Nullable String parseCommentText() {
        tokens.expect("is");
        return tokens.accept("null") ? null : tokens.parseString();
    }

    private Maintain parseMaintain(String commandTag) {
        Set<String> options = Sets.newHashSet(Ascii.toLowerCase(commandTag));
        if (tokens.isAt("(")) {
            tokens.parseOptions().stream()
                    .filter(option -> Collections.disjoint(option.values(), Set.of("false", "off", "0")))
                    .forEach(option -> options.add(option.name()));
        }
        Stream.of("full", "freeze", "verbose", "analyze", "analyse")
                .filter(tokens::accept)
                .map(TokenCursor::normalizeOptionName)
                .forEach(options::add);
        return new Maintain(
                commandTag,
                Set.copyOf(options),
                tokens.isAtStatementEnd()
                        ? List.of()
                        : tokens.parseList(() ->
                                new Maintain.Target(tokens.parseQualifiedName(), tokens.parseOptionalColumnNames())));
    }
}
