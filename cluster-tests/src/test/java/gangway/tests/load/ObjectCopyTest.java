package gangway.tests.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.plan.external.StoredObject;
import gangway.tests.fixture.FaultyStoreProxy.Fault;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.ObjectStoreServer;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code COPY} from and to object storage, as the team {@code finance}. In a statement, {@code @/} stands for the test's own prefix. */
class ObjectCopyTest {
    /** About 12 MB in 10 row groups, so that each worker gets splits of one file. */
    private static final String LARGE_SQL = "SELECT n AS id, md5(n::text) AS note FROM range(1, 300001) t(n)";

    private static final String LARGE_DIGEST = "300000|300000|45000150000|300000";
    private static final String DIGEST_SQL =
            "SELECT count(*), count(DISTINCT id), sum(id), count(*) FILTER (WHERE note = md5(id::text)) FROM charges";

    private static ObjectStoreServer server;
    private static TestCluster cluster;

    @TempDir
    Path directory;

    private final String prefix = "finance/" + UUID.randomUUID() + "/";
    private Connection connection;

    @BeforeAll
    static void startServers() throws Exception {
        server = ObjectStoreServer.start();
        cluster = TestCluster.startWithEnvironment(
                server.getEnvironment(), "--managers=1", "--coordinators=1", "--workers=3");
        cluster.executeSql(
                "CREATE TEAM finance",
                "CREATE TEAM sales",
                "CREATE LOCATION lake URL 's3://lake/finance' PROFILE 'test'",
                "GRANT READ, WRITE ON LOCATION lake TO finance");
    }

    @AfterAll
    static void stopServers() throws Exception {
        try (ObjectStoreServer _ = server) {
            cluster.close();
        }
    }

    @BeforeEach
    void createTable() throws SQLException {
        connection = cluster.openConnection(0, "finance");
        executeSql("CREATE TABLE charges (id bigint NOT NULL, note text) WITH (shards = 6) DISTRIBUTED BY (id)");
    }

    @AfterEach
    void dropTables() throws SQLException {
        server.getProxy().setPolicy(_ -> Fault.NONE);
        connection.close();
        cluster.executeSql("DROP SNAPSHOT IF EXISTS earlier", "DROP TABLE IF EXISTS charges, other, copied");
    }

    @Test
    void loadsTheSplitsOfOneFileOnAllWorkersInItsTransaction() throws Exception {
        writeParquet("large.parquet", LARGE_SQL);
        executeSql("BEGIN");
        assertThat(executeSql("COPY charges FROM '@/large.parquet' (FORMAT parquet)"))
                .isEqualTo(300_000);
        assertThat(cluster.queryRows("SELECT count(*) FROM charges")).containsExactly("0");
        assertThat(queryRows(DIGEST_SQL)).containsExactly(LARGE_DIGEST);
        executeSql("ROLLBACK");
        assertThat(queryRows("SELECT count(*) FROM charges")).containsExactly("0");

        for (int repeat = 0; repeat < 2; repeat++) {
            executeSql("SET gangway.request_id = '%s'".formatted(prefix));
            assertThat(executeSql("COPY charges FROM '@/' WITH (FORMAT parquet)"))
                    .isEqualTo(300_000);
        }
        assertThat(queryRows(DIGEST_SQL)).containsExactly(LARGE_DIGEST);
    }

