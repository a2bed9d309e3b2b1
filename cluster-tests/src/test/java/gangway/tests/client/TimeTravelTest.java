package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Past reads, {@code RESTORE TABLE}, {@code UNDROP TABLE} and the end of history. */
class TimeTravelTest extends ClientTestBase {
    @Test
    void readsSeveralTimesOfOneTableInOneQuery() throws SQLException {
        client.execute(
                "CREATE TABLE prices AS SELECT n AS id, 10 AS price FROM generate_series(1, 1000) n DISTRIBUTED BY (id)");
        String first = captureTime(client);
        client.execute("UPDATE prices SET price = 20 WHERE id <= 600", "INSERT INTO prices VALUES (0, 1)");
        String second = captureTime(client);
        client.execute("DELETE FROM prices WHERE id > 100");
        String sql =
                "SELECT count(*), sum(a.price), sum(b.price), sum(c.price) FROM prices %s a JOIN prices %s AS b USING (id) LEFT JOIN prices c USING (id)"
                        .formatted(first, second);

        otherClient.assertRows(sql, "1000|10000|16000|2000");
        client.waitForRows("SELECT sum(segment_count) = count(*) FROM gangway.shards WHERE table_name = 'prices'", "t");
        otherClient.assertRows(sql, "1000|10000|16000|2000");
        client.assertRows("SELECT price FROM prices %s WHERE id = 700".formatted(second), "10");
        client.assertRows("SELECT count(*) FROM prices FOR SYSTEM_TIME AS OF now()", "101");
        assertThat(client.queryRows("EXPLAIN " + sql)).anyMatch(line -> line.contains("prices"));
        assertThat(client.queryRows("EXPLAIN ANALYZE " + sql)).anyMatch(line -> line.contains("prices"));
        client.execute("SET gangway.split_reads = on");
        client.assertRows("SELECT count(DISTINCT id), sum(price) FROM prices " + second, "1001|16001");
    }

    @Test
    void takesTheTimeFromAParameterInEachExecution() throws SQLException {
        client.execute("CREATE TABLE counter AS SELECT 0 AS total DISTRIBUTED REPLICATED");
        List<String> times = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            times.add(client.queryRows("SELECT now()::text").getFirst());
            client.execute("UPDATE counter SET total = total + 1");
        }

