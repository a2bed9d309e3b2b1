package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.plan.external.StoredObject;
import gangway.storage.SegmentEncoder;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.SmallSegment;
import gangway.storage.StoredColumn;
import gangway.tests.fixture.FaultyStoreProxy.Fault;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.ObjectStoreServer;
import gangway.tests.fixture.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Incremental backups to a directory and to object storage. Each test has the schema {@code books}, and restores into its own cluster. */
class BackupVersionsTest {
    private static final String DIGEST_SQL = "SELECT count(*), sum(id), sum(length(note)) FROM %s";

    enum Destination {
        DIRECTORY,
        LOCATION
    }

    private static ObjectStoreServer server;
    private static TestCluster cluster;

    @TempDir
    Path directory;

    private final String prefix = UUID.randomUUID() + "/";

    @BeforeAll
    static void startServers() throws Exception {
        server = ObjectStoreServer.start();
        cluster = TestCluster.startWithEnvironment(
                server.getEnvironment(), "--managers=1", "--coordinators=1", "--workers=3");
        cluster.executeSql("CREATE LOCATION vault URL 's3://lake/' PROFILE 'test'", "CREATE TEAM finance");
    }

    @AfterAll
    static void stopServers() throws Exception {
        try (ObjectStoreServer _ = server) {
            cluster.close();
        }
    }

    @BeforeEach
    void createTable() throws SQLException {
        server.getProxy().setPolicy(_ -> Fault.NONE);
        dropEverything();
        cluster.executeSql(
                "CREATE SCHEMA books",
                "CREATE TABLE books.charges (id bigint, note text) WITH (shards = 6) DISTRIBUTED BY (id)");
        insertRows(1, 30_000);
    }

    @ParameterizedTest
    @EnumSource
    void copiesOnlyNewSegmentsAndRestoresEachKeptVersion(Destination destination) throws Exception {
        long firstBytes = parseCopiedBytes(runCommand("backup", destination).requireSuccess());
        insertRows(30_001, 30_300);
        List<String> secondRows = readDigest("books.charges");
        assertThat(parseCopiedBytes(runCommand("backup", destination).requireSuccess()))
                .isBetween(1L, firstBytes / 40);
        assertThat(parseCopiedBytes(runCommand("backup", destination).requireSuccess()))
                .isZero();
        cluster.executeSql("DELETE FROM books.charges WHERE id > 3000", "VACUUM FULL books.charges");
        List<String> lastRows = readDigest("books.charges");
        assertThat(runCommand("backup", destination, "--keep=2").requireSuccess())
                .contains("Saved version 4", "Deleted 2 earlier versions");
        assertThat(runCommand("backup", destination, "--list").requireSuccess())
                .matches(
                        "(?s).*Version 3 of \\S+ \\(cluster \\d+, recovery generation 0\\): 30,300 rows.*Version 4 .*");

        assertThat(runCommand("restore", destination, "--version=2").output())
                .contains("has no version 2, but only [3, 4]");
        runCommand("restore", destination, "--version=3", "--table=books.charges", "--as=earlier")
                .requireSuccess();
        assertThat(readDigest("books.earlier")).isEqualTo(secondRows);

        cluster.executeSql("DROP TABLE books.earlier");
        runCommand("backup", destination, "--keep=1").requireSuccess();
        assertThat(listFileSizes(destination).values().stream()
                        .mapToLong(size -> size)
                        .sum())
                .isLessThan(firstBytes / 5);
        dropEverything();
        runCommand("restore", destination).requireSuccess();
        assertThat(readDigest("books.charges")).isEqualTo(lastRows);
        assertThat(cluster.sendHttp(0, "admin", "GET", "/metrics", "").body())
                .containsPattern("gangway_backup_age_seconds \\d{1,2}\\.");
    }