    @Test
    void matchesColumnsAndPartitionsByNameAndFillsTheOthersWithDefaults() throws Exception {
        executeSql(
                "CREATE TABLE other (id int, ship_date date, month text, source text DEFAULT 'lake', amount numeric(8,2))");
        writeParquet("month=2027-01/a.parquet", "SELECT '2027-01-05' AS \"Ship Date\", 1::bigint AS ID, 1.5 AS amount");
        writeParquet("month=2027-02/bü +%.parquet", "SELECT 2 AS id, NULL::text AS source, 'x' AS \"extra.1\"");
        writeParquet("month=2027-02/_temporary/c.parquet", "SELECT 3 AS id");
        server.writeObject(prefix + "month=2027-02/_SUCCESS", new byte[0]);

        assertError("COPY other FROM '@/**/*.parquet' (FORMAT parquet)", "22P04", "extra.1", "SKIP_UNKNOWN_COLUMNS");
        executeSql("COPY other FROM '@/' (FORMAT parquet, SKIP_UNKNOWN_COLUMNS)");
        executeSql("COPY other (id) FROM '@/month=2027-0?/b*.parquet' (FORMAT parquet, SKIP_UNKNOWN_COLUMNS true)");

        assertThat(queryRows("SELECT * FROM other ORDER BY id, month"))
                .containsExactly("1|2027-01-05|2027-01|lake|1.50", "2|null|2027-02|null|null", "2|null|null|lake|null");
        assertError(
                "COPY other (id, amount) FROM '@/**/b*' (FORMAT parquet, SKIP_UNKNOWN_COLUMNS)",
                "22P04",
                "has no column \"amount\"");
        assertError("COPY other FROM '@/*.parquet' (FORMAT parquet)", "58P01", "no object matches");
        assertError("COPY other FROM '@/' (FORMAT csv)", "0A000", "FORMAT parquet");
    }

    @Test
    void columnListDoesNotRedirectTheColumnOfAnUnlistedOne() throws Exception {
        executeSql("CREATE TABLE other (id bigint, margin bigint, \"margin %\" bigint)");
        writeParquet("margins.parquet", "SELECT 1 AS id, 25 AS \"margin %\"");
        String sql = "COPY other (id, margin) FROM '@/margins.parquet' (FORMAT parquet%s)";

        assertError(sql.formatted(""), "22P04", "which the column list omits");
        assertError(sql.formatted(", SKIP_UNKNOWN_COLUMNS"), "22P04", "has no column \"margin\"");
    }

    @Test
    void enforcesKeysAndChecksAndNumbersTheRowsOfASerialColumn() throws Exception {
        executeSql("CREATE TABLE other (id bigint PRIMARY KEY, note text CHECK (note <> ''), line bigserial)");
        writeParquet("large.parquet", LARGE_SQL);
        writeParquet("duplicate.parquet", "SELECT 299999 AS id");
        writeParquet("unchecked.parquet", "SELECT 0 AS id, '' AS note");

        assertError("COPY other FROM '@/*e.parquet' (FORMAT parquet)", "23505");
        assertError("COPY other FROM '@/unchecked.parquet' (FORMAT parquet)", "23514");
        executeSql("COPY other FROM '@/large.parquet' (FORMAT parquet)");
        assertError("COPY other (id) FROM '@/duplicate.parquet' (FORMAT parquet)", "23505");

        assertThat(queryRows("SELECT count(*), count(DISTINCT line) FROM other"))
                .containsExactly("300000|300000");
    }

    @Test
    void followsALayoutChangeDuringTheLoad() throws Exception {
        executeSql("INSERT INTO charges VALUES (0, 'x')");
        writeParquet("large.parquet", LARGE_SQL);
        AtomicBoolean isChanged = new AtomicBoolean();
        server.getProxy().setPolicy(request -> {
            if (!isChanged.getAndSet(true)) {
                cluster.executeSql("ALTER TABLE charges SET (shards = 5)");
            }
            return Fault.NONE;
        });

        executeSql("COPY charges FROM '@/large.parquet' (FORMAT parquet)");

        assertThat(queryRows(DIGEST_SQL + " WHERE id > 0")).containsExactly(LARGE_DIGEST);
        assertThat(queryRows("SELECT count(*) FROM charges WHERE id IN (7, 70000, 299999)"))
                .containsExactly("3");
    }

