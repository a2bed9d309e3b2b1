package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes text columns that have a few long values, and are otherwise NULL or empty. */
class SparseTextTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_WORKER_JAVA_OPTIONS",
                        "-Xms64m -Xmx768m",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx512m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=2",
                "--worker-memory=512MB");
        cluster.executeSql("""
                CREATE TABLE invoices AS SELECT i AS id,
                  CASE WHEN i % 20011 = 0 THEN repeat(md5(i::text), 4096) END AS note,
                  CASE WHEN i % 20011 = 0 THEN repeat(md5(i::text), 4096) ELSE '' END AS remark
                FROM generate_series(1, 200000) i DISTRIBUTED BY (id)""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, note FROM invoices",
                "SELECT id, remark FROM invoices",
                "SELECT id, note FROM invoices ORDER BY id % 1000, id",
                "SELECT a.id, b.note FROM invoices a LEFT JOIN invoices b ON b.id = a.id AND b.note IS NOT NULL"
            })
    void readsAllRows(String sql) throws SQLException {
        List<String> rows = cluster.queryRows(sql);

        assertThat(rows).hasSize(200_000);
        assertThat(rows.stream().filter(row -> row.length() > 128 << 10).count())
                .isEqualTo(9);
    }

    @Test
    void insertsNullsBeforeDictionaryOverflow() throws SQLException {
        cluster.executeSql("CREATE TABLE vendors (id int, note text) DISTRIBUTED REPLICATED");
        insertNotes("vendors", 1, 100_100);

        assertThat(countNotes("vendors")).containsExactly("100100|101|101");
    }

    @Test
    void compactsNullsBeforeDictionaryOverflow() throws SQLException {
        cluster.executeSql("CREATE TABLE customers (id int, note text) DISTRIBUTED REPLICATED");
        insertNotes("customers", 1, 100_000);
        insertNotes("customers", 100_001, 100_100);
        cluster.executeSql("DELETE FROM customers WHERE id = 5", "VACUUM customers");

        assertThat(countNotes("customers")).containsExactly("100099|101|101");
    }

    private static void insertNotes(String table, int firstId, int lastId) throws SQLException {
        cluster.executeSql("""
                INSERT INTO %s SELECT i, CASE WHEN i = 1 OR i > 100000 THEN repeat(md5(i::text), 1000) END
                FROM generate_series(%s, %s) i""".formatted(table, firstId, lastId));
    }

    private static List<String> countNotes(String table) throws SQLException {
        return cluster.queryRows(
                "SELECT count(*), count(note), count(*) FILTER (WHERE note = repeat(md5(id::text), 1000)) FROM "
                        + table);
    }
}
