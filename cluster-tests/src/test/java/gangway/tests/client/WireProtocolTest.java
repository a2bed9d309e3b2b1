package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WireProtocolTest extends ClientTestBase {
    private static final short NONE = 0;
    private static final short ONE = 1;
    private static final int CANCEL_REQUEST = 80877102;

    private WireClient wire;

    @BeforeEach
    void openSession() throws IOException {
        wire = WireClient.openSession(getSqlPort(0), "admin");
    }

    @AfterEach
    void closeSession() throws IOException {
        wire.close();
    }

    @Test
    void runsAScriptAsOneTransaction() throws IOException {
        assertThat(wire.runQuery(" ; ")).containsExactly("I", "Z:I");
        assertThat(wire.runQuery("SELECT 1; SET application_name = x"))
                .containsExactly("T", "D", "C:SELECT 1", "C:SET", "S", "Z:I");
        assertThat(wire.runQuery("CREATE TABLE script (a int); SELECT 1 / 0; SELECT 2"))
                .containsExactly("C:CREATE TABLE", "E:22012", "Z:I");
        assertThat(wire.runQuery("BEGIN; TABLE script")).containsExactly("C:BEGIN", "E:42P01", "Z:E");
        assertThat(wire.runQuery("COMMIT")).containsExactly("C:ROLLBACK", "Z:I");
    }

    @Test
    void suspendsAPortalAtItsRowLimit() throws IOException {
        wire.sendMessage('P', "", "SELECT generate_series(1, 3)", NONE);
        wire.sendMessage('B', "", "", NONE, NONE, NONE);
        wire.sendMessage('E', "", 2);
        wire.sendMessage('E', "", 2);
        wire.sendMessage('S');
        assertThat(wire.readReplies()).containsExactly("1", "2", "D", "D", "s", "D", "C:SELECT 1", "Z:I");
    }

    @Test
    void continuesAPortalWhateverHappensBetweenItsFetches() throws IOException {
        wire.runQuery("BEGIN; CREATE TABLE prefetched AS SELECT generate_series(1, 20000) AS n");
        wire.sendMessage('P', "", "SELECT to_timestamp(n) FROM prefetched ORDER BY n", NONE);
        wire.sendMessage('B', "a", "", NONE, NONE, NONE);
        wire.sendMessage('B', "b", "", NONE, NONE, NONE);

        assertThat(fetchLastValue("a", 3600)).endsWith("01:00:00+00");
        assertThat(fetchLastValue("a", 3600)).endsWith("02:00:00+00");
        assertThat(fetchLastValue("a", 1)).endsWith("02:00:01+00");
        assertThat(fetchLastValue("a", 59)).endsWith("02:01:00+00");
        assertThat(fetchLastValue("b", 60)).endsWith("00:01:00+00");
        assertThat(wire.runQuery("FETCH 60 FROM b")).contains("C:FETCH 60");
        assertThat(fetchLastValue("b", 60)).endsWith("00:03:00+00");
        wire.sendMessage('P', "", "SET TIME ZONE 'Asia/Tokyo'", NONE);
        wire.sendMessage('B', "", "", NONE, NONE, NONE);
        wire.sendMessage('E', "", 0);
        assertThat(fetchLastValue("b", 60)).endsWith("09:04:00+09");
    }

    private String fetchLastValue(String portal, int rowCount) throws IOException {
        wire.sendMessage('E', portal, rowCount);
        wire.sendMessage('S');
        assertThat(wire.readReplies())
                .containsSubsequence("D", "s", "Z:T")
                .filteredOn("D"::equals)
                .hasSize(rowCount);
        return wire.getLastValue();
    }

    @Test
    void readsTheVersionOfTheBindMessage() throws IOException {
        wire.runQuery("BEGIN; CREATE TABLE bound (a int)");
        wire.sendMessage('P', "", "SELECT count(*) FROM bound", NONE);
        wire.sendMessage('B', "p", "", NONE, NONE, NONE);
        wire.runQuery("INSERT INTO bound VALUES (1)");

        assertThat(fetchLastValue("p", 1)).isEqualTo("0");
    }

    @Test
    void closesOnlyThePortalsOfARolledBackSavepoint() throws IOException {
        wire.runQuery(
                "BEGIN; DECLARE earlier CURSOR FOR VALUES (1), (2); SAVEPOINT a; DECLARE later CURSOR FOR SELECT 1; ROLLBACK TO a");

        assertThat(fetchLastValue("earlier", 1)).isEqualTo("1");
        assertThat(wire.runQuery("FETCH later")).containsExactly("E:34000", "Z:E");
    }

    @Test
    void dropsTheUnnamedStatementAtAQueryMessage() throws IOException {
        wire.sendMessage('P', "", "SELECT 1", NONE);
        wire.runQuery("SELECT 2");
        wire.sendMessage('B', "", "", NONE, NONE, NONE);
        wire.sendMessage('S');

        assertThat(wire.readReplies()).containsExactly("E:26000", "Z:I");
    }

    @Test
    void refusesDiscardAllInAnImplicitBlock() throws IOException {
        wire.runQuery("CREATE TABLE discarded (a int)");
        assertThat(wire.runQuery("INSERT INTO discarded VALUES (1); DISCARD ALL"))
                .contains("E:25001");
        for (String sql : List.of("INSERT INTO discarded VALUES (1)", "DISCARD ALL")) {
            wire.sendMessage('P', "", sql, NONE);
            wire.sendMessage('B', "", "", NONE, NONE, NONE);
            wire.sendMessage('E', "", 0);
        }
        wire.sendMessage('S');

        assertThat(wire.readReplies()).contains("E:25001");
        assertThat(wire.runQuery("TABLE discarded")).contains("C:SELECT 0");
    }

    @Test
    void warnsOfSetLocalOutsideABlock() throws IOException {
        assertThat(wire.runQuery("SET LOCAL statement_timeout = 0")).containsExactly("N", "C:SET", "Z:I");
        assertThat(wire.runQuery("SET LOCAL statement_timeout = 0; SELECT 1")).doesNotContain("N");
    }

    @Test
    void discardsMessagesBetweenAnErrorAndSync() throws IOException {
        wire.sendMessage('P', "", "SELECT $1::int", NONE);
        wire.sendMessage('B', "", "", NONE, NONE, NONE);
        wire.sendMessage('E', "", 0);
        wire.sendMessage('Q', "SELECT 1");
        wire.sendMessage('S');
        assertThat(wire.readReplies()).containsExactly("1", "E:08P01", "Z:I");
        assertThat(wire.runQuery("SELECT 1")).contains("C:SELECT 1");
    }

    @Test
    void survivesAMalformedMessageBody() throws IOException {
        wire.sendMessage('Q', 'x');
        assertThat(wire.readReplies()).containsExactly("E:08P01", "Z:I");
        wire.sendMessage('Q', (char) 0xFF, "");
        assertThat(wire.readReplies()).containsExactly("E:22021", "Z:I");
        wire.sendMessage('P', "", "SELECT $1::int", NONE);
        wire.sendMessage('B', "", "", ONE, ONE, ONE, 1, 'x', NONE);
        wire.sendMessage('S');
        assertThat(wire.readReplies()).containsExactly("1", "E:22P03", "Z:I");
    }

    @Test
    void failsOnlyTheRequestOfAFunctionCall() throws IOException {
        wire.runQuery("BEGIN; SAVEPOINT before_call");
        wire.sendMessage('F', 957, NONE, NONE, NONE);
        assertThat(wire.readReplies()).containsExactly("E:0A000", "Z:E");
        assertThat(wire.runQuery("ROLLBACK TO before_call; COMMIT")).containsExactly("C:ROLLBACK", "C:COMMIT", "Z:I");
    }

    @Test
    void reportsAnOversizedMessageToAClientThatSendsItWhole() throws IOException {
        byte[] chunk = new byte[1 << 20];
        int chunkCount = 257;
        wire.sendFields('Q', Integer.BYTES + chunkCount * chunk.length);
        for (int index = 1; index < chunkCount; index++) {
            wire.sendFields(chunk);
        }
        assertThat(wire.hasEndOfStream()).isFalse();
        wire.sendFields(chunk);
        wire.sendMessage('S');
        assertThat(wire.readReplies()).containsExactly("E:08P01");
    }

    @ParameterizedTest
    @CsvSource({"Q, 3", "Q, -1", "Q, 2147483647", "?, 4"})
    void disconnectsAfterAnInvalidHeader(char type, int length) throws IOException {
        wire.sendFields(type, length);
        assertThat(wire.readReplies()).containsExactly("E:08P01");
    }

    @ParameterizedTest
    @CsvSource({
        "database, other, 3D000",
        "no_such_setting, 1, 42704",
        "TimeZone, Mars, 22023",
        "options, -x, 42601",
        "client_encoding, EUC_JP, 0A000"
    })
    void refusesAnInvalidStartupParameter(String name, String value, String expectedState) throws IOException {
        try (WireClient newClient = new WireClient(getSqlPort(0))) {
            newClient.sendStartup(WireClient.PROTOCOL_VERSION, "user", "admin", name, value, "");
            assertThat(newClient.readReplies()).endsWith("E:" + expectedState);
        }
    }

    @Test
    void negotiatesDownFromANewerMinorVersion() throws IOException {
        try (WireClient newClient = new WireClient(getSqlPort(0))) {
            newClient.sendStartup(WireClient.PROTOCOL_VERSION + 2, "user", "admin", "");
            assertThat(newClient.readReplies()).startsWith("v", "R").endsWith("Z:I");
        }
    }

    @Test
    void storesNothingAfterCopyFail() throws Exception {
        client.execute("CREATE TABLE abandoned (a int)");
        assertThat(wire.runQuery("COPY abandoned FROM STDIN")).containsExactly("G");
        wire.sendMessage('d', "1\n".repeat(2_000_000).getBytes(UTF_8));
        wire.sendMessage('f', "the file is unreadable");
        assertThat(wire.readReplies()).containsExactly("E:57014", "Z:I");
        client.assertRows("SELECT count(*) FROM abandoned", "0");
        client.waitForRows("SELECT count(*) FROM gangway.reservations", "0");
    }

    @Test
    void cancelsThroughAnyCoordinatorOnlyWithTheSecretKey() throws Exception {
        String activity = "SELECT state FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'";
        wire.sendMessage('Q', "SELECT pg_sleep(600)");
        client.waitForRows(activity, "active");
        byte[] wrongKey = wire.getBackendKey().clone();
        wrongKey[wrongKey.length - 1]++;

        sendCancelRequest(wrongKey);
        client.assertRows(activity, "active");

        sendCancelRequest(wire.getBackendKey());
        assertThat(wire.readReplies()).containsExactly("E:57014", "Z:I");
    }

    private static void sendCancelRequest(byte[] backendKey) throws IOException {
        try (WireClient canceler = new WireClient(getSqlPort(1))) {
            canceler.sendStartup(CANCEL_REQUEST, backendKey);
            assertThat(canceler.readReplies()).isEmpty();
        }
    }

    @Test
    void servesThreeThousandConnectionsAtOnce() throws Exception {
        client.execute("CREATE TABLE shared AS SELECT 1 AS a");
        List<WireClient> clients = new ArrayList<>();
        try {
            for (int index = 0; index < 3000; index++) {
                clients.add(WireClient.openSession(getSqlPort(0), "team_" + index % 10));
            }
            for (WireClient each : clients) {
                each.sendMessage('Q', "SELECT a FROM shared");
            }
            for (WireClient each : clients) {
                assertThat(each.readReplies()).endsWith("T", "D", "C:SELECT 1", "Z:I");
            }
        } finally {
            for (WireClient each : clients) {
                each.close();
            }
        }
    }

    @Test
    void answersMutatedConversationsWithoutAnInternalError() throws Exception {
        client.execute("CREATE TABLE fuzzed (a int, b text)");
        byte[] conversation = WireClient.encodeFields(
                WireClient.encodeMessage('P', "s", "SELECT $1, $2::date, 'x' || $3", ONE, 1700),
                WireClient.encodeMessage('D', 'S', "s"),
                WireClient.encodeMessage(
                        'B', "p", "s", ONE, ONE, (short) 3, 10, ONE, NONE, NONE, NONE, ONE, 4, 9000, 1, 'y', ONE, ONE),
                WireClient.encodeMessage('E', "p", 1),
                WireClient.encodeMessage('C', 'P', "p"),
                WireClient.encodeMessage('S'),
                WireClient.encodeMessage('Q', "BEGIN; SET TimeZone = 'UTC'; COPY fuzzed FROM STDIN (FORMAT csv)"),
                WireClient.encodeMessage('d', "1,\"a\"\n".getBytes(UTF_8)),
                WireClient.encodeMessage('c'));
        Set<String> replies = new TreeSet<>();
        for (int seed = 0; seed < Integer.getInteger("gangway.fuzz.count", 2000); seed++) {
            List<String> seedReplies = replayMutation(conversation.clone(), new Random(seed));
            assertThat(seedReplies).as("seed %s", seed).doesNotContain("E:XX000");
            replies.addAll(seedReplies);
        }
        assertThat(replies).contains("C:COPY 1", "E:08P01", "E:22021", "E:42601");
        assertThat(Path.of(cluster.getNode("coordinator-0").logFile()))
                .content(UTF_8)
                .doesNotContain("ERROR");
    }

    private static List<String> replayMutation(byte[] conversation, Random random) throws IOException {
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            conversation[random.nextInt(conversation.length)] = (byte) random.nextInt(256);
        }
        try (WireClient fuzzer = WireClient.openSession(getSqlPort(0), "admin")) {
            fuzzer.sendFields(conversation);
            fuzzer.closeOutput();
            List<String> replies = new ArrayList<>();
            for (List<String> next = fuzzer.readReplies(); !next.isEmpty(); next = fuzzer.readReplies()) {
                replies.addAll(next);
            }
            return replies;
        }
    }
}