    @ParameterizedTest
    @EnumSource
    void restoresSnapshotsAsTablesAfterTheirTablesHaveChanged(Destination destination) throws Exception {
        cluster.executeSql(
                "ALTER TABLE books.charges OWNER TO finance",
                "GRANT SELECT ON books.charges TO PUBLIC",
                "ALTER TABLE books.charges SET (history_retention = '7 days')",
                "CREATE TABLE books.dropped AS SELECT 7 AS id, 'seven' AS note, 'hidden' AS secret",
                "CREATE SNAPSHOT december FOR SCHEMA books",
                "DELETE FROM books.charges WHERE id % 2 = 0",
                "ALTER TABLE books.dropped DROP secret",
                "DROP TABLE books.dropped");
        TestCluster.waitUntilAsserted(() -> assertThat(
                        cluster.queryRows(
                                "SELECT history_bytes > 0 FROM gangway.table_history WHERE table_name = 'charges' AND dropped_at IS NULL"))
                .containsExactly("t"));
        insertRows(40_001, 41_000);
        cluster.executeSql(
                "CREATE SNAPSHOT january FOR TABLE books.charges",
                "UPDATE books.charges SET note = 'x' WHERE id < 100",
                "ALTER TABLE books.charges SET (shards = 5)",
                "ALTER TABLE books.charges ADD source text DEFAULT 'import'");
        List<List<String>> expected = List.of(
                readDigest("books.charges"),
                readDigest("books.charges FOR SNAPSHOT december"),
                readDigest("books.charges FOR SNAPSHOT january"));
        runCommand("backup", destination).requireSuccess();
        dropEverything();

        runCommand("restore", destination).requireSuccess();

        assertThat(List.of(
                        readDigest("books.charges"),
                        readDigest("december_books.charges"),
                        readDigest("january_books.charges")))
                .isEqualTo(expected)
                .doesNotHaveDuplicates();
        assertThat(cluster.queryRows("TABLE december_books.dropped")).containsExactly("7|seven|hidden");
        assertThatThrownBy(() -> cluster.queryRows("SELECT source FROM january_books.charges"))
                .hasMessageContaining("column \"source\" does not exist");
        assertThat(
                        cluster.queryRows(
                                "SELECT retention_ms FROM gangway.table_history WHERE schema_name = 'books' AND dropped_at IS NULL"))
                .containsExactly("604800000");
        cluster.executeSql("CREATE TEAM IF NOT EXISTS sales", "GRANT USAGE ON SCHEMA january_books TO sales");
        try (Connection owner = cluster.openConnection(0, "finance");
                Connection other = cluster.openConnection(0, "sales")) {
            assertThat(TestCluster.queryRows(owner, "SELECT count(*) FROM january_books.charges"))
                    .containsExactly("16000");
            assertThatThrownBy(() -> TestCluster.queryRows(other, "TABLE january_books.charges"))
                    .hasMessageContaining("permission denied for table");
        }
        dropEverything();
        runCommand("restore", destination, "--skip-snapshots").requireSuccess();
        assertThat(cluster.queryRows("SELECT nspname FROM pg_namespace WHERE nspname LIKE '%books'"))
                .containsExactly("books");
    }

