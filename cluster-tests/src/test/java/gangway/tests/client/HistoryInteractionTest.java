package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** History beside {@code VACUUM}, request ids, stored results and concurrent statements. */
class HistoryInteractionTest extends ClientTestBase {
    @BeforeAll
    static void createCompactionTeam() throws Exception {
        cluster.executeSql("CREATE TEAM gangway_compaction");
    }

    @ParameterizedTest
    @CsvSource({
        "truncated, TRUNCATE truncated",
        "dropped, DROP TABLE dropped",
        "narrowed, ALTER TABLE narrowed DROP extra",
        "resharded, ALTER TABLE resharded SET (shards = 5)"
    })
    void vacuumErasesTheFilesThatAConcurrentStatementKeeps(String name, String sql) throws Exception {
        client.execute(
                "CREATE TABLE %1$s AS SELECT n AS id, '%1$s-value-' || n AS label, 0 AS extra FROM generate_series(77, 78) n"
                        .formatted(name));
        String value = name + "-value-77";
        TestCluster.waitUntilAsserted(() ->
                assertThat(TimeTravelTest.readWorkerFiles().contains(value)).isTrue());
        String time = TimeTravelTest.captureTime(client);
        client.execute("ALTER TEAM gangway_compaction PAUSE");
        client.execute("DELETE FROM %s WHERE id = 77".formatted(name));
        CompletableFuture<String> vacuum = otherClient.startStatement("VACUUM " + name);
        TestCluster.waitUntilAsserted(() -> client.assertError("72000", "SELECT 1 FROM %s %s".formatted(name, time)));

        client.execute(sql, "ALTER TEAM gangway_compaction RESUME");

        assertThat(vacuum.get()).isEqualTo("00000");
        TestCluster.waitUntilAsserted(() ->
                assertThat(TimeTravelTest.readWorkerFiles().contains(value)).isFalse());
    }

    @Test
    void restoresOnlyTheColumnsThatExistedAtThatTime() throws Exception {
        client.execute("CREATE TABLE berths AS SELECT 1 AS id", "ALTER TABLE berths ADD depth int DEFAULT 12");
        String time = TimeTravelTest.captureTime(client);
        client.execute("ALTER TABLE berths ADD later int DEFAULT 7", "ALTER TABLE berths DROP later, DROP depth");

        client.execute("RESTORE TABLE berths " + time);

        client.assertRows("TABLE berths", "1|12");
    }

    @Test
    void refusesToSetTheOptionsOfATableOfTheSelectedSnapshot() throws Exception {
        client.execute(
                "CREATE TABLE cranes (id int)", "CREATE SNAPSHOT quay FOR TABLE cranes", "SET gangway.snapshot = quay");

        client.assertError("25006", "ALTER TABLE cranes SET (shards = 5)");
        client.assertError("25006", "ALTER TABLE cranes SET (history_retention = '1 day')");
    }

    @Test
    void readsThePastOfAMaterializedViewThatNowHasNoData() throws Exception {
        client.execute(
                "CREATE MATERIALIZED VIEW tonnage AS SELECT 7 AS n",
                "CREATE VIEW tonnage_view AS TABLE tonnage",
                "CREATE FUNCTION count_tonnage() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tonnage'",
                "CREATE SNAPSHOT weighed FOR TABLE tonnage",
                "REFRESH MATERIALIZED VIEW tonnage WITH NO DATA");

        client.assertRows("SELECT n FROM tonnage FOR SNAPSHOT weighed", "7");
        client.assertRows("SELECT n FROM tonnage_view FOR SNAPSHOT weighed", "7");
        for (String presentRead : List.of(
                "(SELECT count(*) FROM tonnage)",
                "(SELECT count(*) FROM tonnage_view)",
                "count_tonnage()",
                "(WITH shared AS MATERIALIZED (TABLE tonnage) SELECT count(*) FROM shared a, shared b)",
                "(WITH RECURSIVE r AS (SELECT 1 AS k UNION SELECT n FROM r, tonnage) SELECT count(*) FROM r)")) {
            client.assertError("55000", "SELECT n, %s FROM tonnage FOR SNAPSHOT weighed".formatted(presentRead));
        }
    }

    @Test
    void refusesAPastReadOfAMaterializedViewThatHadNoData() throws Exception {
        client.execute(
                "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n WHERE false WITH NO DATA",
                "CREATE SNAPSHOT created FOR TABLE totals",
                "REFRESH MATERIALIZED VIEW totals",
                "CREATE SNAPSHOT refreshed FOR TABLE totals",
                "REFRESH MATERIALIZED VIEW totals WITH NO DATA");
        String emptiedTime = TimeTravelTest.captureTime(client);
        client.execute("REFRESH MATERIALIZED VIEW totals");

        client.assertError("55000", "SELECT * FROM totals FOR SNAPSHOT created");
        client.assertRows("SELECT count(*) FROM totals FOR SNAPSHOT refreshed", "0");
        client.assertError("55000", "SELECT * FROM totals " + emptiedTime);
        client.execute("DROP MATERIALIZED VIEW totals");
        client.assertError("55000", "SELECT * FROM totals FOR SNAPSHOT created");
    }

