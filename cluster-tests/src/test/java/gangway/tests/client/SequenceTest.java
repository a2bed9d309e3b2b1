package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class SequenceTest extends ClientTestBase {
    private static final String INSERT = "INSERT INTO notes (body) VALUES ('x')";
    private static final String SETVAL = "SELECT setval('notes_id_seq', 5000)";
    private static final String RESET = "SELECT setval('notes_id_seq', 1, false)";

    private final String setId = "SET gangway.request_id = '" + UUID.randomUUID() + "'";

    @BeforeEach
    void createNotes() throws SQLException {
        client.execute(
                "DROP TABLE IF EXISTS notes CASCADE",
                "DROP SCHEMA IF EXISTS ledger, staging, archive CASCADE",
                "CREATE TABLE notes (id serial, body text)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SETVAL,
                "BEGIN; INSERT INTO notes VALUES (5000, 'loaded'); " + SETVAL + "; COMMIT",
                "BEGIN; TRUNCATE notes RESTART IDENTITY; " + SETVAL + "; COMMIT",
                "BEGIN; " + SETVAL + "; ROLLBACK"
            })
    void repeatDoesNotCallSetvalAgain(String script) throws SQLException {
        client.execute(setId, script);
        client.assertRows(INSERT + " RETURNING id", "5001");

        otherClient.execute(setId, script);

        client.assertRows(INSERT + " RETURNING id", "5002");
    }

    @Test
    void repeatThatIsOpenDuringItsOriginalDoesNotCallSetvalAgain() throws SQLException {
        client.execute(setId, "BEGIN", SETVAL);
        otherClient.assertRows(INSERT + " RETURNING id", "5001");

        otherClient.execute(setId, "BEGIN", SETVAL);
        client.execute("COMMIT");
        otherClient.execute("COMMIT");

        client.assertRows(INSERT + " RETURNING id", "5002");
    }

    @Test
    void retryCallsSetvalAgainAfterARestart() throws SQLException {
        client.execute(setId, "BEGIN", SETVAL, "ROLLBACK", "TRUNCATE notes RESTART IDENTITY");

        client.execute(setId, SETVAL);

        client.assertRows(INSERT + " RETURNING id", "5001");
    }

    @Test
    void retryTakesTheValuesOfItsRolledBackRunAgain() throws SQLException {
        client.execute(INSERT, INSERT);

        for (String ending : List.of("ROLLBACK", "ROLLBACK", "COMMIT")) {
            client.execute("BEGIN", setId, "DELETE FROM notes", RESET, INSERT, INSERT, SETVAL, INSERT, ending);
        }

        client.assertRows("SELECT id FROM notes ORDER BY id", "1", "2", "5001");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryDoesNotTakeValuesAfterThoseOfAnotherTransaction(boolean isSameSession) throws SQLException {
        client.execute("BEGIN", setId, RESET, INSERT, "ROLLBACK");
        (isSameSession ? client : otherClient).execute(INSERT);

        client.execute("BEGIN", setId, RESET);

        client.assertError("55000", INSERT);
    }

    @Test
    void oneRowMayTakeSeveralValuesAndReadTheLast() throws SQLException {
        client.assertRows(SETVAL + ", nextval('notes_id_seq'), currval('notes_id_seq')", "5000|5001|5001");
        client.assertRows("SELECT nextval('notes_id_seq'), nextval('notes_id_seq'), lastval()", "5002|5003|5003");
    }

    @Test
    void lastvalFollowsSetval() throws SQLException {
        client.execute(INSERT, SETVAL);

        client.assertRows("SELECT lastval()", "5000");
    }

    @Test
    void refusesARequestIdThatCannotCoverSetval() throws SQLException {
        client.execute(setId, SETVAL, setId);
        client.assertError("23505", "SELECT setval('notes_id_seq', 7)");

        client.execute("BEGIN", SETVAL);
        client.assertError("0A000", setId);
    }

    @Test
    void setvalWithAnUnknownOutcomeSaysSo() throws Exception {
        client.execute("SET statement_timeout = '4s'");
        var sqlState = client.startStatement("SELECT setval('notes_id_seq', 5000 + length(pg_sleep(3)::text))");
        otherClient.waitForRows(
                "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT setval(_notes%pg_sleep%'", "1");
        cluster.pauseNode("manager-0");
        String state;
        try {
            state = sqlState.get();
        } finally {
            cluster.resumeNode("manager-0");
        }

        // On a slow machine, the call may precede the pause, or may not be sent. Only then is the answer definite.
        String nextValue =
                otherClient.queryRows("SELECT nextval('notes_id_seq')").getFirst();
        client.execute("RESET statement_timeout");
        String laterValue = client.queryRows("SELECT nextval('notes_id_seq')").getFirst();
        if (!state.equals("08007")) {
            assertThat(List.of(state, nextValue, laterValue))
                    .isIn(List.of("00000", "5001", "5002"), List.of("57014", "1", "2"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"currval('notes_id_seq')", "lastval()"})
    void repeatHasNoCurrentValue(String call) throws SQLException {
        otherClient.execute(INSERT);
        client.execute(setId, INSERT);

        otherClient.execute(setId, INSERT);

        otherClient.assertError("55000", "SELECT " + call);
        client.assertRows("SELECT " + call, "2");
    }

    @Test
    void transactionThatHasReturnedItsOwnValueIsNoExactRepeat() throws SQLException {
        otherClient.execute(setId, "BEGIN", INSERT);
        otherClient.assertRows("SELECT lastval()", "1");
        client.execute(setId, INSERT);

        otherClient.assertError("23505", "COMMIT");

        client.assertRows("SELECT id FROM notes", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DISCARD ALL", "DISCARD SEQUENCES"})
    void discardForgetsCurrentValues(String discard) throws SQLException {
        client.execute(INSERT, discard);

        client.assertError("55000", "SELECT lastval()");
        client.assertError("55000", "SELECT currval('notes_id_seq')");
    }

    @Test
    void eachStatementOfABatchReturnsItsOwnCurrentValue() throws SQLException {
        List<Long> ids = new ArrayList<>();
        client.connection().setAutoCommit(false);
        try (PreparedStatement insert = client.connection()
                .prepareStatement(
                        "INSERT INTO notes (body) VALUES (?) RETURNING lastval()",
                        PreparedStatement.RETURN_GENERATED_KEYS)) {
            for (int index = 0; index < 4; index++) {
                insert.setString(1, "x");
                insert.addBatch();
            }
            insert.executeBatch();
            try (ResultSet keys = insert.getGeneratedKeys()) {
                while (keys.next()) {
                    ids.add(keys.getLong(1));
                }
            }
        }

        assertThat(ids).containsExactly(1L, 2L, 3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO notes (body) VALUES ('a'), ('b') RETURNING currval('notes_id_seq')",
                "INSERT INTO notes SELECT nextval('notes_id_seq'), lastval() FROM generate_series(1, 3)",
                "SELECT nextval('notes_id_seq'), lastval() FROM generate_series(1, 3)",
                "SELECT currval('notes_id_seq'), nextval('notes_id_seq') FROM generate_series(1, 3)"
            })
    void refusesTheCurrentValueOfAnotherRow(String sql) throws SQLException {
        client.execute(INSERT);

        client.assertError("0A000", sql);
    }

    @Test
    void defaultsOfALoadReadTheirOwnCurrentValues() throws Exception {
        client.execute(
                "ALTER TABLE notes ADD root bigint",
                "ALTER TABLE notes ALTER root SET DEFAULT currval('notes_id_seq')");

        client.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY notes (body) FROM STDIN", new StringReader("a\nb\nc\n"));
        client.execute(INSERT + (", ('" + "x".repeat(100) + "')").repeat(20));

        client.assertRows("SELECT count(*), count(*) FILTER (WHERE root = id) FROM notes", "24|24");
    }

    @Test
    void rowsOfValuesTakeTheirSequenceValuesInOneCall() throws SQLException {
        String insert = "INSERT INTO notes VALUES (DEFAULT, lower('A')), (DEFAULT, lower('B')), (DEFAULT, lower('C'))";

        assertThat(String.join("\n", client.queryRows("EXPLAIN " + insert))).containsOnlyOnce("gangway_next_value");
        client.execute(insert);
        client.assertRows("TABLE notes ORDER BY id", "1|a", "2|b", "3|c");
    }

    @Test
    void rowsOfValuesReadTheirOwnCurrentValues() throws SQLException {
        client.execute("INSERT INTO notes VALUES (DEFAULT, lastval()::text), (DEFAULT, lastval()::text)");

        client.assertRows("SELECT * FROM notes ORDER BY id", "1|1", "2|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE notes RESTART IDENTITY", "ALTER TABLE notes ALTER id RESTART"})
    void restartConflictsWithAnOpenInsert(String restart) throws SQLException {
        otherClient.execute("BEGIN", INSERT);
        client.execute(restart);

        otherClient.assertError("40001", "COMMIT");
        client.assertRows(INSERT + " RETURNING id", "1");
    }

    @Test
    void restartConflictsWithAnEarlierNextval() throws SQLException {
        otherClient.execute("BEGIN", "SELECT nextval('notes_id_seq')");
        client.execute("TRUNCATE notes RESTART IDENTITY");
        otherClient.execute("INSERT INTO notes VALUES (1, 'x')");

        otherClient.assertError("40001", "COMMIT");
    }

    @Test
    void setvalChecksThePrivilegeAtItsCommit() throws Exception {
        client.execute("CREATE SCHEMA ledger", "CREATE TABLE ledger.t (id serial)");
        try (SqlClient sales = connect(1, "sales")) {
            client.execute("GRANT USAGE ON SCHEMA ledger TO sales", "GRANT UPDATE ON ledger.t TO sales");
            var sqlState = sales.startStatement("SELECT setval('ledger.t_id_seq', 70 + length(pg_sleep(3)::text))");
            otherClient.waitForRows(
                    "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT setval(_ledger%pg_sleep%'", "1");
            client.execute("REVOKE UPDATE ON ledger.t FROM sales");
            long value = Long.parseLong(
                    client.queryRows("SELECT nextval('ledger.t_id_seq')").getFirst());

            // On a slow machine, setval may precede the revocation.
            assertThat(sqlState.get()).isIn(value == 71 ? List.of("00000") : List.of("40001", "42501"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nextval('invoices_id_seq')",
                "nextval('ledger.invoices_id_seq'::regclass)",
                "nextval(('invoices_id_seq'))",
                "nextval(CAST('invoices_id_seq' AS regclass))"
            })
    void defaultStaysBoundToItsSequence(String defaultSql) throws SQLException {
        client.execute(
                "CREATE SCHEMA ledger; CREATE SCHEMA staging",
                "CREATE TABLE ledger.invoices (id serial); CREATE TABLE staging.invoices (id serial)",
                "INSERT INTO ledger.invoices DEFAULT VALUES",
                "SET search_path = ledger",
                "CREATE TABLE staging.credits (id integer DEFAULT %s)".formatted(defaultSql),
                "SET search_path = staging");
        String insert = "INSERT INTO staging.credits DEFAULT VALUES RETURNING id";
        client.assertRows(insert, "2");

        client.execute("ALTER SCHEMA ledger RENAME TO archive");
        client.assertRows(insert, "3");
        client.execute("CREATE SCHEMA ledger", "ALTER TABLE archive.invoices SET SCHEMA ledger");
        otherClient.assertRows(insert, "4");

        client.assertError("2BP01", "DROP TABLE ledger.invoices");
        client.assertError("2BP01", "ALTER TABLE ledger.invoices ALTER id DROP DEFAULT");
        client.execute("DROP TABLE ledger.invoices CASCADE", "CREATE TABLE ledger.invoices (id serial)");
        client.assertRows(insert + " IS NULL", "t");
    }

    @Test
    void defaultNeedsAnExistingSequence() throws SQLException {
        client.assertError("42P01", "ALTER TABLE notes ALTER body SET DEFAULT nextval('public.missing'::regclass)");
        client.execute(
                "ALTER TABLE notes ALTER id SET DEFAULT nextval('notes_id_seq'::regclass)",
                "CREATE SCHEMA ledger",
                "CREATE TABLE ledger.t (id serial, copy integer DEFAULT currval('t_id_seq'))");

        client.assertRows(INSERT + " RETURNING id", "1");
        client.assertRows("INSERT INTO ledger.t DEFAULT VALUES RETURNING *", "1|1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT setval('notes_id_seq', (SELECT max(id) FROM notes))",
                "SELECT pg_catalog.setval('notes_id_seq'::regclass, max(id), 'true') AS last FROM notes",
                "SELECT setval(pg_get_serial_sequence('notes', 'id'), coalesce(max(id), 1), max(id) IS NOT NULL) FROM notes"
            })
    void setvalTakesItsValueFromATable(String sql) throws SQLException {
        client.execute("INSERT INTO notes VALUES (7, 'a'), (41, 'b')", setId);

        client.assertRows(sql, "41");

        client.assertRows("SELECT nextval('notes_id_seq')", "42");
        otherClient.execute(setId, sql);
        client.assertRows("SELECT nextval('notes_id_seq')", "43");
    }

    @Test
    void setvalOfATableNeedsOneRow() throws SQLException {
        client.assertRows("SELECT setval('notes_id_seq', max(id)) FROM notes", "null");
        client.execute(INSERT, INSERT);
        client.assertError("0A000", "SELECT setval('notes_id_seq', id) FROM notes");
    }

    @Test
    void identityColumnHasItsPostgresProperties() throws SQLException {
        client.execute("ALTER TABLE notes ADD n integer GENERATED BY DEFAULT AS IDENTITY (START 5 INCREMENT 2)");

        client.assertError("42601", "ALTER TABLE notes ALTER n DROP NOT NULL");
        client.assertRows(
                "SELECT identity_start, identity_increment FROM information_schema.columns WHERE table_name = 'notes' AND column_name = 'n'",
                "5|2");
        client.assertError("42703", "SELECT has_column_privilege('notes', 'missing', 'select')");
        client.assertRows("SELECT has_column_privilege('notes', 'n', 'select')", "t");
    }

    @Test
    void setvalRefusesAValueBeyondTheColumnType() {
        client.assertError("22003", "SELECT setval('notes_id_seq', 3000000000)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ON CONFLICT (id) DO UPDATE SET port = 0"})
    void valuesWithSubqueriesAreReturnedInTheirOrder(String conflictClause) throws SQLException {
        client.execute(
                "CREATE SCHEMA ledger",
                "CREATE TABLE ledger.ports AS SELECT generate_series(1, 30) AS port",
                "CREATE TABLE ledger.orders (id serial PRIMARY KEY, n integer, port integer)");
        String rows = IntStream.rangeClosed(1, 30)
                .mapToObj(index -> index % 3 == 0
                        ? "(%1$s, %1$s)".formatted(index)
                        : "(%1$s, (SELECT port FROM ledger.ports WHERE port = %1$s))".formatted(index))
                .collect(Collectors.joining(", "));

        List<String> returned = client.queryRows(
                "INSERT INTO ledger.orders (n, port) VALUES " + rows + conflictClause + " RETURNING n, port, id");

        assertThat(returned).hasSize(30).isEqualTo(client.queryRows("SELECT n, n, id FROM ledger.orders ORDER BY n"));
    }
}
