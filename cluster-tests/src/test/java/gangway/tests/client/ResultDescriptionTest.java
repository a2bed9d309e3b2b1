package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Results whose columns change between the description and the execution of their statement. */
class ResultDescriptionTest extends ClientTestBase {
    private static final String SWAP_SQL =
            "CREATE TABLE rebuilt AS SELECT credit, debit FROM balances; DROP TABLE balances; ALTER TABLE rebuilt RENAME TO balances";

    @BeforeEach
    void createBalances() throws SQLException {
        client.execute(
                "DROP TABLE IF EXISTS balances",
                "CREATE TABLE balances AS SELECT 10::numeric(8, 2) AS debit, 900::numeric(8, 2) AS credit");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "named | 0     | " + SWAP_SQL,
                "''    | 0     | " + SWAP_SQL,
                "''    | 70000 | " + SWAP_SQL,
                "named | 0     | ALTER TABLE balances RENAME debit TO charge",
                "named | 0     | ALTER TABLE balances ALTER debit TYPE numeric(8, 3)"
            })
    void describedStatementFailsOnceItsColumnsDiffer(String name, int commentLength, String change) throws Exception {
        try (WireClient wire = WireClient.openSession(getSqlPort(0), "admin")) {
            wire.sendMessage('P', name, "SELECT /*" + "x".repeat(commentLength) + "*/ * FROM balances", (short) 0);
            wire.sendMessage('D', 'S', name);
            wire.sendMessage('S');
            assertThat(wire.readReplies()).containsExactly("1", "t", "T", "Z:I");
            client.execute(
                    "CREATE TABLE rebuilt AS TABLE balances; DROP TABLE balances; ALTER TABLE rebuilt RENAME TO balances");
            assertThat(executeStatement(wire, name)).containsExactly("2", "D", "C:SELECT 1", "Z:I");

            client.execute(change);

            assertThat(executeStatement(wire, name)).containsExactly("E:0A000", "Z:I");
        }
    }

    @Test
    void firstExecutionDescribesTheColumnsThatItRead() throws Exception {
        client.execute("CREATE TEAM queued", "ALTER TEAM queued PAUSE");
        try (SqlClient reader = connect(0, "queued");
                Statement statement = reader.connection().createStatement()) {
            FutureTask<ResultSet> result = new FutureTask<>(() -> statement.executeQuery("TABLE balances"));
            Thread.startVirtualThread(result);
            client.waitForRows("SELECT state FROM gangway.tickets WHERE team = 'queued'", "queued");

            client.execute(SWAP_SQL, "ALTER TEAM queued RESUME");

            assertThat(result.get().next()).isTrue();
            assertThat(result.get().getInt("debit")).isEqualTo(10);
        }
    }

    @Test
    void retainedResultIsNotReturnedUnderOtherNames() throws SQLException {
        client.execute("SET gangway.request_id = 'balances'", "TABLE balances", SWAP_SQL);

        client.execute("SET gangway.request_id = 'balances'");

        client.assertRows("TABLE balances", "900.00|10.00");
    }

    private static List<String> executeStatement(WireClient wire, String name) throws IOException {
        wire.sendMessage('B', "", name, (short) 0, (short) 0, (short) 0);
        wire.sendMessage('E', "", 0);
        wire.sendMessage('S');
        return wire.readReplies();
    }
}