    @Test
    void refusesARequestIdWithAnotherSnapshot() throws Exception {
        client.execute(
                "CREATE TABLE balances AS SELECT 1 AS amount",
                "CREATE TABLE copies (amount int)",
                "CREATE SNAPSHOT november FOR TABLE balances",
                "UPDATE balances SET amount = 2",
                "CREATE SNAPSHOT december FOR TABLE balances");
        String body = "{\"sql\": \"TABLE balances\", \"request_id\": \"report\", \"snapshot\": \"%s\"}";
        String resultPath = submitQuery("admin", body.formatted("november"));

        assertThat(submitQuery("admin", body.formatted("november"))).isEqualTo(resultPath);
        assertThat(cluster.sendHttp(0, "admin", "POST", "/v1/queries", body.formatted("december"))
                        .statusCode())
                .isEqualTo(409);

        String copySql = "INSERT INTO copies TABLE balances";
        client.execute("SET gangway.snapshot = november", "SET gangway.request_id = 'copy'", copySql);
        otherClient.execute("SET gangway.snapshot = november", "SET gangway.request_id = 'copy'", copySql);
        otherClient.execute("SET gangway.snapshot = december", "SET gangway.request_id = 'copy'");
        otherClient.assertError("23505", copySql);
        client.assertRows("TABLE copies", "1");
    }

    @ParameterizedTest
    @CsvSource({"renamed, false", "replaced, true"})
    void checksAStoredResultOfAReplacedTableLikeItsRead(String name, boolean isDropped) throws Exception {
        String team = name + "_readers";
        String grantSql = "GRANT SELECT, HISTORY ON %s.model TO %s".formatted(name, team);
        client.execute(
                "CREATE TEAM " + team,
                "CREATE SCHEMA " + name,
                "GRANT USAGE ON SCHEMA %s TO %s".formatted(name, team),
                "CREATE TABLE %s.model AS SELECT 'old' AS label".formatted(name),
                grantSql,
                "CREATE SNAPSHOT %1$s FOR SCHEMA %1$s".formatted(name),
                "ALTER TABLE %s.model RENAME TO old_model".formatted(name),
                "CREATE TABLE %s.model AS SELECT 'new' AS label".formatted(name),
                grantSql);
        if (isDropped) {
            client.execute("DROP TABLE %s.old_model".formatted(name));
        }
        String resultPath =
                submitQuery(team, "{\"sql\": \"TABLE %1$s.model\", \"snapshot\": \"%1$s\"}".formatted(name));
        TestCluster.waitUntilAsserted(
                () -> assertThat(downloadResult(team, resultPath).body()).contains("[[\"old\"]]"));

        client.execute("REVOKE SELECT ON %s.%s FROM %s".formatted(name, isDropped ? "model" : "old_model", team));

        assertThat(downloadResult(team, resultPath).statusCode()).isEqualTo(403);
    }

    @Test
    void commitsOnlyOneOfTwoRestoresOfAnEmptyTable() throws Exception {
        client.execute("CREATE TABLE emptied AS SELECT 1 AS id");
        String sql = "RESTORE TABLE emptied " + TimeTravelTest.captureTime(client);
        client.execute("DELETE FROM emptied", "BEGIN", sql);

        otherClient.execute(sql);

        client.assertError("40001", "COMMIT");
        client.assertRows("TABLE emptied", "1");
    }

    @Test
    void keepsTheSnapshotsColumnsOfADroppedTableAfterItsRetentionPeriod() throws Exception {
        client.execute(
                "CREATE TABLE staff WITH (history_retention = '0') AS SELECT 1 AS id, 'hidden' AS secret",
                "CREATE SNAPSHOT with_secret FOR TABLE staff",
                "ALTER TABLE staff DROP secret",
                "ALTER TABLE staff RENAME id TO staff_id",
                "INSERT INTO staff VALUES (2)",
                "DROP TABLE staff");
        client.waitForRows(
                "SELECT history_bytes = held_bytes FROM gangway.table_history WHERE table_name = 'staff'", "t");

        otherClient.assertRows("SELECT *, id FROM staff FOR SNAPSHOT with_secret", "1|hidden|1");
    }

    @Test
    void undropsATableThatOneTransactionHasUndroppedAndDropped() throws Exception {
        client.execute("CREATE TABLE inspected AS SELECT 1 AS id", "DROP TABLE inspected");
        client.execute("BEGIN", "UNDROP TABLE inspected", "TABLE inspected", "DROP TABLE inspected", "COMMIT");

        otherClient.execute("UNDROP TABLE inspected");

        client.assertRows("TABLE inspected", "1");
    }

    @Test
    void roundsNoValueOfAConvertedColumnInAView() throws Exception {
        client.execute(
                "CREATE TABLE rates AS SELECT 150 AS widened, 2.5 AS narrowed",
                "CREATE SNAPSHOT old_types FOR TABLE rates",
                "ALTER TABLE rates ALTER widened TYPE numeric(3, 1) USING widened / 100.0, ALTER narrowed TYPE int",
                "SET gangway.snapshot = old_types",
                "CREATE VIEW all_rates AS TABLE rates",
                "CREATE VIEW outer_rates AS TABLE all_rates");

        otherClient.assertRows("TABLE outer_rates", "1.5|3");
        client.assertRows("TABLE outer_rates", "150|2.5");
    }

    /** Returns the path of the result. */
    private static String submitQuery(String user, String body) throws Exception {
        return "/v1/queries/%s/result"
                .formatted(JsonMapper.shared()
                        .readTree(cluster.sendHttp(0, user, "POST", "/v1/queries", body)
                                .body())
                        .get("ticket_id")
                        .asLong());
    }

    private static HttpResponse<String> downloadResult(String user, String path) throws Exception {
        return cluster.sendHttp(0, user, "GET", path, "");
    }
}
