package gangway.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view or default of an earlier release keeps its meaning, or gives 55000 if that release did not record the meaning. */
final class OldDefinitionTest implements RelationResolver {
    private static final List<ColumnDefinition> COLUMNS = List.of(
            new ColumnDefinition(0, "d", DataType.DATE, true),
            new ColumnDefinition(1, "at", DataType.TIMESTAMPTZ, true));

    private final Map<QualifiedName, Relation> relations = new HashMap<>();

    @Override
    public boolean hasSchema(String schema) {
        return true;
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        return relations.get(name);
    }

    @Override
    public List<ViewDefinition> listFunctions(QualifiedName name) {
        return relations.get(FunctionHeader.formatSignature(name, List.of())) instanceof ViewDefinition function
                ? List.of(function)
                : List.of();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT TIMESTAMPTZ '2024-02-01'",
                "SELECT at > 'now' FROM t",
                "SELECT d = $$Yesterday$$ FROM t",
                "SELECT d > '02/01/2024' FROM t",
                "SELECT d > '13/02/2024' FROM t",
                "SELECT 'now'::time",
                "SELECT at = ANY ('{2024-02-01}') FROM t",
                "SELECT 1 FROM t WHERE EXISTS (SELECT FROM t u WHERE u.at IN ('20240201', t.at))",
                "SELECT 1 FROM t JOIN t u ON u.at > 'Feb 1 2024'",
                "WITH c AS (SELECT 1 FROM t WHERE at > '2024-02-01') TABLE c",
                "SELECT least(now(), '2024-02-01') = least(now(), '2024-02-01 00:00:00-08')",
                "SELECT at, d FROM t UNION ALL SELECT '2024-02-01', '2024-02-01 00:00:00-08'",
                "SELECT (SELECT at > '2024-02-01 00:00:00+09') FROM t GROUP BY (SELECT at > '2024-02-01')",
                "SELECT (SELECT d > '2024-02-01') FROM t GROUP BY d, ROLLUP ((SELECT d > 'today'))",
                "SELECT generate_series('2024-02-01 00:00:00', d::timestamp, '1 day'::interval) FROM t"
                        + " GROUP BY d, generate_series('today', d::timestamp, '1 day'::interval)"
            })
    void refusesToReadAViewWithAnUnboundTimeLiteral(String sql) {
        addTable("a.t", COLUMNS);
        ViewDefinition view = addView("a.v", sql, "a", "a.t");
        addView("a.outer_view", "TABLE v", "a", "a.v");

        assertRefused("TABLE v", "view \"a.v\" without the value of its time literal");
        assertRefused("TABLE outer_view", "view \"a.v\" without the value of its time literal");
        assertThat(formatQuery(view)).contains(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT at > '2024-02-01 00:00:00+09' AND at < 'infinity' AND d > '2024-02-01' FROM t",
                "SELECT at > '2024-02-01 America/Lima' FROM t",
                "SELECT 'today' || '02/01/2024'",
                "SELECT 'now'::text::timestamptz > now() - '10 days'::interval",
                "SELECT (SELECT at > '2024-02-01 09:00:00+09') FROM t GROUP BY (SELECT at > '2024-02-01T00:00Z')"
            })
    void readsAViewWhoseLiteralsHaveFixedValues(String sql) {
        addTable("a.t", COLUMNS);
        addView("a.v", sql, "a", "a.t");

        assertThatCode(() -> analyzeSql("TABLE v")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT d NOT IN (SELECT d FROM t) FROM t GROUP BY d <> ALL (SELECT d FROM t)",
                "SELECT (WITH unused AS (SELECT t.at) SELECT 1) FROM t GROUP BY d"
            })
    void readsAViewWhoseGroupingPostgresRejects(String sql) {
        addTable("a.t", COLUMNS);
        addView("a.v", sql, "a", "a.t");

        assertThatCode(() -> analyzeSql("TABLE v")).doesNotThrowAnyException();
    }

    @Test
    void textOfARefusedViewFollowsARename() {
        addTable("a.renamed", COLUMNS);
        ViewDefinition view = addView("a.v", "SELECT at AS value FROM t WHERE at > 'now'", "a", "a.t")
                .applyRename(parseName("a.t"), parseName("a.renamed"));

        assertThat(formatQuery(view)).isEqualTo("SELECT at AS value FROM a.renamed WHERE at > 'now'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'now'", "'2024-02-01'", "greatest(now(), 'tomorrow')", "'02/01/2024'::date"})
    void refusesOnlyTheWritesThatUseAnUnboundDefault(String defaultSql) {
        addTable("a.t", List.of(COLUMNS.getFirst(), COLUMNS.getLast().withDefault(defaultSql)));

        for (String sql : List.of("INSERT INTO t (d) VALUES (NULL)", "UPDATE t SET at = DEFAULT")) {
            assertRefused(sql, "the default of column \"at\" without the value of its time literal");
        }
        assertThatCode(() -> analyzeSql("INSERT INTO t (at) VALUES ('now')")).doesNotThrowAnyException();
    }

    @Test
    void refusesAReturnBodyWithAnUnboundTimeLiteral() {
        addFunction("shift", "SELECT 1", FunctionHeader.Result.VALUE, DataType.INTEGER);
        addFunction(
                "unbound",
                "SELECT date '2020-01-01' + shift() < '01/02/2020'",
                FunctionHeader.Result.VALUE,
                DataType.BOOLEAN);
        addFunction("fixed", "SELECT now() > '2020-01-01 00:00Z'", FunctionHeader.Result.VALUE, DataType.BOOLEAN);
        addFunction("string_body", " SELECT now() > '2020-01-01' ", FunctionHeader.Result.VALUE, DataType.BOOLEAN);

        assertRefused("SELECT unbound()", "function a.unbound() without the value of its time literal");
        assertThatCode(() -> analyzeSql("SELECT fixed(), string_body()")).doesNotThrowAnyException();
    }

    @Test
    void refusesAFunctionWhoseTableHasOtherColumns() {
        addFunction("list_rows", "SELECT * FROM t", FunctionHeader.Result.TABLE, DataType.DATE, DataType.DATE);
        addTable(
                "a.t",
                List.of(
                        new ColumnDefinition(0, "c0", DataType.DATE, true),
                        new ColumnDefinition(1, "c1", DataType.DATE, true)));
        assertThatCode(() -> analyzeSql("SELECT * FROM list_rows()")).doesNotThrowAnyException();

        addTable(
                "a.t",
                List.of(
                        new ColumnDefinition(1, "c1", DataType.DATE, true),
                        new ColumnDefinition(2, "c2", DataType.DATE, true)));
        assertRefused("SELECT * FROM list_rows()", "no longer has the position or type");

        addTable(
                "a.t",
                List.of(
                        new ColumnDefinition(0, "c0", DataType.DATE, true),
                        new ColumnDefinition(2, "c1", DataType.TIMESTAMP, true)));
        assertRefused("SELECT * FROM list_rows()", "no longer has the position or type");
    }

    @Test
    void limitsTheStoredTextThatOneStatementExpands() {
        String literal = "'" + "a".repeat(1 << 20) + "'";
        addFunction(
                "get_length", "SELECT length(%s)".formatted(literal), FunctionHeader.Result.VALUE, DataType.INTEGER);
        addView("a.v", "SELECT " + literal, "a", "a.t");
        addTable("a.t", List.of(new ColumnDefinition(0, "note", DataType.TEXT, true).withDefault(literal)));

        assertThatCode(() -> analyzeSql("SELECT get_length() + get_length()")).doesNotThrowAnyException();
        for (String sql : List.of(
                "SELECT 1" + ", get_length()".repeat(100),
                "SELECT 1" + ", EXISTS (TABLE v)".repeat(100),
                "INSERT INTO t VALUES (DEFAULT)" + ", (DEFAULT)".repeat(100))) {
            assertThatThrownBy(() -> analyzeSql(sql)).hasMessageContaining("characters of stored SQL");
        }
    }

    /** Adds a function of cluster version 1 without parameters, whose path is {@code a} and whose columns are {@code c0} and so on. */
    private void addFunction(String name, String sql, FunctionHeader.Result result, DataType... types) {
        QualifiedName signature = new QualifiedName("a", name + "()");
        List<ColumnDefinition> columns = IntStream.range(0, types.length)
                .mapToObj(index -> new ColumnDefinition(index, "c" + index, types[index], true))
                .toList();
        relations.put(
                signature,
                new ViewDefinition(1000 + relations.size(), signature, columns, sql, List.of("a"), List.of())
                        .withFunction(new FunctionHeader(
                                List.of(), result, false, false, FunctionHeader.Volatility.VOLATILE, null)));
    }

    @Test
    void refusesADefaultWhoseRegclassLiteralHasNoSchema() {
        addTable("a.t", List.of(new ColumnDefinition(0, "id", DataType.BIGINT, true).withDefault("'t'::regclass")));

        assertRefused("INSERT INTO t DEFAULT VALUES", "without the schema of its regclass literal");
    }

    /** The tables {@code a.t}, {@code b.t} and {@code c.t} exist, and the reader's path is {@code a}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 't'::regclass::int                     | b    |     | b.t
            SELECT 't'::regclass::int                     | d    |     | d.t
            SELECT pg_relation_size('t')                  | d    |     | d.t
            SELECT 't'::regclass::int FROM t              | b c  | c.t | c.t
            SELECT 't'::regclass::int FROM b.t            | b c  | b.t | b.t
            SELECT 'c.t'::regclass::int                   | b c  |     | c.t
            SELECT 'pg_class'::regclass::int              | b c  |     | pg_catalog.pg_class
            SELECT 'pg_class'::regclass::int              | b pg_catalog | | pg_catalog.pg_class
            """)
    void qualifiesARegclassLiteralWhoseSchemaIsCertain(
            String sql, String path, @Nullable String dependency, String expectedName) {
        List.of("a.t", "b.t", "c.t", "pg_catalog.pg_class").forEach(name -> addTable(name, COLUMNS));
        addView("a.v", sql, path, dependency);

        List<Object> constants = new ArrayList<>();
        QueryNodes.listNodes(analyzeSql("TABLE v").tree()).stream()
                .flatMap(node -> QueryNodes.getExpressions(node).stream())
                .forEach(expression -> Expressions.visitNodes(expression, node -> {
                    if (node instanceof Expression.Constant(String text, DataType _)) {
                        constants.add(text.replace("\"", ""));
                    }
                }));
        assertThat(constants).containsExactly(expectedName);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 't'::regclass::int                       |
            SELECT pg_total_relation_size('t')              |
            SELECT 'renamed'::regclass::int                 |
            SELECT 't'::regclass::int FROM c.t              | c.t
            SELECT 't'::regclass = 'C."t"'::regclass        | c.t
            """)
    void refusesARegclassLiteralThatMayNameSeveralSchemas(String sql, @Nullable String dependency) {
        List.of("b.t", "c.t").forEach(name -> addTable(name, COLUMNS));
        ViewDefinition view = addView("a.v", sql, "b c", dependency);

        assertRefused("TABLE v", "without the schema of its regclass literal");
        // 0.5.0 added such a dependency at a rename, even if the table had captured the literal.
        relations.put(view.name(), view.addWeakDependency(parseName("b.t")));
        assertRefused("TABLE v", "without the schema of its regclass literal");
        assertThat(formatQuery(view)).containsPattern("'(t|renamed)'");
    }

    private void assertRefused(String sql, String expectedMessage) {
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> analyzeSql(sql))
                .withMessageContaining(expectedMessage)
                .extracting(SqlException::getState)
                .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }

    private String formatQuery(ViewDefinition view) {
        return StoredTexts.formatCurrentQuery(view, relations::get, name -> name, _ -> true);
    }

    private AnalyzedStatement analyzeSql(String sql) {
        return Analyzer.analyzeStatement(SqlParser.parseStatement(sql), null, List.of(), this, List.of("a"));
    }

    private void addTable(String name, List<ColumnDefinition> columns) {
        relations.put(
                parseName(name),
                new TableDefinition(relations.size(), parseName(name), columns, new Distribution.Replicated()));
    }

    private ViewDefinition addView(String name, String sql, String path, @Nullable String dependency) {
        List<QualifiedName> dependencies = dependency == null ? List.of() : List.of(parseName(dependency));
        ViewDefinition view = new ViewDefinition(
                relations.size(),
                parseName(name),
                List.of(new ColumnDefinition(0, "value", DataType.TEXT, true)),
                sql,
                Splitter.on(' ').splitToList(path),
                dependencies,
                dependencies,
                Collections.nCopies(dependencies.size(), ImmutableMap.of(0, "d", 1, "at")));
        relations.put(view.name(), view);
        return view;
    }

    private static QualifiedName parseName(String name) {
        List<String> parts = Splitter.on('.').splitToList(name);
        return new QualifiedName(parts.getFirst(), parts.getLast());
    }
}