    @Test
    void restoresKeysSequencesAndMaterializedViewsAndOmitsADamagedView() throws Exception {
        cluster.executeSql(
                "CREATE TABLE books.ports (id serial PRIMARY KEY, note text CHECK (note <> ''))",
                "INSERT INTO books.ports (note) VALUES ('HAM'), ('RTM')",
                "CREATE TABLE books.calls (port int REFERENCES books.ports NOT ENFORCED)",
                "CREATE MATERIALIZED VIEW books.intact AS SELECT count(*) FROM books.ports",
                "CREATE MATERIALIZED VIEW books.lost AS SELECT 1 AS n",
                "CREATE MATERIALIZED VIEW books.pending AS SELECT 1 AS n WITH NO DATA",
                "CREATE SNAPSHOT december FOR SCHEMA books");
        runCommand("backup", Destination.LOCATION).requireSuccess();
        server.getStore()
                .deleteObject(server.listObjects(prefix + "segments/").getLast().key());
        dropEverything();

        assertThat(runCommand("restore", Destination.LOCATION).output())
                .contains("except the damaged tables [books.lost, december_books.lost]");

        assertThat(cluster.queryRows("INSERT INTO books.ports (note) VALUES ('ANR') RETURNING id > 2"))
                .containsExactly("t");
        assertThatThrownBy(() -> cluster.executeSql("INSERT INTO books.ports VALUES (1, 'ANR')"))
                .hasMessageContaining("duplicate key");
        assertThat(cluster.queryRows("SELECT confrelid::regclass::text FROM pg_constraint WHERE contype = 'f'"))
                .containsExactly("books.ports");
        cluster.executeSql("REFRESH MATERIALIZED VIEW books.intact");
        assertThat(cluster.queryRows("SELECT * FROM books.intact, december_books.intact"))
                .containsExactly("3|2");
        assertThatThrownBy(() -> cluster.queryRows("TABLE books.pending"))
                .hasMessageContaining("has not been populated");
        assertThatThrownBy(() -> cluster.queryRows("TABLE december_books.pending"))
                .hasMessageContaining("does not exist");
    }

    @Test
    void givesATableThatIsRestoredBesideItsOriginalItsOwnSequenceName() throws Exception {
        cluster.executeSql("CREATE TABLE books.ports (id serial, code bigint DEFAULT currval('ports_id_seq'))");
        runCommand("backup", Destination.LOCATION).requireSuccess();
        runCommand("restore", Destination.LOCATION, "--table=books.ports", "--as=ports_copy")
                .requireSuccess();

        cluster.queryRows("SELECT setval(pg_get_serial_sequence('books.ports', 'id'), 100)");
        cluster.queryRows("SELECT setval(pg_get_serial_sequence('books.ports_copy', 'id'), 5)");

        assertThat(cluster.queryRows("INSERT INTO books.ports DEFAULT VALUES RETURNING id"))
                .containsExactly("101");
        assertThat(cluster.queryRows("INSERT INTO books.ports_copy DEFAULT VALUES RETURNING id, code"))
                .containsExactly("6|6");
    }

    /** A reverted cluster gives the ids of its lost writes to others. Which ones depends on timing, so this replaces a segment instead. */
    @Test
    void keepsBothContentsOfASegmentIdThatWasUsedTwice() throws Exception {
        try (TestCluster source = startSingleWorker()) {
            source.executeSql("CREATE TABLE amounts WITH (shards = 1) AS SELECT 1::bigint AS n");
            for (Destination destination : Destination.values()) {
                runCommand("backup", source, destination).requireSuccess();
            }
            source.stopCluster();
            replaceOnlySegment(Path.of(source.getNode("worker-0").dataDirectory(), "segments"), 2);
            source.startCluster();
            for (Destination destination : Destination.values()) {
                runCommand("backup", source, destination).requireSuccess();
            }
        }

        for (Destination destination : Destination.values()) {
            for (int version = 1; version <= 2; version++) {
                runCommand("restore", destination, "--version=" + version, "--table=amounts", "--as=books.amounts")
                        .requireSuccess();
                assertThat(cluster.queryRows("TABLE books.amounts")).containsExactly(String.valueOf(version));
                cluster.executeSql("DROP TABLE books.amounts");
            }
        }
    }

