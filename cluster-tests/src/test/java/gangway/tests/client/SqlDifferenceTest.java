package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.sql.SQLException;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Comparisons with PostgreSQL's behavior that a {@code .slt} file cannot express. */
class SqlDifferenceTest extends ClientTestBase {
    @BeforeEach
    void createTables() throws SQLException {
        client.execute(
                "DROP TABLE IF EXISTS orders, lines CASCADE",
                "CREATE TABLE orders AS SELECT i AS id, false AS is_checked FROM generate_series(1, 2) i",
                "CREATE TABLE lines AS SELECT i AS id, 2 - i AS quantity FROM generate_series(1, 3) i");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT *, row_to_json(orders)::text AS whole FROM orders",
                "SELECT o.*, row_to_json(o)::text AS whole FROM orders o",
                "SELECT public.orders.*, orders::text AS whole FROM orders",
                "SELECT *, o::text AS whole FROM orders o FULL JOIN lines USING (id)",
                "SELECT * FROM orders o, LATERAL (SELECT o::text AS whole) s",
                "SELECT * FROM orders o, LATERAL (TABLE lines) s (line_id) WHERE NOT o IS NOT NULL"
            })
    void shownViewDefinitionGainsNoAddedColumn(String query) throws SQLException {
        client.execute("CREATE VIEW listing AS " + query, "ALTER TABLE orders ADD note text");

        String definition = client.queryRows("SELECT rtrim(pg_get_viewdef('listing'::regclass), ';')")
                .getFirst();

        client.assertRows(
                "SELECT * FROM (%s) shown ORDER BY 1, 3".formatted(definition),
                client.queryRows("SELECT * FROM listing ORDER BY 1, 3").toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n.*, relname, relnatts", "*", "row_to_json(n)::text, n.tableoid AS class_id, relname"})
    void starOfAViewOmitsSystemColumns(String selectList) throws SQLException {
        String query =
                "SELECT %s FROM pg_namespace n, (SELECT relname, relnatts FROM pg_class) c WHERE nspname = 'public' AND relname = 'lines'"
                        .formatted(selectList);
        client.execute("DROP VIEW IF EXISTS described", "CREATE VIEW described AS " + query);
        String[] expectedRows = client.queryRows(query).toArray(String[]::new);

        client.assertRows("TABLE described", expectedRows);
        client.assertRows(
                client.queryRows("SELECT pg_get_viewdef('described'::regclass)").getFirst(), expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT row_to_json(n)::text FROM %s n",
                "SELECT n::text FROM %s n",
                "SELECT ROW(n.*)::text FROM %s n",
                "SELECT to_jsonb(n)::text FROM (SELECT 1) s LEFT JOIN %s n ON true"
            })
    void wholeRowOmitsSystemColumns(String template) throws SQLException {
        String query = template + " WHERE nspname = 'public'";

        client.assertRows(
                query.formatted("pg_namespace"),
                client.queryRows(query.formatted("(SELECT oid, nspname, nspowner, nspacl FROM pg_namespace)"))
                        .getFirst());
    }

    @Test
    void runsEachOfTwoEqualCallsOfSetConfig() throws SQLException {
        client.execute(
                "SELECT set_config('app.order', 'a', false), set_config('app.order', 'b', false), set_config('app.order', 'a', false)");

        client.assertRows("SHOW app.order", "a");
    }

    @Test
    void castToAQualifiedIntervalKeepsTheColumnName() throws SQLException {
        client.assertRows(
                "SELECT delay FROM (SELECT delay::interval(0) FROM (SELECT interval '1.4 s' AS delay) d) s",
                "00:00:01");
    }

    @Test
    void branchThatNoRowTakesDoesNotRunItsRecursion() {
        assertSucceeds("""
                SELECT CASE WHEN is_checked THEN (
                    WITH RECURSIVE r (n) AS (SELECT quantity FROM lines UNION SELECT 1 / n FROM r) SELECT max(n) FROM r) END
                FROM orders""");
    }

    @Test
    void recognizesAKeyWithANestedSubqueryUnderCase() {
        String key = "(SELECT max(quantity) + (SELECT count(*) + 1 FROM lines) FROM lines l WHERE l.id = o.id)";
        assertSucceeds("SELECT CASE WHEN grouping(%s) = 0 THEN 1 END FROM orders o GROUP BY %s".formatted(key, key));
    }

    @Test
    void subqueryDoesNotFilterRowsThatNoOuterRowMatches() {
        assertSucceeds(
                "SELECT (SELECT count(*) FROM lines l WHERE l.id <> o.id AND 10 / quantity > 1) FROM orders o WHERE id % 2 = 0");
    }

    @Test
    void conditionSkipsTheRowsThatExceptRemoves() {
        assertSucceeds("SELECT * FROM (SELECT quantity FROM lines EXCEPT SELECT 0) q WHERE 1 / quantity > 0");
    }

    @Test
    @ExpectedToFail(value = "KQ5: CASE does not guard a volatile shared item", withExceptions = AssertionError.class)
    void branchThatNoRowTakesDoesNotRunAVolatileSharedItem() {
        assertSucceeds("""
                WITH w AS (SELECT max(1 / quantity + random()) AS n FROM lines)
                SELECT CASE WHEN is_checked THEN (SELECT x.n + y.n FROM w x, w y) END FROM orders""");
    }

    @Test
    @ExpectedToFail(value = "GD3: each column of the assignment is a use", withExceptions = SQLException.class)
    void mergeClauseThatNoRowTakesDoesNotRunItsRowSubquery() throws SQLException {
        client.execute("""
                MERGE INTO orders o USING lines l ON l.id = o.id
                WHEN MATCHED AND l.quantity = 0 THEN DELETE
                WHEN MATCHED THEN UPDATE SET (id, is_checked) = (SELECT 10 / l.quantity, true FROM lines m WHERE m.id = l.id)""");

        client.assertRows("SELECT id FROM orders", "10");
    }

    @Test
    @ExpectedToFail(value = "The merged column is not derived from the keys", withExceptions = SQLException.class)
    void mergedColumnOfAFullJoinReadsTheGroupedColumns() throws SQLException {
        client.assertRows(
                "SELECT id FROM orders o FULL JOIN lines l USING (id) GROUP BY o.id, l.id ORDER BY 1", "1", "2", "3");
    }

    @Test
    @ExpectedToFail(value = "MU5: a primary key determines no other column", withExceptions = SQLException.class)
    void selectsOtherColumnsWithAGroupedPrimaryKey() throws SQLException {
        assertThatCode(() -> client.execute(
                        "CREATE TABLE carriers (id int PRIMARY KEY, name text)",
                        "INSERT INTO carriers VALUES (1, 'a')"))
                .doesNotThrowAnyException();

        client.assertRows("SELECT name, sum(quantity) FROM carriers c JOIN lines USING (id) GROUP BY c.id", "a|1");
    }

    @Test
    @ExpectedToFail(value = "Only a name can precede .*", withExceptions = SQLException.class)
    void starExpandsTheResultOfAFunction() throws SQLException {
        client.assertRows("SELECT key FROM (SELECT (json_each('{\"a\": 1}')).*) fields", "a");
    }

    @Test
    @ExpectedToFail(value = "KQ12: a computed outer key has no safe source", withExceptions = AssertionError.class)
    void subqueryDoesNotFilterRowsThatNoComputedKeyMatches() {
        assertSucceeds(
                "SELECT (SELECT count(*) FROM lines l WHERE l.id <> o.id + 1 AND 10 / quantity > 1) FROM orders o WHERE id = 1");
    }

    @Test
    @ExpectedToFail(
            value = "WQ3: a correlated EXCEPT with a join has no barrier",
            withExceptions = AssertionError.class)
    void conditionSkipsTheRowsThatACorrelatedExceptRemoves() {
        assertSucceeds("""
                SELECT * FROM orders o, LATERAL (
                    SELECT l.quantity FROM lines l JOIN lines m USING (id) WHERE l.id >= o.id EXCEPT SELECT 0) q
                WHERE 1 / quantity > 0""");
    }

    @Test
    void guardDoesNotFailAJoinCondition() {
        assertSucceeds("""
                SELECT CASE WHEN id > 1 THEN (
                    SELECT count(*) FROM lines JOIN (SELECT count(*) AS n FROM lines WHERE 6 / id > 1) c ON id > 3 / n) END
                FROM orders""");
    }

    @Test
    void acceptsExistsAndInAsPartsOfAFraction() throws SQLException {
        client.assertRows("""
                SELECT percentile_disc(EXISTS (TABLE lines)::int) WITHIN GROUP (ORDER BY n),
                    percentile_disc((2 IN (VALUES (1), (2)))::int * 0.5) WITHIN GROUP (ORDER BY n)
                FROM generate_series(1, 3) n""", "3|2");
    }

    @Test
    void refusesACorrelatedSubqueryAsAFraction() {
        String sql = "SELECT percentile_cont((SELECT max(id) / 10.0 FROM orders o WHERE o.id = l.id))"
                + " WITHIN GROUP (ORDER BY quantity) FROM lines l GROUP BY id";

        assertThat(client.startStatement(sql).join()).isEqualTo("0A000");
    }

    @Test
    void acceptsASubqueryAsAFraction() {
        assertSucceeds("SELECT percentile_cont((SELECT 0.5)) WITHIN GROUP (ORDER BY id) FROM lines");
    }

    @Test
    void refusesASubqueryAsAFrameOffset() {
        client.assertError("42P10", "SELECT sum(id) OVER (ORDER BY id ROWS id PRECEDING) FROM lines");
        client.assertError(
                "0A000", "SELECT sum(id) OVER (ORDER BY id ROWS (SELECT max(id) FROM orders) PRECEDING) FROM lines");
    }

    @Test
    void keepsAllDigitsInFillModeTemplates() throws SQLException {
        client.assertRows(
                "SELECT to_char(-1.5, 'FM990V99S'), to_number(' 1,234,567.89', 'FM9,999,999.90')", "150-|1234567.89");
        client.assertRows(
                "SELECT to_char(-1.5, 'FM99V00S'), to_char(-1.5, 'FM90.99S'), to_number('1,234.56', '9,999.99')",
                "150-|1.5-|1234.56");
    }

    @Test
    void regclassLiteralOfAViewIgnoresTheReadersSearchPath() throws SQLException {
        client.execute(
                "CREATE VIEW named AS SELECT 'lines'::regclass::text AS name, '0'::regclass::int AS zero",
                "CREATE SCHEMA other",
                "CREATE TABLE other.lines (id int)",
                "SET search_path = other");

        client.assertRows("TABLE public.named", "public.lines|0");
    }

    @Test
    void regclassLiteralFollowsARenameOfATableThatTheViewReads() throws SQLException {
        client.execute(
                "CREATE TABLE counted (id int)",
                "CREATE VIEW counts AS SELECT 'counted'::regclass::text, count(*) FROM counted",
                "ALTER TABLE counted RENAME TO \"Re\"\"named\"");

        client.assertRows("TABLE counts", "\"Re\"\"named\"|0");
    }

    @Test
    void regclassLiteralFollowsARenameOfAnyTable() throws SQLException {
        client.execute(
                "CREATE TABLE mentioned (id int)",
                "CREATE VIEW mention AS SELECT 'mentioned'::regclass::text",
                "ALTER TABLE mentioned RENAME TO moved");

        assertSucceeds("TABLE mention");
    }

    /** Like a view of an earlier release, one that is older than its tables has no dependencies for its literals. */
    @ParameterizedTest
    @ValueSource(strings = {"homonyms_table", "homonyms_schema"})
    void renameKeepsPlainRegclassLiteralsOfTheSameName(String prefix) throws SQLException {
        client.execute(
                "CREATE SCHEMA %s_a".formatted(prefix),
                "CREATE SCHEMA %s_b".formatted(prefix),
                "SET search_path = %1$s_a, %1$s_b".formatted(prefix),
                "CREATE TABLE %s_a.o (id int)".formatted(prefix),
                "CREATE VIEW names AS SELECT 'o'::regclass::text AS a, '%s_b.o'::regclass::text AS b".formatted(prefix),
                "CREATE TABLE %s_b.o (id int)".formatted(prefix),
                "RESET search_path");
        boolean renamesTable = prefix.endsWith("table");
        client.execute((renamesTable ? "ALTER TABLE %s_b.o RENAME TO p" : "ALTER SCHEMA %1$s_b RENAME TO %1$s_c")
                .formatted(prefix));

        client.assertRows(
                "TABLE %s_a.names".formatted(prefix),
                "%1$s_a.o|%1$s_%2$s".formatted(prefix, renamesTable ? "b.p" : "c.o"));
    }

    @Test
    void plainLiteralFollowsARenameBesideAReadTableOfTheSameName() throws SQLException {
        client.execute(
                "CREATE SCHEMA sized_a",
                "CREATE SCHEMA sized_b",
                "CREATE SCHEMA sized_c",
                "CREATE TABLE sized_c.o (id) AS VALUES (1), (2)",
                "SET search_path = sized_a",
                "CREATE VIEW sizes AS SELECT pg_relation_size('o') > 0, 'o'::regclass::text, count(*) FROM sized_c.o",
                "CREATE TABLE sized_a.o (id) AS VALUES (1)",
                "CREATE TABLE sized_b.o (id int)",
                "RESET search_path",
                "ALTER TABLE sized_a.o RENAME TO p");

        client.assertRows("TABLE sized_a.sizes", "t|sized_a.p|2");
    }

    @Test
    void renameOfALiteralsTableDoesNotRedirectATableReference() throws SQLException {
        renameTableThatHidesAReadTable("kept");

        client.assertRows("SELECT row_count FROM kept_a.sizes", "2");
    }

    @Test
    void plainLiteralFollowsARenameOfATableThatHidesAReadTable() throws SQLException {
        renameTableThatHidesAReadTable("hidden");

        client.assertRows("SELECT has_data FROM hidden_a.sizes", "t");
    }

    private void renameTableThatHidesAReadTable(String prefix) throws SQLException {
        client.execute(
                "CREATE SCHEMA %s_a".formatted(prefix),
                "CREATE SCHEMA %s_b".formatted(prefix),
                "CREATE TABLE %s_b.o (id) AS VALUES (1), (2)".formatted(prefix),
                "SET search_path = %1$s_a, %1$s_b".formatted(prefix),
                "CREATE VIEW sizes AS SELECT pg_relation_size('%s_a.o') > 0 AS has_data, count(*) AS row_count FROM o"
                        .formatted(prefix),
                "CREATE TABLE %s_a.o (id) AS VALUES (1)".formatted(prefix),
                "RESET search_path",
                "ALTER TABLE %s_a.o RENAME TO p".formatted(prefix));
    }

    @Test
    void dependencyDoesNotCaptureARegclassLiteralOfASystemTable() throws SQLException {
        client.execute(
                "CREATE SCHEMA shadow",
                "CREATE TABLE shadow.pg_class (id int)",
                "SET search_path = shadow",
                "CREATE VIEW names AS SELECT 'pg_class'::regclass::text AS a, 'shadow.pg_class'::regclass::text AS b",
                "RESET search_path");

        client.assertRows("TABLE shadow.names", "pg_class|shadow.pg_class");
        client.execute("ALTER TABLE shadow.pg_class RENAME TO moved");
        client.assertRows("TABLE shadow.names", "pg_class|shadow.moved");
    }

    @Test
    void renameDoesNotRedirectARegclassLiteralThatCannotBeBound() throws SQLException {
        renameTableWithTheNameOfItsView("redirected");

        client.assertRows("SELECT a FROM redirected_a.o", "redirected_a.o");
    }

    @Test
    void plainRegclassLiteralFollowsARenameBesideOneThatCannotBeBound() throws SQLException {
        renameTableWithTheNameOfItsView("followed");

        client.assertRows("SELECT b FROM followed_a.o", "followed_b.p");
    }

    /** The first literal names the view itself, so it gets no dependency. */
    private void renameTableWithTheNameOfItsView(String prefix) throws SQLException {
        client.execute(
                "CREATE SCHEMA %s_a".formatted(prefix),
                "CREATE SCHEMA %s_b".formatted(prefix),
                "SET search_path = %1$s_a, %1$s_b".formatted(prefix),
                "CREATE VIEW o AS SELECT ''::text AS a",
                "CREATE OR REPLACE VIEW o AS SELECT 'o'::regclass::text AS a, '%s_b.o'::regclass::text AS b"
                        .formatted(prefix),
                "CREATE TABLE %s_b.o (id int)".formatted(prefix),
                "RESET search_path",
                "ALTER TABLE %s_b.o RENAME TO p".formatted(prefix));
    }

    /** PostgreSQL refuses these, but a stored view may contain them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id <= 1 FROM orders GROUP BY NOT (id > 1)",
                "SELECT NOT (id > 1) FROM orders GROUP BY id <= 1",
                "SELECT CASE id WHEN 1 THEN true ELSE false END FROM orders GROUP BY id = 1",
                "SELECT (SELECT nullif(id, 1) IS NOT NULL) FROM orders GROUP BY nullif(id, 1)"
            })
    void acceptsAnotherSpellingOfAGroupKey(String query) throws SQLException {
        client.assertRows(query + " ORDER BY 1", "f", "t");
    }

    /** PostgreSQL refuses these, but 0.4.0 stored such views. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT grouping(NOT (id > 1)) = 1 FROM orders GROUP BY ROLLUP (id <= 1) ORDER BY 1",
                "SELECT DISTINCT id <= 1 FROM orders GROUP BY id ORDER BY NOT (id > 1)",
                "SELECT DISTINCT bool_or(id <= 1) FROM orders GROUP BY id ORDER BY bool_or(NOT (id > 1))",
                "SELECT DISTINCT ON (id <= 1) id < 2 FROM orders GROUP BY id ORDER BY NOT (id > 1)",
                "SELECT unnest(array_agg(DISTINCT id <= 1 ORDER BY NOT (id > 1))) FROM orders GROUP BY id IS NULL",
                """
                SELECT percentile_disc((NOT (id > 1))::int) WITHIN GROUP (ORDER BY id) > 1 FROM orders
                GROUP BY id <= 1 ORDER BY 1"""
            })
    void acceptsAnotherSpellingOfARequiredRepetition(String query) throws SQLException {
        client.assertRows(query, "f", "t");
    }

    @Test
    void refusesACastOfAVarcharThatIsGroupedOnlyAsText() {
        assertUngroupedBesideTextKey("v::varchar");
    }

    @Test
    void refusesACoalesceOfAVarcharThatIsGroupedOnlyAsText() {
        assertUngroupedBesideTextKey("coalesce(v, 'a'::text)");
    }

    @Test
    void refusesAVarcharThatIsGroupedOnlyAsText() {
        assertUngroupedBesideTextKey("v");
    }

    private void assertUngroupedBesideTextKey(String expression) {
        String sql =
                "SELECT %s FROM (SELECT id::varchar(10) AS v FROM orders) t GROUP BY v::text".formatted(expression);

        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> client.queryRows(sql))
                .extracting(SQLException::getSQLState)
                .isEqualTo("42803");
    }

    @Test
    void sortKeyWithAVolatileOperandOfInMatchesItsItem() throws SQLException {
        client.assertRows("""
                SELECT count(DISTINCT is_member) FROM (
                  SELECT random(1, 2) IN (SELECT id FROM orders WHERE id = 1) AS is_member FROM generate_series(1, 1000)
                  ORDER BY random(1, 2) IN (SELECT id FROM orders WHERE id = 1) LIMIT 100) q""", "1");
    }

    @Test
    void setReturningItemMayBeAPartOfAGroupKey() throws SQLException {
        client.assertRows(
                "SELECT generate_series(1, 2) FROM orders WHERE id = 1 GROUP BY id + generate_series(1, 2) ORDER BY 1",
                "1",
                "1",
                "2",
                "2");
    }

    @Test
    void expressionOverAVolatileWindowKeyReadsTheKey() throws SQLException {
        client.assertRows("""
                SELECT count(*) FROM (
                  SELECT random(1, 4) + 1 AS label, dense_rank() OVER (ORDER BY random(1, 4)) AS rank FROM generate_series(1, 1000)) q
                WHERE label = rank + 1""", "1000");
    }

    /** Where the manual states a rule because PostgreSQL's answer depends on its plan. */
    @ParameterizedTest
    @ValueSource(strings = {"random(1, 2)", "random(1, 2) + 0"})
    void sortKeyIsIndependentOfOtherItems(String item) throws SQLException {
        client.assertRows(
                "SELECT count(DISTINCT 2 * a + b) FROM (SELECT random(1, 2) a, %s b FROM generate_series(1, 1000) ORDER BY 1) q"
                        .formatted(item),
                "4");
    }

    @Test
    void correlatedCallRunsForEachOuterRowEvenIfTheirValuesAreEqual() throws SQLException {
        client.assertRows("""
                SELECT count(DISTINCT u) FROM (SELECT n % 2 AS g FROM generate_series(1, 1000) n) t,
                  LATERAL (SELECT t.g, gen_random_uuid() AS u) q""", "1000");
    }

    /** PostgreSQL's simplifier decides otherwise in each case. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    coalesce(2, id) + 1                                    | coalesce(2, id) | 2
                    id + 01                                                | id + 1          | 0
                    id + 1::bigint::int                                    | id + 1          | 0
                    nullif(EXISTS (SELECT FROM lines l WHERE l.id = o.id + 1), false) | o.id + 1 | 0""")
    void matchesTheKeysOfGroupingSetsWithoutSimplifyingThem(String item, String key, String expectedNullCount)
            throws SQLException {
        client.assertRows(
                "SELECT count(*) - count(v) FROM (SELECT %s AS v FROM orders o GROUP BY id, ROLLUP (%s)) q"
                        .formatted(item, key),
                expectedNullCount);
    }

    @Test
    void viewWithARefusedCallCanBeCreatedButNotRead() throws SQLException {
        client.execute("CREATE VIEW drawn AS SELECT (SELECT o.id + sum(random()) FROM lines) AS v FROM orders o");

        client.assertError("0A000", "TABLE drawn");
    }

    @Test
    void explainAcceptsAnalyseAsAnOption() throws SQLException {
        assertThat(client.queryRows("EXPLAIN (ANALYSE) TABLE orders").getLast()).contains("Execution Time");
    }

    @Test
    void matchesAnImplicitCastWithAGroupKey() {
        assertSucceeds("SELECT id + 0.5 FROM orders GROUP BY id::numeric");
    }

    @Test
    @ExpectedToFail(value = "EI2: a subquery in a large query loses its guards", withExceptions = SQLException.class)
    void branchThatNoRowTakesDoesNotFailInALargeQuery() throws SQLException {
        String outerQuery = String.join(
                " UNION ALL ",
                Collections.nCopies(
                        24,
                        "SELECT o.id, sum(quantity) / count(*) AS n FROM orders o JOIN lines l ON l.id = o.id GROUP BY 1"));
        String subquery = String.join(" UNION ALL ", Collections.nCopies(12, "SELECT id / quantity FROM lines"));

        client.assertRows(
                "SELECT count(CASE WHEN n < 0 THEN n IN (%s) END) FROM (%s) q".formatted(subquery, outerQuery), "0");
    }

    @Test
    void answersAChainOfItemsWithConditionalSubqueries() throws SQLException {
        client.execute(
                "CREATE TEMP TABLE a (id integer NOT NULL, k integer, n integer, x numeric(12, 2))",
                "CREATE TEMP TABLE e (LIKE a)",
                "INSERT INTO a VALUES (1, 1, 1, 10), (2, 1, 2, 20)");

        client.assertRows("""
                WITH c0 AS (SELECT id, k, n, x FROM a),
                c1 AS (SELECT p.id, p.k, p.n, coalesce(e.x, p.x) x FROM c0 p LEFT JOIN e
                  ON e.id = p.k AND CASE WHEN p.n > 1 THEN (SELECT max(id / n) FROM c0) END > e.n),
                c2 AS (SELECT min(id) id, k, count(*)::int n,
                  CASE WHEN count(*) > 1 THEN round(sum(x) / (SELECT sum(n) FROM c1), 2) ELSE 1 END x FROM c1 GROUP BY k),
                c3 AS (SELECT id, k, n, coalesce(x, (SELECT round(avg(x / n), 2) FROM c2)) x FROM c2)
                SELECT * FROM c3""", "1|1|2|10.00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT count(*) FROM orders WHERE %s        | id IN (SELECT 6 / id + %s FROM lines)                     | ' OR '
        SELECT count(coalesce(%s)) FROM orders o    | (SELECT max(id / o.id + %s) FROM lines WHERE id = o.id)   | ', '""")
    void answersManyConditionalSubqueriesThatDivide(String template, String operand, String separator)
            throws SQLException {
        client.assertRows(
                template.formatted(
                        IntStream.range(-2, 23).mapToObj(operand::formatted).collect(Collectors.joining(separator))),
                "2");
    }

    private void assertSucceeds(String sql) {
        assertThatCode(() -> client.queryRows(sql)).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "CD5: the filter evaluates a whole batch", withExceptions = SQLException.class)
    void conditionalExistsStopsAtItsFirstMatch() throws SQLException {
        client.execute("CREATE TEMP TABLE divisors AS SELECT 3 - i AS divisor FROM generate_series(1, 3) i");

        client.assertRows(
                "SELECT CASE WHEN i > 0 THEN EXISTS (SELECT FROM divisors WHERE 12 / divisor > 2) END FROM generate_series(1, 2) i",
                "t",
                "t");
    }
}
