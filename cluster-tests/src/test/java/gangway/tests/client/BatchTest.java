package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import gangway.tests.fixture.PostgresServer;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver's batch runs as one write, with the outcomes that PostgreSQL gives its statements one after another. */
final class BatchTest extends ClientTestBase {
    private static final Pattern FAILED_ENTRY = Pattern.compile("Batch entry ([\\d,]+)");
    private static final String UPSERT =
            "INSERT INTO %s VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount";

    /** Each takes an id and an amount. */
    private static final ImmutableList<String> TEMPLATES = ImmutableList.of(
            "INSERT INTO t (id, amount) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
            "INSERT INTO t (id, amount) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET amount = t.amount + excluded.amount, note = t.note || '+'",
            "INSERT INTO t (id, amount) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE t.amount < excluded.amount",
            "INSERT INTO t (id, amount) VALUES (%s, %s), (3, 77) ON CONFLICT (id) DO UPDATE SET note = 'pair'",
            "INSERT INTO t (id, amount) VALUES (%s, %s) ON CONFLICT DO NOTHING",
            "INSERT INTO t (id, amount) VALUES (%s, %s)",
            "UPDATE t SET amount = amount + 1 WHERE id = %s AND amount <> %s",
            "UPDATE t SET amount = 1000 / (amount %% 50) WHERE id = %s AND amount > %s",
            "UPDATE t SET id = id + 1 WHERE id = %s AND amount < %s",
            "DELETE FROM t WHERE id = %s AND amount <> %s");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PRIMARY KEY (id))",
                "PRIMARY KEY (id), UNIQUE (amount)) DISTRIBUTED REPLICATED",
                "UNIQUE (id, note)) DISTRIBUTED BY (id)"
            })
    void randomBatchesHaveTheOutcomesOfPostgres(String keys) throws Exception {
        String create =
                "CREATE TABLE t (id bigint, amount integer CHECK (amount % 199 <> 0), note text DEFAULT 'n', " + keys;
        try (PostgresServer postgres = PostgresServer.start();
                SqlClient oracle = new SqlClient(postgres.openConnection())) {
            client.execute("DROP TABLE IF EXISTS t", create);
            oracle.execute(create.replaceAll(" DISTRIBUTED.*", ""));
            for (int seed = 0; seed < Integer.getInteger("gangway.batch.seeds", 60); seed++) {
                assertThat(runRandomBatch(client, seed)).as("seed %s", seed).isEqualTo(runRandomBatch(oracle, seed));
            }
        }
    }

    /** Returns the row counts or the error of the batch, and then the rows. */
    private static String runRandomBatch(SqlClient target, int seed) throws SQLException {
        Random random = new Random(seed);
        Connection connection = target.connection();
        connection.setAutoCommit(random.nextBoolean());
        boolean isPrepared = random.nextBoolean();
        String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
        String outcome;
        try (Statement literals = connection.createStatement();
                PreparedStatement prepared = connection.prepareStatement(template.formatted("?", "?"))) {
            int idCount = 4 << random.nextInt(6);
            for (int count = 2 + random.nextInt(20); count > 0; count--) {
                long id = random.nextInt(idCount);
                int amount = 1 + random.nextInt(400);
                prepared.setLong(1, id);
                prepared.setInt(2, amount);
                prepared.addBatch();
                template = random.nextInt(3) == 0 ? TEMPLATES.get(random.nextInt(TEMPLATES.size())) : template;
                literals.addBatch(template.formatted(id, amount));
            }
            outcome = Arrays.toString((isPrepared ? prepared : literals).executeBatch());
        } catch (BatchUpdateException exception) {
            outcome = exception.getSQLState() + " "
                    + FAILED_ENTRY
                            .matcher(exception.getMessage())
                            .results()
                            .map(MatchResult::group)
                            .toList();
        }
        connection.setAutoCommit(true);
        return outcome + target.queryRows("SELECT * FROM t ORDER BY 1, 2, 3");
    }

    @Test
    void errorInReturningBelongsToItsStatement() throws SQLException {
        client.execute("CREATE TABLE divided (id bigint PRIMARY KEY, amount integer)");
        String sql = "INSERT INTO divided VALUES (?, ?) RETURNING 100 / (amount - 7)";
        try (PreparedStatement insert = client.connection().prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
            for (int amount = 0; amount < 10; amount++) {
                insert.setLong(1, amount);
                insert.setInt(2, amount);
                insert.addBatch();
            }

            assertThatThrownBy(insert::executeBatch).hasMessageContainingAll("Batch entry 7 ", "division by zero");
        }
        client.assertRows("SELECT count(*) FROM divided", "0");
    }

    @Test
    void batchOfUpdatesHasOneTicket() throws SQLException {
        client.execute(
                "CREATE TABLE plain (id bigint, amount integer) DISTRIBUTED BY (id)",
                "INSERT INTO plain SELECT n % 50, 0 FROM generate_series(1, 100) n");

        int[] counts = runBatch(client, "UPDATE plain SET amount = amount + 1 WHERE id = ? AND amount < ?", 200);

        assertThat(Arrays.stream(counts).sum()).isEqualTo(200);
        client.assertRows("SELECT min(amount), max(amount) FROM plain", "2|2");
        client.assertRows("SELECT count(*) FROM gangway.tickets WHERE sql LIKE 'UPDATE plain%'", "1");
    }

    @Test
    void upsertsOfOneTransactionShareTicketAcrossTheDriversSyncs() throws SQLException {
        client.execute("CREATE TABLE fed (id bigint PRIMARY KEY, amount integer)");
        client.connection().setAutoCommit(false);

        assertThat(runBatch(client, UPSERT.formatted("fed"), 2000)).containsOnly(1);

        client.assertRows("SELECT count(*), min(amount) FROM fed", "100|1901");
        client.connection().setAutoCommit(true);
        client.assertRows("SELECT count(*) FROM gangway.tickets WHERE sql LIKE 'INSERT INTO fed%'", "1");
    }

    @Test
    void savepointUndoesOnlyLaterUpserts() throws SQLException {
        client.execute("CREATE TABLE marked (id bigint PRIMARY KEY, amount integer)", "BEGIN");
        var _ = runBatch(client, UPSERT.formatted("marked"), 10);
        client.execute("SAVEPOINT before");
        var _ = runBatch(client, UPSERT.formatted("marked"), 200);

        client.execute("ROLLBACK TO before", "COMMIT");

        client.assertRows("SELECT count(*), max(amount) FROM marked", "10|10");
    }

    @Test
    void batchReturnsGeneratedKeysInOrder() throws SQLException {
        client.execute("CREATE TABLE numbered (id serial PRIMARY KEY, amount integer)");
        List<String> keys = new ArrayList<>();
        try (PreparedStatement insert = client.connection()
                .prepareStatement("INSERT INTO numbered (amount) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            for (int amount = 1; amount <= 50; amount++) {
                insert.setInt(1, amount);
                insert.addBatch();
            }
            insert.executeBatch();
            for (ResultSet rows = insert.getGeneratedKeys(); rows.next(); ) {
                keys.add(rows.getInt("id") + "|" + rows.getInt("amount"));
            }
        }
        assertThat(keys)
                .isEqualTo(IntStream.rangeClosed(1, 50)
                        .mapToObj(number -> number + "|" + number)
                        .toList());
    }

    @Test
    void repeatOfBatchWithRequestIdGetsTheOriginalCounts() throws SQLException {
        client.execute("CREATE TABLE once (id bigint PRIMARY KEY, amount integer)");
        String sql =
                "INSERT INTO once VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET amount = once.amount + 1 WHERE once.id < 20";
        List<int[]> counts = new ArrayList<>();
        for (SqlClient sender : List.of(client, otherClient)) {
            sender.execute("BEGIN", "SET gangway.request_id = 'offset-17'");
            counts.add(runBatch(sender, sql, 150));
            sender.execute("COMMIT");
        }
        assertThat(counts.getLast()).isEqualTo(counts.getFirst()).contains(0, 1);
        client.assertRows("SELECT count(*), sum(amount) FROM once", "100|5070");
    }

    /** The parameters of statement {@code n}, counted from 0, are {@code n % 100} and {@code n + 1}. */
    private static int[] runBatch(SqlClient sender, String sql, int statementCount) throws SQLException {
        try (PreparedStatement statement = sender.connection().prepareStatement(sql)) {
            for (int index = 0; index < statementCount; index++) {
                statement.setLong(1, index % 100);
                statement.setInt(2, index + 1);
                statement.addBatch();
            }
            return statement.executeBatch();
        }
    }
}