    @Test
    void loadsNestedValuesAsJsonb() throws Exception {
        executeSql("CREATE TABLE other (id int, shipment jsonb, tags jsonb, rates jsonb, grid jsonb)");
        writeParquet("nested.parquet", """
                SELECT * FROM (VALUES
                  (1, {'to': {'port': 'H"M', 'at': TIMESTAMP '2027-01-02 03:04:05'}, 'legs': [{'kg': 1.50}, NULL, {'kg': NULL}]},
                    ['a', NULL], MAP {7: 'nan'::double}, [[1], [], NULL, [2, 3]]),
                  (2, NULL, NULL, NULL, NULL),
                  (3, {'to': NULL, 'legs': []}, [], MAP {}, [])) t(id, shipment, tags, rates, grid)""");

        executeSql("COPY other FROM '@/nested.parquet' (FORMAT parquet)");

        assertThat(queryRows("SELECT * FROM other ORDER BY id"))
                .containsExactly(
                        "1|{\"to\": {\"at\": \"2027-01-02T03:04:05\", \"port\": \"H\\\"M\"}, \"legs\": [{\"kg\": 1.50}, null, {\"kg\": null}]}"
                                + "|[\"a\", null]|{\"7\": \"NaN\"}|[[1], [], null, [2, 3]]",
                        "2|null|null|null|null",
                        "3|{\"to\": null, \"legs\": []}|[]|{}|[]");
    }

    @Test
    void namesTheFileAndRowOfABadValueAndLoadsNothing() throws Exception {
        writeParquet("null.parquet", "SELECT nullif(id, 250000) AS id, note FROM (%s)".formatted(LARGE_SQL));
        writeParquet("fraction.parquet", "SELECT 1.5 AS id");
        byte[] bytes = writeParquet("large.parquet", LARGE_SQL);
        server.writeObject(prefix + "truncated.parquet", Arrays.copyOf(bytes, bytes.length - 1));
        server.writeObject(prefix + "empty.parquet", new byte[0]);
        Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 2_000_000, (byte) 0xFF);
        server.writeObject(prefix + "damaged.parquet", bytes);