    private static void replaceOnlySegment(Path segmentDirectory, long amount) throws IOException {
        try (SegmentStore store = SegmentStore.openWithLog(segmentDirectory)) {
            SegmentId id = Iterables.getOnlyElement(store.listSegments());
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            SegmentEncoder encoder =
                    new SegmentEncoder(id, List.of(new StoredColumn(0, DataType.BIGINT)), _ -> null, bytes::writeBytes);
            encoder.appendRows(Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(amount))), new int[] {0}, 0, 1);
            assertThat(encoder.finishSegment()).isEqualTo(store.getByteCount(id));
            store.deleteSegment(id);
            store.reclaimSpace();
            store.storeSegments(List.of(new SmallSegment(id, bytes.toByteArray())));
        }
    }

    private static TestCluster startSingleWorker() throws Exception {
        TestCluster source = TestCluster.startWithEnvironment(
                server.getEnvironment(), "--managers=1", "--coordinators=1", "--workers=1");
        source.executeSql("CREATE LOCATION vault URL 's3://lake/' PROFILE 'test'");
        return source;
    }

    @ParameterizedTest
    @EnumSource
    void neitherKeepsNorRestoresAnIncompleteVersionInPlaceOfACompleteOne(Destination destination) throws Exception {
        try (TestCluster source = startSingleWorker()) {
            source.executeSql("CREATE TABLE amounts WITH (shards = 1) AS SELECT 1 AS n");
            runCommand("backup", source, destination).requireSuccess();
            source.executeSql("UPDATE amounts SET n = 2", "VACUUM FULL amounts", "CREATE TABLE empty (n int)");
            source.killNode("worker-0");
            assertThat(runCommand("backup", source, destination, "--keep=1").output())
                    .contains("version 2 is incomplete");
            source.startNode("worker-0");

            assertThat(runCommand("backup", source, destination, "--list")
                            .requireSuccess()
                            .lines())
                    .filteredOn(line -> line.contains("INCOMPLETE"))
                    .singleElement()
                    .asString()
                    .startsWith("Version 2 ")
                    .endsWith("without the tables [public.amounts]");
            assertThat(runCommand("restore", destination).output())
                    .contains("nothing was restored", "--version 1 for the latest complete one");
            runCommand("restore", destination, "--table=empty", "--as=books.empty")
                    .requireSuccess();

            assertThat(source.queryRows("TABLE amounts")).containsExactly("2");
            assertThat(runCommand("backup", source, destination, "--keep=2").requireSuccess())
                    .contains("Deleted 0 earlier versions");
            runCommand("restore", destination, "--version=1", "--table=amounts", "--as=books.amounts")
                    .requireSuccess();
            assertThat(cluster.queryRows("TABLE books.amounts")).containsExactly("1");
            assertThat(runCommand("backup", source, destination, "--keep=2").requireSuccess())
                    .contains("Deleted 2 earlier versions");
        }
    }

    @Test
    void uploadsALargeSegmentAndALargeManifestInParts() throws Exception {
        cluster.executeSql(
                "CREATE TABLE books.large WITH (shards = 1) AS SELECT n AS id, md5(n::text) || md5(n || 'x') AS note FROM generate_series(1, 1300000) n");
        for (int index = 0; index < 6; index++) {
            cluster.executeSql(
                    "CREATE VIEW books.v%s AS SELECT 1".formatted(index),
                    "COMMENT ON VIEW books.v%s IS '%s'".formatted(index, "x".repeat(1_000_000)));
        }
        List<String> expectedRows = readDigest("books.large");
        Set<String> multipartKeys = ConcurrentHashMap.newKeySet();
        server.getProxy().setPolicy(request -> {
            if (request.contains("partNumber=2")) {
                multipartKeys.add(request.substring(0, request.indexOf('?')));
            }
            return Fault.NONE;
        });

        runCommand("backup", Destination.LOCATION).requireSuccess();
        dropEverything();
        runCommand("restore", Destination.LOCATION).requireSuccess();

        assertThat(multipartKeys).hasSize(2);
        assertThat(readDigest("books.large")).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @EnumSource
    void copiesADamagedFileOfAnEarlierVersionAgain(Destination destination) throws Exception {
        runCommand("backup", destination).requireSuccess();
        String key = listFileSizes(destination).lastKey();
        if (destination == Destination.DIRECTORY) {
            Files.write(directory.resolve(key), flipByte(Files.readAllBytes(directory.resolve(key))));
        } else {
            server.writeObject(
                    key, flipByte(server.readObject(server.listObjects(key).getFirst())));
            assertThat(runCommand("backup", destination, "--skip-verification").requireSuccess())
                    .contains("in 0 of 6 segments");
        }

        assertThat(runCommand("backup", destination).requireSuccess())
                .contains("is damaged, and is copied again", "in 1 of 6 segments");

        runCommand("restore", destination, "--version=1", "--table=books.charges", "--as=earlier")
                .requireSuccess();
        assertThat(readDigest("books.earlier")).isEqualTo(readDigest("books.charges"));
    }

    @Test
    void namesTheUnreadableVersionThatPreventsPruning() throws Exception {
        for (int count = 0; count < 2; count++) {
            runCommand("backup", Destination.LOCATION).requireSuccess();
        }
        server.writeObject(prefix + "manifest.2", new byte[3]);

        assertThat(runCommand("backup", Destination.LOCATION, "--keep=2").output())
                .contains("Saved version 3", "no version was deleted", "version 2 needs", "\"manifest.2\"");
    }

    @Test
    void copiesAnObjectAgainThatTheStoreCannotRead() {
        runCommand("backup", Destination.LOCATION).requireSuccess();
        String key = server.listObjects(prefix + "segments/").getFirst().key();
        server.getProxy().setPolicy(request -> request.matches("GET \\S+" + key + " .*") ? Fault.REFUSAL : Fault.NONE);

        assertThat(runCommand("backup", Destination.LOCATION).requireSuccess()).contains("in 1 of 6 segments");
    }

    @Test
    void omitsOnlyTheTablesWhoseObjectsAreDamagedOrMissing() throws Exception {
        cluster.executeSql("CREATE TABLE books.lost AS SELECT 1 AS n", "CREATE TABLE books.intact AS SELECT 7 AS n");
        runCommand("backup", Destination.LOCATION).requireSuccess();
        List<StoredObject> segments = server.listObjects(prefix + "segments/");
        server.writeObject(segments.getFirst().key(), flipByte(server.readObject(segments.getFirst())));
        server.getStore().deleteObject(segments.get(6).key());
        dropEverything();

        assertThat(runCommand("restore", Destination.LOCATION).output())
                .contains("except the damaged tables [books.charges, books.lost]");

        assertThat(cluster.queryRows("SELECT n, to_regclass('books.charges') IS NULL FROM books.intact"))
                .containsExactly("7|t");
    }

    @Test
    void keepsItsVersionAcrossARewriteAndTheLossOfAWorker() throws Exception {
        cluster.executeSql(
                "ALTER TABLE books.charges ADD token text DEFAULT 'kept'",
                "CREATE TABLE books.erased AS SELECT 1 AS n",
                "ALTER TABLE books.erased ADD token text DEFAULT 'secret'",
                "ALTER TABLE books.erased ALTER token DROP DEFAULT",
                "UPDATE books.erased SET token = NULL",
                "VACUUM books.erased");
        List<String> expectedRows = readDigest("books.charges");
        AtomicBoolean isInterrupted = new AtomicBoolean();
        server.getProxy().setPolicy(request -> {
            if (request.contains("prefix=" + prefix.replace("/", "%2F") + "segments")
                    && !isInterrupted.getAndSet(true)) {
                cluster.executeSql(
                        "DELETE FROM books.charges WHERE id > 10",
                        "ALTER TABLE books.charges SET (shards = 4)",
                        "VACUUM FULL books.charges");
                cluster.killNode("worker-1");
            }
            return Fault.NONE;
        });
        try {
            runCommand("backup", Destination.LOCATION).requireSuccess();
        } finally {
            cluster.startNode("worker-1");
        }
        dropEverything();

        runCommand("restore", Destination.LOCATION).requireSuccess();

        assertThat(isInterrupted).isTrue();
        assertThat(readDigest("books.charges WHERE token = 'kept'")).isEqualTo(expectedRows);
        assertThat(server.readObject(server.listObjects(prefix + "manifest").getFirst()))
                .asString(StandardCharsets.ISO_8859_1)
                .doesNotContain("secret");
    }

    @Test
    void repeatsRequestsThatAreThrottledOrLoseTheirResponse() throws Exception {
        List<Fault> faults = List.of(Fault.THROTTLING, Fault.LOST_RESPONSE, Fault.TRUNCATED_RESPONSE, Fault.NONE);
        Map<String, AtomicInteger> countsByRequest = new ConcurrentHashMap<>();
        server.getProxy()
                .setPolicy(request -> faults.get(countsByRequest
                                .computeIfAbsent(request, _ -> new AtomicInteger())
                                .getAndIncrement()
                        % faults.size()));
        List<String> expectedRows = readDigest("books.charges");

        runCommand("backup", Destination.LOCATION).requireSuccess();
        dropEverything();
        runCommand("restore", Destination.LOCATION).requireSuccess();

        assertThat(readDigest("books.charges")).isEqualTo(expectedRows);
    }

    @Test
    void resumesAFailedBackupWhichIsNoVersion() {
        server.getProxy().setPolicy(request -> request.matches("PUT \\S+/manifest .*") ? Fault.REFUSAL : Fault.NONE);
        assertThat(runCommand("backup", Destination.LOCATION).output())
                .contains("cannot write s3://lake/" + prefix + "manifest", "403 (AccessDenied)");
        assertThat(runCommand("restore", Destination.LOCATION).output()).contains("it has no manifest");

        server.getProxy().setPolicy(_ -> Fault.NONE);
        assertThat(runCommand("backup", Destination.LOCATION).requireSuccess())
                .contains("in 0 of 6 segments", "Saved version 1");
    }

    /** The slow backup is to be version 2, which others write and prune meanwhile, together with the segments that it reuses. */
    @Test
    void failsABackupThatOthersHaveOvertaken() throws Exception {
        runCommand("backup", Destination.LOCATION).requireSuccess();
        CountDownLatch arrival = new CountDownLatch(1);
        CountDownLatch release = new CountDownLatch(1);
        server.getProxy().setPolicy(request -> {
            if (request.matches("PUT \\S+/manifest\\.2 .*")) {
                arrival.countDown();
                release.await();
            }
            return Fault.NONE;
        });
        CompletableFuture<GangwayCommand.Result> slowBackup = CompletableFuture.supplyAsync(
                () -> runCommand("backup", Destination.LOCATION), Thread::startVirtualThread);
        arrival.await();
        server.getProxy().setPolicy(_ -> Fault.NONE);
        cluster.executeSql("VACUUM FULL books.charges");
        runCommand("backup", Destination.LOCATION).requireSuccess();
        runCommand("backup", Destination.LOCATION, "--keep=1").requireSuccess();
        release.countDown();

        assertThat(slowBackup.get().output()).contains("has finished meanwhile");
        assertThat(listFileSizes(Destination.LOCATION).keySet())
                .filteredOn(key -> key.contains("manifest"))
                .containsExactly(prefix + "manifest.3");
    }

    @Test
    void restoresNothingOfAVersionThatIsPrunedMeanwhile() throws Exception {
        cluster.executeSql("CREATE TABLE books.intact AS SELECT 7 AS n");
        runCommand("backup", Destination.LOCATION).requireSuccess();
        cluster.executeSql("VACUUM FULL books.charges");
        AtomicBoolean isPruned = new AtomicBoolean();
        server.getProxy().setPolicy(request -> {
            if (request.matches("GET \\S+prefix=\\S+segments.*") && !isPruned.getAndSet(true)) {
                runCommand("backup", Destination.LOCATION, "--keep=1").requireSuccess();
                dropEverything();
            }
            return Fault.NONE;
        });

        assertThat(runCommand("restore", Destination.LOCATION).output())
                .contains("nothing was restored", "version 1 was pruned");
        assertThat(cluster.queryRows("SELECT to_regclass('books.intact') IS NULL"))
                .containsExactly("t");
    }

    @Test
    void restoresLocationsAndSpreadKeysIntoAnotherClusterAndContinuesTheBackupThere() throws Exception {
        cluster.executeSql(
                "CREATE LOCATION exports URL 's3://lake/exports' PROFILE 'test'",
                "GRANT READ ON LOCATION exports TO finance",
                "CREATE TABLE books.hot (customer int, id bigint, note text) WITH (shards = 6) DISTRIBUTED BY (customer)",
                "INSERT INTO books.hot SELECT CASE WHEN n % 10 = 0 THEN n ELSE 1 END, n, 'x' FROM generate_series(1, 400000) n",
                "ALTER TABLE books.hot SET (spread_by = 'id')",
                "CREATE TABLE books.rates DISTRIBUTED REPLICATED AS SELECT 1 AS id, 'EUR' AS note");
        String hotKeysSql = "SELECT key, spread_column FROM gangway.hot_keys";
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.queryRows(hotKeysSql)).isNotEmpty());
        List<String> hotKeys = cluster.queryRows(hotKeysSql);
        runCommand("backup", Destination.LOCATION).requireSuccess();
        cluster.executeSql("DROP LOCATION exports");

        try (TestCluster target = startSingleWorker()) {
            runCommand("restore", target, Destination.LOCATION).requireSuccess();

            for (String table : List.of("books.hot", "books.hot WHERE customer = 1", "books.rates")) {
                assertThat(target.queryRows(DIGEST_SQL.formatted(table))).isEqualTo(readDigest(table));
            }
            assertThat(target.queryRows(hotKeysSql)).isNotEmpty().isEqualTo(hotKeys);
            assertThat(target.queryRows("SELECT name, url, readers FROM gangway.locations"))
                    .containsExactly("exports|s3://lake/exports/|{finance}", "vault|s3://lake/|{}");
            assertThat(runCommand("backup", target, Destination.LOCATION).requireSuccess())
                    .contains("all segments are copied", "Saved version 2");
        }
    }

    private static byte[] flipByte(byte[] bytes) {
        bytes[bytes.length / 2] ^= 1;
        return bytes;
    }

    private static void dropEverything() throws SQLException {
        cluster.executeSql(
                "DROP SNAPSHOT IF EXISTS december, january",
                "DROP SCHEMA IF EXISTS books, december_books, january_books CASCADE");
    }

    private static void insertRows(int firstId, int lastId) throws SQLException {
        cluster.executeSql("INSERT INTO books.charges SELECT n, md5(n::text) FROM generate_series(%s, %s) n"
                .formatted(firstId, lastId));
    }

    private static List<String> readDigest(String source) throws SQLException {
        return cluster.queryRows(DIGEST_SQL.formatted(source));
    }

    private static long parseCopiedBytes(String output) {
        Matcher copied = Pattern.compile("(?m)^Copied ([\\d,]+) of").matcher(output);
        assertThat(copied.find()).as(output).isTrue();
        return Long.parseLong(copied.group(1).replace(",", ""));
    }

    private NavigableMap<String, Long> listFileSizes(Destination destination) throws IOException {
        TreeMap<String, Long> sizes = new TreeMap<>();
        if (destination == Destination.LOCATION) {
            server.listObjects(prefix).forEach(object -> sizes.put(object.key(), object.byteCount()));
            return sizes;
        }
        for (Path path : MoreFiles.fileTraverser().breadthFirst(directory)) {
            if (Files.isRegularFile(path)) {
                sizes.put(directory.relativize(path).toString(), Files.size(path));
            }
        }
        return sizes;
    }

    private GangwayCommand.Result runCommand(String command, Destination destination, String... options) {
        return runCommand(command, cluster, destination, options);
    }

    private GangwayCommand.Result runCommand(
            String command, TestCluster target, Destination destination, String... options) {
        return GangwayCommand.runGangway(Stream.concat(
                        Stream.of(
                                command,
                                "--url=postgresql://admin@127.0.0.1:%s/gangway"
                                        .formatted(
                                                target.getNode("coordinator-0").sqlPort()),
                                destination == Destination.DIRECTORY
                                        ? "--directory=" + directory
                                        : "--location=vault/" + prefix),
                        Stream.of(options))
                .toArray());
    }
}
