package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A long statement of literals skips the analyzer, and must have the outcome of a short one. */
class LiteralInsertTest extends ClientTestBase {
    private static final List<String> TYPES = List.of(
            "smallint",
            "bigint",
            "numeric",
            "numeric(6, 2)",
            "real",
            "float8",
            "boolean",
            "text",
            "varchar(4)",
            "char(3)",
            "date",
            "timestamp(0)",
            "timestamptz",
            "interval",
            "jsonb",
            "int[]");
    private static final List<String> LITERALS = List.of(
            "NULL",
            "TRUE",
            "DEFAULT",
            "007",
            "-32768",
            "- 0.0",
            "2.5",
            "1.005",
            "1e3",
            "0x1F",
            "1_0",
            "16777217",
            "9223372036854775808",
            "'t'",
            "' 12 '",
            "'ab   '",
            "'größe'",
            "E'a\\'b'",
            "'{1,2}'",
            "'2027-01-31 23:59:59.7+02'",
            "'2027-01-31'::date",
            "TIMESTAMP '2027-01-31 23:59:59.7'",
            "'1.005'::numeric",
            "'abc'::char",
            "1 + 1");

    @Test
    void convertsEachLiteralAsAShortStatementDoes() throws SQLException {
        for (String type : TYPES) {
            client.execute(
                    "BEGIN",
                    "CREATE TABLE target (id int, row_count int, value %s, note text DEFAULT 'omitted')"
                            .formatted(type));
            for (int id = 0; id < LITERALS.size(); id++) {
                assertThat(insertRows(id, 100))
                        .as("%s into %s", LITERALS.get(id), type)
                        .isEqualTo(insertRows(id, 1));
            }
            String sql =
                    "SELECT id, value, note, count(*) / row_count FROM target WHERE row_count = %s GROUP BY id, value, note, row_count ORDER BY id";
            assertThat(client.queryRows(sql.formatted(100)))
                    .as(type)
                    .isNotEmpty()
                    .isEqualTo(client.queryRows(sql.formatted(1)));
            client.execute("ROLLBACK");
        }
    }

    @Test
    void storesSeveralBatchesWithReorderedColumnsAndVolatileDefaults() throws SQLException {
        String rows = IntStream.rangeClosed(1, 5000)
                .mapToObj("('n%1$s', %1$s)"::formatted)
                .collect(Collectors.joining(","));
        client.execute(
                "CREATE TABLE items (id int, token float8 DEFAULT random(), name text)",
                "INSERT INTO items (name, id) VALUES " + rows);

        client.assertError("42601", "INSERT INTO items (name, id) VALUES " + rows + ", ('short')");
        client.assertRows("SELECT sum(id), count(DISTINCT token) FROM items WHERE name = 'n' || id", "12502500|5000");
    }

    /** Returns the SQLSTATE. The first row is valid for every type. */
    private String insertRows(int id, int rowCount) throws SQLException {
        String sql = "INSERT INTO target VALUES (0, 0, NULL)"
                + ", (%s, %s, %s)".formatted(id, rowCount, LITERALS.get(id)).repeat(rowCount);
        String state = client.startStatement("SAVEPOINT s; " + sql).join();
        client.execute(state.equals("00000") ? "RELEASE s" : "ROLLBACK TO s");
        return state;
    }
}
