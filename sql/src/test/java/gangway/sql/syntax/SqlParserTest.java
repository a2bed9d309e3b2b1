package gangway.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.SqlExpression.Disjunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SqlParserTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            a / b::float8 => a / (b::float8)
            'a' || x + 1 => 'a' || (x + 1)
            -2 ^ 2 ^ 3 => ((-2) ^ 2) ^ 3
            a<-1 => a < (-1)
            NOT a = b IS NULL OR c AND d => (NOT ((a = b) IS NULL)) OR (c AND d)
            x ISNULL => x IS NULL
            a BETWEEN 1 AND 2 AND b => (a BETWEEN 1 AND 2) AND b
            a NOT LIKE b || c => a !~~ (b || c)
            a * b OPERATOR(pg_catalog.*) c + d => (a * b) * (c + d)
            a + b AT TIME ZONE 'UTC' => a + timezone('UTC', b)
            double precision '1' => '1'::float8
            timestamp(6) with time zone 'x' => 'x'::timestamptz(6)
            trim(LEADING 'x' FROM a) => ltrim(a, 'x')
            ((SELECT 1) + 2) => (SELECT 1) + 2
            a IN (((SELECT 1)) UNION SELECT 2) => a = ANY ((SELECT 1) UNION SELECT 2)
            0x1F + 1_000 /* a /* nested */ comment */ => 31 + 1000
            $tag$it's$tag$ || E'\\x41\\u00e9\\101' => 'it''s' || 'AéA'
            "abc" != ABC => abc <> abc
            """)
    void parsesEquivalentExpressions(String text, String equivalentText) {
        assertThat(formatWithoutPositions(SqlParser.parseExpression(text)))
                .isEqualTo(formatWithoutPositions(SqlParser.parseExpression(equivalentText)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            COPY t FROM STDIN csv header DELIMITER AS ';' => COPY t FROM STDIN WITH (format csv, header, delimiter ';')
            SET TIME ZONE 'UTC' => SET timezone = 'UTC'
            SET ROLE NONE => RESET role
            END WORK => COMMIT
            DROP TABLE gangway.s.t RESTRICT => DROP TABLE s.t
            CREATE TABLE t (index FLOAT(53), c char) => CREATE TABLE t ("index" float8, c bpchar(1))
            TABLE t FETCH FIRST ROW ONLY => SELECT * FROM t LIMIT 1
            SELECT a value, b AS year FROM t => SELECT a AS "value", b "year" FROM t
            UPDATE t SET (a, b) = (1, 2) => UPDATE t SET a = 1, b = 2
            """)
    void parsesEquivalentStatements(String text, String equivalentText) {
        assertThat(formatWithoutPositions(SqlParser.parseStatement(text)))
                .isEqualTo(formatWithoutPositions(SqlParser.parseStatement(equivalentText)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELEC 1 | 42601 | 1 | syntax error at or near "SELEC"
            SELECT 1 + | 42601 | 11 | syntax error at end of input
            SELECT '🚚', 1 < 2 < 3 | 42601 | 19 | syntax error at or near "<"
            SELECT 'a | 42601 | 8 | unterminated quoted string at or near "'a"
            SELECT 12abc | 42601 | 8 | trailing junk after numeric literal at or near "12abc"
            SELECT $0 | 42P02 | 8 | there is no parameter $0
            CREATE TABLE t (a int UNIQUE DEFERRABLE) | 0A000 | 30 | DEFERRABLE is not supported
            """)
    void reportsErrorWithPosition(String sql, String sqlState, int position, String message) {
        SqlError error = catchThrowableOfType(SqlException.class, () -> SqlParser.parseStatement(sql))
                .getError();

        assertThat(error.state().getCode()).isEqualTo(sqlState);
        assertThat(error.position()).isEqualTo(position);
        assertThat(error.message()).isEqualTo(message);
    }

    @Test
    void keepsTextOfNestedQuery() {
        var statement = (SchemaStatement.CreateTableAs)
                SqlParser.parseStatement("CREATE TABLE c AS SELECT * FROM t DISTRIBUTED BY (a)");

        assertThat(statement.query().text()).isEqualTo("SELECT * FROM t");
        assertThat(statement.layout().distributionColumns()).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(", "NOT ", "1 + ", "CASE WHEN ", "ARRAY[", "1 EXCEPT SELECT "})
    void refusesDeepNesting(String prefix) {
        SqlException exception = catchThrowableOfType(
                SqlException.class, () -> SqlParser.parseStatement("SELECT " + prefix.repeat(100_000) + "1"));

        assertThat(exception.getState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }

    @Test
    void flattensLongDisjunction() {
        assertThat(((Disjunction) SqlParser.parseExpression("a = 1 OR ".repeat(9_999) + "b")).operands())
                .hasSize(10_000);
    }

    private static String formatWithoutPositions(Object tree) {
        return tree.toString().replaceAll("position=\\d+", "");
    }

    @Test
    void flattensLongUnion() {
        Query query = (Query) SqlParser.parseStatement("SELECT a FROM t UNION ALL ".repeat(999) + "SELECT 1");

        assertThat(((QueryBody.SetOperation) query.body()).inputs()).hasSize(1000);
    }
}