        assertError("COPY charges FROM '@/null.parquet' (FORMAT parquet)", "23502", "null.parquet, row 250000");
        assertError("COPY charges FROM '@/fraction.parquet' (FORMAT parquet)", "22", "fraction.parquet, row 1");
        for (String name : List.of("truncated", "empty", "damaged")) {
            assertError(
                    "COPY charges FROM '@/%s.parquet' (FORMAT parquet)".formatted(name),
                    "22",
                    "s3://lake/" + prefix + name);
        }
        assertThat(queryRows("SELECT count(*) FROM charges")).containsExactly("0");
        TestCluster.waitUntilAsserted(() -> {
            try (var files = Files.walk(cluster.getDirectory())) {
                assertThat(files).noneMatch(file -> file.toString().contains("transfers-"));
            } catch (UncheckedIOException exception) {
                throw new AssertionError(exception);
            }
        });
    }

    @Test
    void refusesTheFilesOfATableFormat() throws Exception {
        writeParquet("delta/day=1/a.parquet", "SELECT 1 AS id");
        server.writeObject(prefix + "delta/_delta_log/0.json", "{}".getBytes(UTF_8));

        for (String pattern : List.of("", "delta/day=1/a.parquet", "*/*/*.parquet")) {
            assertError("COPY charges FROM '@/%s' (FORMAT parquet)".formatted(pattern), "0A000", "Delta Lake");
        }
    }

    @Test
    void failsIfAnObjectChangesAfterTheListing() throws Exception {
        byte[] other = writeParquet("a.parquet", "SELECT 2 AS id");
        writeParquet("a.parquet", "SELECT 1 AS id");
        server.getProxy().setPolicy(request -> {
            if (request.matches("GET \\S+/a.parquet .*")) {
                server.writeObject(prefix + "a.parquet", other);
            }
            return Fault.NONE;
        });

        assertError("COPY charges FROM '@/a.parquet' (FORMAT parquet)", "58030", "a.parquet was changed or deleted");
    }

    @Test
    void loadsAndExportsEachRowOnceThroughAFailingStore() throws Exception {
        writeParquet("large.parquet", LARGE_SQL);
        List<Fault> faults =
                List.of(Fault.THROTTLING, Fault.LOST_RESPONSE, Fault.NONE, Fault.TRUNCATED_RESPONSE, Fault.NONE);
        Map<String, AtomicInteger> countsByRequest = new ConcurrentHashMap<>();
        server.getProxy()
                .setPolicy(request -> faults.get(countsByRequest
                                .computeIfAbsent(request, _ -> new AtomicInteger())
                                .getAndIncrement()
                        % faults.size()));

        executeSql("COPY charges FROM '@/large.parquet' (FORMAT parquet)");
        assertExportIsComplete(executeSql("COPY charges TO '@/export/' (FORMAT parquet)"));
    }

    @Test
    void loadsAndExportsEachRowOnceIfAWorkerIsKilled() throws Exception {
        writeParquet("large.parquet", LARGE_SQL);
        killWorkerDuring("GET \\S+/large.parquet .*", "COPY charges FROM '@/large.parquet' (FORMAT parquet)");
        assertThat(queryRows(DIGEST_SQL)).containsExactly(LARGE_DIGEST);
        assertExportIsComplete(
                killWorkerDuring("PUT \\S+partNumber.*", "COPY charges TO '@/export/' (FORMAT parquet)"));
    }

    /** Each request that matches {@code requestPattern} waits until the worker is gone, so the first attempt cannot finish. */
    private long killWorkerDuring(String requestPattern, String sql) throws Exception {
        CountDownLatch arrival = new CountDownLatch(1);
        CountDownLatch kill = new CountDownLatch(1);
        server.getProxy().setPolicy(request -> {
            if (request.matches(requestPattern)) {
                arrival.countDown();
                kill.await();
            }
            return Fault.NONE;
        });
        FutureTask<Long> statement = new FutureTask<>(() -> executeSql(sql));
        Thread.startVirtualThread(statement);
        arrival.await();
        cluster.killNode("worker-1");
        kill.countDown();
        long rowCount = statement.get();
        cluster.startNode("worker-1");
        TestCluster.waitUntilAsserted(() -> assertThat(
                        cluster.queryRows("SELECT DISTINCT state FROM gangway.shards WHERE table_name = 'charges'"))
                .containsExactly("in_sync"));
        return rowCount;
    }

    private void assertExportIsComplete(long rowCount) throws SQLException {
        assertThat(rowCount).isEqualTo(300_000);
        server.getProxy().setPolicy(_ -> Fault.NONE);
        executeSql("TRUNCATE charges");
        executeSql("COPY charges FROM '@/export/*.parquet' (FORMAT parquet)");
        assertThat(queryRows(DIGEST_SQL)).containsExactly(LARGE_DIGEST);
    }

    @Test
    void cancelsALoadThatWaitsForTheStore() throws Exception {
        writeParquet("a.parquet", "SELECT 1 AS id");
        CountDownLatch release = new CountDownLatch(1);
        try (Statement statement = connection.createStatement()) {
            server.getProxy().setPolicy(request -> {
                if (request.matches("GET \\S+/a.parquet .*")) {
                    statement.cancel();
                    release.await();
                }
                return Fault.NONE;
            });
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(
                            () -> statement.execute(expandPrefix("COPY charges FROM '@/a.parquet' (FORMAT parquet)")))
                    .returns("57014", SQLException::getSQLState);
            TestCluster.waitUntilAsserted(() -> assertThat(
                            cluster.queryRows(
                                    "SELECT count(*) FROM gangway.worker_threads WHERE team = 'finance' AND reserved_threads > 0"))
                    .containsExactly("0"));
        } finally {
            release.countDown();
        }
    }

    @Test
    void exportsEveryTypeSoThatOtherReadersAndALoadGetItBack() throws Exception {
        executeSql("""
                CREATE TABLE other (id int, flag boolean, small smallint, big bigint, single real, wide double precision,
                    cents numeric(12,2), long_decimal numeric(38,10), huge numeric(50,2), free numeric, "a.b" text, code char(4),
                    day date, clock time, local timestamp, instant timestamptz, span interval, key uuid, blob bytea,
                    raw json, document jsonb, numbers int[], words text[], amounts numeric(5,2)[])""");
        executeSql("""
                INSERT INTO other VALUES
                (1, true, -32768, -9223372036854775808, 1.1, 0.1, -1234567890.12, -1234567890123456789012345678.0123456789,
                    123456789012345678901234567890123456789012345.67, 1.500, 'Grüße 😀', 'ab', '0001-01-01', '23:59:59.999999',
                    '1969-12-31 23:59:59.999999', '2027-01-02 03:04:05.000006+01', '-1 month 2 days 00:00:00.000001',
                    '00112233-4455-6677-8899-aabbccddeeff', '\\x00ff', '{"b":1,  "a":2}', '{"b":1,  "a":2}', '{1,NULL,-2147483648}',
                    '{"",NULL,"x,y"}', '{1.50}')""");
        executeSql("INSERT INTO other (id) VALUES (2)");
        executeSql("""
                INSERT INTO other (id, single, wide, "a.b", day, clock, local, instant, blob, numbers)
                VALUES (3, 'NaN', '-Infinity', '', 'infinity', '00:00', '-infinity', 'infinity', '', '{}')""");

        assertThat(executeSql(
                        "COPY (SELECT * FROM other ORDER BY id) TO '@/types/' (FORMAT parquet, COMPRESSION zstd)"))
                .isEqualTo(3);

        executeSql("CREATE TABLE copied AS SELECT * FROM other WHERE false");
        executeSql("COPY copied FROM '@/types/' (FORMAT parquet)");
        assertThat(queryRows("SELECT * FROM copied ORDER BY id"))
                .isEqualTo(queryRows("SELECT * FROM other ORDER BY id"));
        GangwayCommand.runProcess(new ProcessBuilder(
                        PostgresServer.findProgramDirectory().resolve("python").toString(),
                        GangwayCommand.HOME
                                .resolve("cluster-tests/src/test/resources/check_export.py")
                                .toString(),
                        downloadFiles("types/").toString()))
                .requireSuccess();
    }

    @Test
    void exportsOrderedLimitedEmptyAndPastResults() throws Exception {
        executeSql("INSERT INTO charges SELECT n, md5(n::text) FROM generate_series(1, 300000) n");
        executeSql("CREATE SNAPSHOT earlier FOR TABLE charges");
        executeSql("COPY (SELECT id FROM charges ORDER BY note) TO '@/ordered/' (FORMAT parquet)");
        assertThat(queryDuckDb(
                        "SELECT id FROM '%s/*.parquet' LIMIT 5 OFFSET 200000".formatted(downloadFiles("ordered/"))))
                .isEqualTo(queryRows("SELECT id FROM charges ORDER BY note LIMIT 5 OFFSET 200000"));
        assertThat(executeSql("COPY (TABLE charges LIMIT 7) TO '@/limited/' (FORMAT parquet)"))
                .isEqualTo(7);
        assertThat(executeSql(
                        "COPY (SELECT team FROM gangway.teams WHERE team = 'sales') TO '@/teams/' (FORMAT parquet)"))
                .isEqualTo(1);
        executeSql("DELETE FROM charges");

        assertThat(executeSql("COPY charges TO '@/empty/' (FORMAT parquet)")).isZero();
        assertThat(queryDuckDb("SELECT count(note) FROM '%s/*.parquet'".formatted(downloadFiles("empty/"))))
                .containsExactly("0");
        assertExportIsComplete(
                executeSql("COPY (SELECT * FROM charges FOR SNAPSHOT earlier) TO '@/export/' (FORMAT parquet)"));
        assertThat(server.listObjects(prefix + "export/")).hasSizeGreaterThan(1);

        assertError("COPY charges TO '@/export/' (FORMAT parquet)", "58P02", "already has objects");
        assertError("COPY charges TO '@/file.parquet' (FORMAT parquet)", "22023", "must end with a slash");
        assertError("COPY (SELECT time '24:00' AS clock) TO '@/late/' (FORMAT parquet)", "22008", "clock");
        assertError("COPY (SELECT id, id FROM charges) TO '@/twice/' (FORMAT parquet)", "42701", "more than once");
    }

    @Test
    void leavesNoReadableFileOfAFailedExport() throws Exception {
        executeSql("INSERT INTO charges SELECT n, md5(n::text) FROM generate_series(1, 300000) n");
        assertError("COPY (SELECT 1 / (id - 299999), note FROM charges) TO '@/export/' (FORMAT parquet)", "22012");
        assertThat(server.listObjects(prefix)).isEmpty();

        // Only the first file is published.
        for (String refusedMethods : List.of("POST", "POST|DELETE")) {
            AtomicBoolean hasPublished = new AtomicBoolean();
            server.getProxy()
                    .setPolicy(request ->
                            request.matches("(%s) \\S+\\.parquet(\\?uploadId\\S+)? .*".formatted(refusedMethods))
                                            && (request.startsWith("DELETE") || hasPublished.getAndSet(true))
                                    ? Fault.REFUSAL
                                    : Fault.NONE);
            assertThat(server.listObjects(prefix)).isEmpty();
            assertError("COPY charges TO '@/export/' (FORMAT parquet)", "58030", "AccessDenied");
        }

        assertError("COPY charges FROM '@/export/part-*' (FORMAT parquet)", "55000", "was interrupted");
        Path files = downloadFiles("export/");
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> queryDuckDb("SELECT count(*) FROM '%s/*.parquet'".formatted(files)))
                .withMessageContaining("INCOMPLETE-EXPORT");
    }

    @Test
    void publishesOnlyOneOfTwoExportsToAPrefix() throws Exception {
        AtomicBoolean isOvertaken = new AtomicBoolean();
        server.getProxy().setPolicy(request -> {
            if (request.matches("PUT \\S+INCOMPLETE.*") && !isOvertaken.getAndSet(true)) {
                cluster.executeSql(expandPrefix("COPY (SELECT 2 AS id) TO '@/export/' (FORMAT parquet)"));
            }
            return Fault.NONE;
        });

        assertError("COPY (SELECT 1 AS id) TO '@/export/' (FORMAT parquet)", "58P02");

        assertThat(queryDuckDb("SELECT id FROM '%s/*.parquet'".formatted(downloadFiles("export/"))))
                .containsExactly("2");
    }

    /** The load lists the one file that is published, and looks for the marker only after the export has finished. */
    @Test
    void refusesAnExportThatWasListedWhileItWasBeingPublished() throws Exception {
        executeSql("INSERT INTO charges SELECT n, md5(n::text) FROM generate_series(1, 300000) n");
        AtomicBoolean hasPublished = new AtomicBoolean();
        CountDownLatch release = new CountDownLatch(1);
        FutureTask<Boolean> export = new FutureTask<>(() -> {
            cluster.executeSql(expandPrefix("COPY charges TO '@/export/' (FORMAT parquet)"));
            return true;
        });
        server.getProxy().setPolicy(request -> {
            if (request.matches("POST \\S+uploadId.*") && hasPublished.getAndSet(true)) {
                release.await();
            } else if (request.matches("GET \\S+prefix=\\S+INCOMPLETE.*")) {
                release.countDown();
                export.get();
            }
            return Fault.NONE;
        });
        Thread.startVirtualThread(export);
        TestCluster.waitUntilAsserted(
                () -> assertThat(server.listObjects(prefix + "export/part-")).hasSize(1));

        assertError("COPY charges FROM '@/export/part-*' (FORMAT parquet)", "55000", "being published");
        assertThat(executeSql("COPY charges FROM '@/export/part-*' (FORMAT parquet)"))
                .isEqualTo(300_000);
    }

    @Test
    void leavesTheMarkerIfTheCoordinatorIsKilledWhileItPublishes() throws Exception {
        executeSql("INSERT INTO charges SELECT n, md5(n::text) FROM generate_series(1, 300000) n");
        AtomicBoolean hasPublished = new AtomicBoolean();
        server.getProxy()
                .setPolicy(request -> request.matches("POST \\S+uploadId.*") && hasPublished.getAndSet(true)
                        ? Fault.THROTTLING
                        : Fault.NONE);
        CompletableFuture<Void> export = CompletableFuture.runAsync(
                () -> assertError("COPY charges TO '@/export/' (FORMAT parquet)", "08"), Thread::startVirtualThread);
        TestCluster.waitUntilAsserted(
                () -> assertThat(server.listObjects(prefix + "export/part-")).hasSize(1));
        cluster.killNode("coordinator-0");
        export.join();
        server.getProxy().setPolicy(_ -> Fault.NONE);
        cluster.startNode("coordinator-0");
        connection = cluster.openConnection(0, "finance");

        for (String pattern : List.of("", "export/", "*/part-*")) {
            assertError("COPY charges FROM '@/%s' (FORMAT parquet)".formatted(pattern), "55000", "was interrupted");
        }
        assertError("COPY charges TO '@/export/' (FORMAT parquet)", "58P02", "already has objects");
    }

    /** A store that keeps keys as paths would turn the object into a directory. */
    @Test
    void refusesAnExportUnderTheKeyOfAnObject() throws Exception {
        writeParquet("a.parquet", "SELECT 1 AS id");

        assertError("COPY charges TO '@/a.parquet/' (FORMAT parquet)", "58P02", "a.parquet is an object");
        assertError("COPY charges TO '@/a.parquet/b/' (FORMAT parquet)", "58P02", "a.parquet is an object");
        assertThat(executeSql("COPY charges FROM '@/' (FORMAT parquet)")).isEqualTo(1);
    }

    @Test
    void keepsAJsonNullInAList() throws Exception {
        executeSql("CREATE TABLE other (documents jsonb[])");
        executeSql("COPY (SELECT ARRAY['null'::jsonb, NULL, '[1]'] AS documents) TO '@/' (FORMAT parquet)");

        executeSql("COPY other FROM '@/' (FORMAT parquet)");

        assertThat(queryRows("SELECT documents::text FROM other")).containsExactly("{\"null\",NULL,[1]}");
    }

    /** The large values start in the second row group, after rows that must not be loaded again. */
    @Test
    void loadsVeryLargeValuesThatADictionaryRepeats() throws Exception {
        Path path = directory.resolve("dictionary.parquet");
        GangwayCommand.runProcess(new ProcessBuilder(
                        PostgresServer.findProgramDirectory().resolve("python").toString(), "-c", """
                        import sys, pyarrow as pa, pyarrow.parquet as pq
                        notes = pa.DictionaryArray.from_arrays([0] * 7001 + [1] * 2999, ["x", "y" * 400_000])
                        pq.write_table(pa.table({"id": range(10_000), "note": notes}), sys.argv[1], row_group_size=5001)
                        """, path.toString()))
                .requireSuccess();
        server.writeObject(prefix + "dictionary.parquet", Files.readAllBytes(path));

        executeSql("COPY charges FROM '@/' (FORMAT parquet)");

        assertThat(
                        queryRows(
                                "SELECT length(note), count(*), count(DISTINCT id), min(id) FROM charges GROUP BY 1 ORDER BY 1"))
                .containsExactly("1|7001|7001|0", "400000|2999|2999|7001");
    }

    @Test
    void reachesOnlyLocationsWithThePrivilege() throws Exception {
        writeParquet("a.parquet", "SELECT 1 AS id");
        for (String url : List.of("s3://lake/", "s3://lake/finance2/", "s3://lake/*/", "s3://other/finance/")) {
            assertError("COPY charges FROM '%s' (FORMAT parquet)".formatted(url), "42501", "READ privilege");
        }
        assertError("COPY charges FROM 's3://lake/finance/../started' (FORMAT parquet)", "22023", "segment");
        assertError("COPY charges FROM '@/' (FORMAT parquet, ENDPOINT 'x')", "42601", "endpoint");
        assertError("CREATE LOCATION own URL 's3://lake/' PROFILE 'test'", "42501");
        assertError("GRANT READ ON LOCATION lake TO sales", "42501");

        cluster.executeSql(
                "GRANT READ ON LOCATION lake TO sales",
                "CREATE LOCATION unset URL 's3://unset/' PROFILE 'unset'",
                "GRANT ALL ON LOCATION unset TO sales");
        connection.close();
        connection = cluster.openConnection(0, "sales");
        executeSql("CREATE TABLE other (id int)");
        assertThat(queryRows("SELECT name, can_read, can_write, readers FROM gangway.locations"))
                .containsExactly("lake|t|f|null", "unset|t|t|null");
        assertError("COPY other TO '@/export/' (FORMAT parquet)", "42501", "WRITE privilege");
        assertError("COPY charges FROM '@/' (FORMAT parquet)", "42501", "table charges");
        assertError("COPY other TO 's3://unset/' (FORMAT parquet)", "55000", "GANGWAY_S3_UNSET_ENDPOINT");

        cluster.executeSql("CREATE USER bob TEAM finance", "ALTER USER bob READ ONLY");
        try (Connection reader = cluster.openConnection(0, "bob")) {
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() ->
                            TestCluster.queryRows(reader, expandPrefix("COPY charges TO '@/export/' (FORMAT parquet)")))
                    .withMessageContaining("WRITE privilege");
        }

        cluster.executeSql("ALTER TEAM sales PAUSE");
        CompletableFuture<Void> queued = CompletableFuture.runAsync(
                () -> assertError("COPY other FROM '@/' (FORMAT parquet)", "42501", "READ privilege"),
                Thread::startVirtualThread);
        TestCluster.waitUntilAsserted(() -> assertThat(cluster.queryRows(
                        "SELECT count(*) FROM gangway.tickets WHERE team = 'sales' AND state = 'queued'"))
                .containsExactly("1"));
        cluster.executeSql("REVOKE READ ON LOCATION lake FROM sales", "ALTER TEAM sales RESUME");
        queued.join();
    }

    private String expandPrefix(String sql) {
        return sql.replace("'@/", "'s3://lake/" + prefix);
    }

    /** Returns the row count of the command tag. */
    @CanIgnoreReturnValue
    private long executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(expandPrefix(sql));
        }
    }

    private List<String> queryRows(String sql) throws SQLException {
        return TestCluster.queryRows(connection, sql);
    }

    private void assertError(String sql, String statePrefix, String... messageParts) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> executeSql(sql))
                .satisfies(exception -> assertThat(exception.getSQLState() + " " + exception.getMessage())
                        .startsWith(statePrefix)
                        .contains(ObjectArrays.concat("", messageParts))
                        .doesNotContain(ObjectStoreServer.SECRET_KEY, "127.0.0.1"));
    }

    @CanIgnoreReturnValue
    private byte[] writeParquet(String name, String query) throws SQLException, IOException {
        Path path = directory.resolve("upload");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 30000)".formatted(query, path));
        }
        byte[] bytes = Files.readAllBytes(path);
        server.writeObject(prefix + name, bytes);
        return bytes;
    }

    private Path downloadFiles(String subdirectory) throws IOException {
        Path target = Files.createDirectories(directory.resolve(subdirectory));
        for (StoredObject object : server.listObjects(prefix + subdirectory)) {
            Files.write(directory.resolve(object.key().substring(prefix.length())), server.readObject(object));
        }
        return target;
    }

    private static List<String> queryDuckDb(String sql) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            return TestCluster.queryRows(duckDb, sql);
        }
    }
}
