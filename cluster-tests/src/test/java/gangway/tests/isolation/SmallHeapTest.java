package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.tests.fixture.TestCluster;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that large expressions and retained results are charged to an account before they fill a heap. */
final class SmallHeapTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_WORKER_JAVA_OPTIONS",
                        "-Xms64m -Xmx256m",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx256m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=64m");
        cluster.executeSql(
                "CREATE TABLE source WITH (shards = 1) AS SELECT i AS id, repeat(md5(i::text), 64) AS note FROM generate_series(1, 2000) i",
                "CREATE TABLE keyed (id int, note text, PRIMARY KEY (id) ENFORCED) WITH (shards = 1)",
                "INSERT INTO keyed TABLE source",
                "CREATE TABLE checked (id int, note text CHECK (%s)) WITH (shards = 1)"
                        .formatted(createCondition("note")));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    /** The intermediate texts of one batch have about 600 MB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO checked TABLE source",
                "UPDATE keyed SET note = note RETURNING %1$s",
                "DELETE FROM keyed RETURNING %1$s",
                "INSERT INTO keyed TABLE source ON CONFLICT (id) DO UPDATE SET note = 'x' WHERE %2$s",
                "SELECT count(*) FROM source keyed JOIN source excluded ON keyed.id = excluded.id AND %2$s"
            })
    void countsTheIntermediateValuesOfALargeExpression(String template) {
        String sql = template.formatted(createCondition("note"), createCondition("(keyed.note || excluded.id)"));

        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> cluster.executeSql(sql))
                .withMessageContaining("query memory")
                .withMessageNotContaining("Java heap space");
    }

    @Test
    void evaluatesALargeExpressionInPartsOfABatch() throws Exception {
        String rowsSql = "SELECT id, 'short ' || id AS note FROM source";
        cluster.executeSql(
                "CREATE TABLE parts (id int, note text CHECK (%s)) WITH (shards = 1)"
                        .formatted(createCondition("note")),
                "INSERT INTO parts " + rowsSql);

        assertThat(cluster.queryRows("DELETE FROM parts RETURNING note, " + createCondition("note")))
                .containsExactlyInAnyOrderElementsOf(
                        cluster.queryRows("SELECT note, true FROM (%s) t".formatted(rowsSql)));
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> cluster.executeSql(
                        "INSERT INTO parts SELECT id, CASE id WHEN 1999 THEN 'word 299' ELSE 'short' END FROM source"))
                .withMessageContaining("violates check constraint");
    }

    /** The descriptions of about 30 of these results fill a sixteenth of the heap. */
    @Test
    void dropsTheOldestWideResultsOfTheTeamThatHoldsMost() throws Exception {
        int resultCount = 80;
        int columnCount = 1600;
        String selectList = IntStream.range(0, columnCount)
                .mapToObj("1 AS freight_amount_in_reporting_currency_for_cost_center_%s"::formatted)
                .collect(Collectors.joining(", "));
        String otherTeamsPath = retainResult("sales", "SELECT 1");
        String firstPath = retainResult("finance", "SELECT 0, " + selectList);
        String lastPath = firstPath;
        for (int index = 1; index < resultCount; index++) {
            lastPath = retainResult("finance", "SELECT %s, %s".formatted(index, selectList));
        }

        assertThat(cluster.sendHttp(0, "finance", "GET", firstPath, "").statusCode())
                .isEqualTo(410);
        assertThat(cluster.sendHttp(0, "finance", "GET", lastPath, "").statusCode())
                .isEqualTo(200);
        assertThat(cluster.sendHttp(0, "sales", "GET", otherTeamsPath, "").statusCode())
                .isEqualTo(200);
    }

    /** Returns the path of the result, once it can be downloaded. */
    private static String retainResult(String team, String sql) throws Exception {
        HttpResponse<String> response =
                cluster.sendHttp(0, team, "POST", "/v1/queries", "{\"sql\": \"%s\"}".formatted(sql));
        String path = response.headers().firstValue("Location").orElseThrow() + "/result";
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.sendHttp(0, team, "GET", path, "").statusCode())
                        .isEqualTo(200));
        return path;
    }

    private static String createCondition(String text) {
        return IntStream.range(0, 300)
                .mapToObj(index -> "replace(%1$s, 'word %2$s', '') = %1$s".formatted(text, index))
                .collect(Collectors.joining(" AND "));
    }
}