        try (PreparedStatement statement = client.connection()
                .prepareStatement(
                        "SELECT total FROM generate_series(0, 9) n JOIN counter FOR SYSTEM_TIME AS OF ? c ON total = n")) {
            for (int index = 0; index < times.size(); index++) {
                statement.setObject(1, times.get(index), Types.OTHER);
                try (ResultSet rows = statement.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getInt(1)).isEqualTo(index);
                }
            }
        }
    }

    @Test
    void refusesTimesThatItCannotReadExactly() throws SQLException {
        String beforeCreation = captureTime(client);
        client.execute("CREATE TABLE refusals AS SELECT 1 AS id", "CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id");
        String sql = "SELECT * FROM refusals FOR SYSTEM_TIME AS OF ";

        client.assertError("72000", "SELECT * FROM refusals " + beforeCreation);
        client.assertError("72000", sql + "now() + INTERVAL '1 minute'");
        client.assertError("72000", sql + "'infinity'");
        client.assertError("72000", sql + "'-infinity'");
        client.assertError("72000", "SELECT * FROM scratch FOR SYSTEM_TIME AS OF now()");
        client.assertError("22004", sql + "NULL");
        client.assertError("42804", sql + "1");
        client.assertError("42703", sql + "id");
        client.assertError("42803", sql + "max(now())");
        client.assertError("0A000", sql + "clock_timestamp()");
        client.assertError("0A000", sql + "(SELECT now())");
        client.assertError("0A000", "CREATE VIEW frozen AS " + sql + "now()");
        client.assertError("0A000", "WITH w AS (SELECT 1) SELECT * FROM w FOR SYSTEM_TIME AS OF now()");
        client.assertError("42809", "SELECT * FROM gangway.nodes FOR SYSTEM_TIME AS OF now()");
        client.assertError("22023", "ALTER TABLE refusals SET (history_retention = '-1 day')");
    }

    @Test
    void showsThePastColumnsThroughThePresentViews() throws SQLException {
        client.execute(
                "CREATE TABLE staff (id int, pay int, secret text, note text)",
                "INSERT INTO staff VALUES (1, 150, 'hidden', NULL)");
        String time = captureTime(client);
        client.execute(
                "UPDATE staff SET note = 'set'",
                "ALTER TABLE staff ALTER note SET NOT NULL",
                "ALTER TABLE staff ALTER pay TYPE numeric USING pay / 100.0",
                "ALTER TABLE staff RENAME pay TO salary",
                "ALTER TABLE staff DROP secret",
                "ALTER TABLE staff ADD secret text DEFAULT 'new'",
                "ALTER TABLE staff RENAME TO employees",
                "CREATE VIEW payroll AS SELECT id, salary, secret FROM employees");

        otherClient.assertRows("SELECT id, salary, note IS NULL, secret FROM employees " + time, "1|150|t|hidden");
        otherClient.assertRows("SELECT count(note) FROM employees " + time, "0");
        otherClient.assertRows("SELECT * FROM payroll " + time, "1|150|hidden");
    }

    @Test
    void seesNoUncommittedChangeAndGuardsNoPastTable() throws SQLException {
        client.execute("CREATE TABLE drafts AS SELECT 1 AS id");
        String time = captureTime(client);

        client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO drafts VALUES (2)");
        client.assertRows("SELECT id FROM drafts FOR SYSTEM_TIME AS OF statement_timestamp()", "1");
        client.execute("TRUNCATE drafts", "INSERT INTO drafts SELECT id + 10 FROM drafts " + time, "COMMIT");

        otherClient.assertRows("SELECT id FROM drafts", "11");
    }

    @Test
    void needsThePrivilegeHistoryAsOfNow() throws SQLException {
        client.execute("CREATE TEAM clerks", "CREATE TEAM auditors");
        try (SqlClient clerk = connect(0, "clerks");
                SqlClient auditor = connect(1, "auditors")) {
            clerk.execute(
                    "CREATE SCHEMA clerks",
                    "CREATE TABLE clerks.fees AS SELECT 1 AS id",
                    "CREATE VIEW clerks.all_fees AS TABLE clerks.fees",
                    "GRANT ALL ON clerks.fees, clerks.all_fees TO auditors");
            String time = captureTime(clerk);
            clerk.execute("DELETE FROM clerks.fees");
            String sql = "SELECT id FROM clerks.fees " + time;

            clerk.assertRows(sql, "1");
            auditor.assertError("42501", sql);
            auditor.assertError("42501", "SELECT id FROM clerks.all_fees " + time);
            auditor.assertError("42501", "RESTORE TABLE clerks.fees " + time);
            auditor.assertError("42501", "CREATE SNAPSHOT stolen FOR TABLE clerks.fees");
            auditor.assertError("42501", "CREATE SNAPSHOT stolen FOR SCHEMA clerks");
            auditor.assertError("42501", "CREATE SNAPSHOT stolen");
            auditor.assertRows("SELECT table_name FROM gangway.table_history");
            clerk.execute("GRANT HISTORY ON clerks.fees TO auditors");
            auditor.assertRows(sql, "1");
            auditor.assertRows("SELECT has_table_privilege('clerks.fees', 'HISTORY')", "t");
            clerk.execute("REVOKE SELECT ON clerks.fees FROM auditors");
            auditor.assertError("42501", sql);
            auditor.assertRows("SELECT id FROM clerks.all_fees " + time, "1");
            clerk.execute("REVOKE ALL ON clerks.fees FROM auditors");
            auditor.assertError("42501", "SELECT id FROM clerks.all_fees " + time);
        }
    }

    @Test
    void restoresRowsDroppedColumnsAndTypes() throws SQLException {
        client.execute(
                "CREATE TABLE charges AS SELECT n AS id, n AS cents, 'note ' || n AS note FROM generate_series(1, 100) n");
        String time = captureTime(client);
        client.execute(
                "DELETE FROM charges WHERE id > 10",
                "INSERT INTO charges VALUES (500, 0, '')",
                "ALTER TABLE charges DROP note, ALTER cents TYPE text USING 'lost'");
        String mistakeTime = captureTime(client);

        otherClient.execute("RESTORE TABLE charges " + time);

        String sql = "SELECT count(*), sum(cents), max(note) FROM charges ";
        client.assertRows(sql, "100|5050|note 99");
        client.assertRows(sql + time, "100|5050|note 99");
        client.assertRows("SELECT count(*), max(cents) FROM charges " + mistakeTime, "11|lost");
        client.assertError("42703", "SELECT note FROM charges " + mistakeTime);
        client.execute("BEGIN", "RESTORE TABLE charges " + mistakeTime, "ROLLBACK");
        client.assertRows(sql, "100|5050|note 99");
    }

    @Test
    void undropsTheLatestTableWithItsPrivilegesAndHistory() throws SQLException {
        client.execute(
                "CREATE TEAM viewers",
                "CREATE SCHEMA depot",
                "CREATE TABLE depot.stock AS SELECT 'first' AS label",
                "DROP TABLE depot.stock",
                "CREATE TABLE depot.stock WITH (shards = 7) AS SELECT 'old' AS label",
                "GRANT SELECT ON depot.stock TO viewers");
        String time = captureTime(client);
        client.execute("UPDATE depot.stock SET label = 'second'", "DROP TABLE depot.stock");
        String droppedTime = captureTime(client);

        try (SqlClient viewer = connect(1, "viewers")) {
            viewer.assertError("42P01", "UNDROP TABLE depot.stock");
            otherClient.execute("UNDROP TABLE depot.stock", "INSERT INTO depot.stock VALUES ('third')");
            viewer.assertRows("SELECT label FROM depot.stock ORDER BY label", "second", "third");
        }
        client.assertRows("SELECT label FROM depot.stock " + time, "old");
        client.assertError("72000", "SELECT label FROM depot.stock " + droppedTime);
        client.assertError("42P07", "UNDROP TABLE depot.stock");
        client.execute("ALTER TABLE depot.stock RENAME TO newer", "UNDROP TABLE depot.stock");
        client.assertRows("TABLE depot.stock", "first");
        client.execute("BEGIN", "DROP TABLE depot.stock");
        client.assertError("55000", "UNDROP TABLE depot.stock");
        client.execute(
                "ROLLBACK", "DROP TABLE depot.stock PURGE", "DROP TABLE depot.newer", "DROP TABLE depot.newer PURGE");
        client.assertError("42P01", "UNDROP TABLE depot.stock");
        client.assertError("42P01", "UNDROP TABLE depot.newer");
        client.assertRows("SELECT table_name FROM gangway.table_history WHERE schema_name = 'depot'");
    }

    @Test
    void givesANewTeamNothingOfADroppedTeamOfItsName() throws SQLException {
        client.execute(
                "CREATE TEAM interns",
                "CREATE TABLE leftovers AS SELECT 1 AS id",
                "ALTER TABLE leftovers OWNER TO interns",
                "DROP TABLE leftovers",
                "DROP TEAM interns",
                "CREATE TEAM interns");

        try (SqlClient intern = connect(1, "interns")) {
            intern.assertError("42P01", "UNDROP TABLE leftovers");
        }
        client.execute("UNDROP TABLE leftovers");
        client.assertRows("SELECT tableowner FROM pg_tables WHERE tablename = 'leftovers'", "admin");
    }

    @Test
    void erasesHistoryFromTheDisksByVacuumPurgeAndExpiry() throws SQLException {
        for (String name : List.of("vacuumed", "purged", "expired")) {
            client.execute("CREATE TABLE %1$s AS SELECT '%1$s-value-' || n AS label FROM generate_series(1, 2) n"
                    .formatted(name));
        }
        String time = captureTime(client);
        client.execute("DELETE FROM vacuumed", "DELETE FROM expired", "TRUNCATE purged");
        client.waitForRows(
                "SELECT count(*) FROM gangway.table_history WHERE history_bytes > 0 AND table_name IN ('vacuumed', 'purged', 'expired')",
                "3");
        TestCluster.waitUntilAsserted(
                () -> assertThat(readWorkerFiles()).contains("vacuumed-value", "purged-value", "expired-value"));

        client.execute(
                "VACUUM vacuumed", "DROP TABLE purged PURGE", "ALTER TABLE expired SET (history_retention = '0')");

        client.assertError("72000", "SELECT * FROM vacuumed " + time);
        client.assertError("72000", "SELECT * FROM expired " + time);
        TestCluster.waitUntilAsserted(() -> assertThat(Stream.of("vacuumed-value", "purged-value", "expired-value")
                        .filter(readWorkerFiles()::contains))
                .isEmpty());
        client.execute("ALTER TABLE expired SET (history_retention = '7 days')");
        client.assertError("72000", "SELECT * FROM expired " + time);
    }

    @Test
    void losesTheOldestHistoryAtTheStorageLimitUnlessASnapshotHoldsIt() throws SQLException {
        client.execute("CREATE TEAM reloaders WITH (storage_limit = '2MB')");
        String reloadSql =
                "TRUNCATE reloaded; INSERT INTO reloaded SELECT md5(i::text) FROM generate_series(1, 20000) i";
        try (SqlClient member = connect(0, "reloaders")) {
            member.execute("CREATE TABLE reloaded (note text)");
            List<String> times = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                member.execute(reloadSql);
                times.add(captureTime(member));
            }

            member.waitForRows("SELECT history_bytes BETWEEN 1 AND 1500000 FROM gangway.table_history", "t");
            member.assertError("72000", "SELECT count(*) FROM reloaded " + times.getFirst());
            member.assertRows("SELECT count(*) FROM reloaded " + times.get(4), "20000");

            member.execute("CREATE SNAPSHOT first_load FOR TABLE reloaded", reloadSql);
            member.execute("CREATE SNAPSHOT second_load FOR TABLE reloaded");
            member.assertError("53100", reloadSql.replace("20000", "30000"));
            member.execute("DROP SNAPSHOT first_load", reloadSql.replace("20000", "30000"));
        }
    }

    /** Returns the clause that reads a table as it is now. */
    static String captureTime(SqlClient client) throws SQLException {
        return "FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'"
                .formatted(client.queryRows("SELECT now()::text").getFirst());
    }

    static String readWorkerFiles() throws IOException {
        StringBuilder contents = new StringBuilder();
        for (String worker : List.of("worker-0", "worker-1")) {
            for (Path file :
                    MoreFiles.listFiles(cluster.getDirectory().resolve(worker).resolve("segments"))) {
                try {
                    contents.append(Files.readString(file, StandardCharsets.ISO_8859_1));
                } catch (NoSuchFileException _) {
                    // The worker has just deleted it.
                }
            }
        }
        return contents.toString();
    }
}
