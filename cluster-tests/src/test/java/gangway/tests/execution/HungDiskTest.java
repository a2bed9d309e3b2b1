package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/**
 * Blocks the syncs of a worker's segments while its data directory has a file named {@code hang}, and the opening of their
 * temporary files while it has {@code hang-open}.
 */
final class HungDiskTest {
    private static final String LIBRARY_SOURCE = """
            #include <stdio.h>
            #include <string.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int fsync(int descriptor) {
                char link[64], path[4096] = {0};
                sprintf(link, "/proc/self/fd/%d", descriptor);
                char *suffix = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/segments") : NULL;
                if (suffix) {
                    strcpy(suffix, "/hang");
                    while (access(path, F_OK) == 0) usleep(100000);
                }
                return syscall(SYS_fsync, descriptor);
            }
            int fdatasync(int descriptor) { return fsync(descriptor); }
            int open64(const char *name, int flags, int mode) {
                const char *suffix = strstr(name, ".pending") ? strstr(name, "/segments") : NULL;
                if (suffix) {
                    char path[4096];
                    snprintf(path, sizeof path, "%.*s/hang-open", (int) (suffix - name), name);
                    while (access(path, F_OK) == 0) usleep(100000);
                }
                return syscall(SYS_openat, /* AT_FDCWD */ -100, name, flags, mode);
            }
            """;
    private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2");
    private static final String SET_TIMEOUT = "SET statement_timeout = '120s'";
    private static final String SMALL_INSERT = "INSERT INTO ledger SELECT generate_series(1, 100), ''";
    private static final String LARGE_INSERT =
            "INSERT INTO ledger SELECT id, md5(id::text) FROM generate_series(1, 500000) id";

    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        Path source = Files.writeString(directory.resolve("hang.c"), LIBRARY_SOURCE);
        String library = directory.resolve("hang.so").toString();
        GangwayCommand.runProcess(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, source.toString()))
                .requireSuccess();
        cluster = TestCluster.startWithEnvironment(
                Map.of("LD_PRELOAD", library), "--managers", 1, "--coordinators", 1, "--workers", WORKERS.size());
        cluster.executeSql("CREATE TABLE ledger (id int, note text) DISTRIBUTED BY (id)");
    }

    @AfterEach
    void stopCluster() throws IOException {
        for (String worker : WORKERS) {
            Files.deleteIfExists(getFaultFile(worker));
        }
        cluster.close();
    }

    @Test
    void commitsWritesWhileOneDiskHangs() throws Exception {
        try (Connection connection = cluster.openConnection(0, "admin");
                Statement transaction = connection.createStatement()) {
            transaction.execute(SET_TIMEOUT);
            transaction.execute("BEGIN");
            transaction.execute(SMALL_INSERT);
            Files.createFile(getFaultFile("worker-1"));

            cluster.executeSql(SET_TIMEOUT, SMALL_INSERT, LARGE_INSERT, "DELETE FROM ledger WHERE id > 1000");
            transaction.execute("COMMIT");
        }
        assertThat(cluster.queryRows("SELECT count(*) FROM ledger")).containsExactly("1200");

        Files.delete(getFaultFile("worker-1"));
        TestCluster.waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT DISTINCT state FROM gangway.shards"))
                .containsExactly("in_sync"));
        cluster.killNode("worker-0");
        cluster.killNode("worker-2");
        assertThat(cluster.queryRows("SELECT sum(id) FROM ledger")).containsExactly("510600");
    }

    @Test
    void repeatsLargeWriteWhoseWriterHangs() throws Exception {
        Files.createFile(getFaultFile("worker-1"));

        cluster.executeSql(SET_TIMEOUT, LARGE_INSERT);

        assertThat(cluster.queryRows("SELECT count(note) FROM ledger")).containsExactly("500000");
    }

    @Test
    void commitsLargeCopyWhoseWriterHangs() throws Exception {
        Files.createFile(getFaultFile("worker-1"));

        assertThat(copyLargeInput("30s")).isEqualTo(300_000);

        assertThat(cluster.queryRows("SELECT DISTINCT worker FROM gangway.shards WHERE state <> 'in_sync'"))
                .containsExactly("worker-1");
        cluster.killNode("worker-1");
        cluster.killNode("worker-2");
        assertThat(cluster.queryRows("SELECT count(DISTINCT note) FROM ledger")).containsExactly("300000");
    }

    @Test
    void largeCopyWaitsForStalledWriterThatTheCommitRequires() throws Exception {
        killWorkerAndAwaitDetection("worker-0");
        Files.createFile(getFaultFile("worker-1"));
        FutureTask<Long> copy = new FutureTask<>(() -> copyLargeInput("120s"));
        Thread.startVirtualThread(copy);
        Thread.sleep(Duration.ofSeconds(20));
        assertThat(copy).isNotDone();

        Files.delete(getFaultFile("worker-1"));

        assertThat(copy.get()).isEqualTo(300_000);
        cluster.killNode("worker-2");
        assertThat(cluster.queryRows("SELECT count(DISTINCT note) FROM ledger")).containsExactly("300000");
    }

    @Test
    void commitsLargeCopyWhoseWriterCannotOpenFiles() throws Exception {
        Path faultFile = Files.createFile(getFaultFile("worker-1").resolveSibling("hang-open"));
        try {
            assertThat(copyLargeInput("30s")).isEqualTo(300_000);
        } finally {
            Files.delete(faultFile);
        }
    }

    @Test
    void omitsHungDiskOnceAnotherReplicaIsRepaired() throws Exception {
        Files.createFile(getFaultFile("worker-0"));
        cluster.executeSql(SET_TIMEOUT, SMALL_INSERT, SMALL_INSERT);
        Files.createFile(getFaultFile("worker-1"));
        var _ = ForkJoinPool.commonPool()
                .schedule(() -> Files.deleteIfExists(getFaultFile("worker-0")), 3, TimeUnit.SECONDS);

        cluster.executeSql("SET statement_timeout = '60s'", SMALL_INSERT);

        assertThat(cluster.queryRows("SELECT count(*) FROM ledger")).containsExactly("300");
    }

    /** The disk of worker-0 resumes after the write has replaced its stalled writer, so both attempts require worker-1. */
    @Test
    void repeatsWriteOnceStalledReplicaIsNoLongerRequired() throws Exception {
        Files.createFile(getFaultFile("worker-0"));
        cluster.executeSql(SET_TIMEOUT, SMALL_INSERT, SMALL_INSERT);
        Files.createFile(getFaultFile("worker-1"));
        Future<?> write = startWrite();
        Thread.sleep(Duration.ofSeconds(20));
        assertThat(write).isNotDone();

        Files.delete(getFaultFile("worker-0"));

        // A repair that waited for the stalled source would take the 30 s of a chunk's timeout.
        Awaitility.await()
                .atMost(Duration.ofSeconds(28))
                .untilAsserted(() -> assertThat(cluster.queryRows(
                                "SELECT DISTINCT state FROM gangway.shards WHERE worker = 'worker-0'"))
                        .containsExactly("in_sync"));
        write.get();
        cluster.killNode("worker-1");
        cluster.killNode("worker-2");
        assertThat(cluster.queryRows("SELECT sum(id) FROM ledger")).containsExactly("15150");
    }

    @Test
    void waitsWhileAllDisksStall() throws Exception {
        assertWritesWaitFor(WORKERS);
    }

    @Test
    void waitsForStalledReplicaThatTheCommitRequires() throws Exception {
        killWorkerAndAwaitDetection("worker-0");

        assertWritesWaitFor(List.of("worker-1"));
    }

    private void killWorkerAndAwaitDetection(String worker) throws Exception {
        cluster.killNode(worker);
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'dead'"))
                        .containsExactly(worker));
    }

    private long copyLargeInput(String statementTimeout) throws Exception {
        String rows = IntStream.range(0, 300_000)
                .mapToObj(id -> id + "\t" + UUID.randomUUID() + "\n")
                .collect(Collectors.joining());
        try (Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '%s'".formatted(statementTimeout));
            return connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY ledger FROM STDIN", new StringReader(rows));
        }
    }

    /** The second write starts after the stall threshold of 10 s, so the workers refuse it at first. */
    private void assertWritesWaitFor(List<String> workers) throws Exception {
        for (String worker : workers) {
            Files.createFile(getFaultFile(worker));
        }
        Future<?> firstWrite = startWrite();
        Thread.sleep(Duration.ofSeconds(13));
        Future<?> secondWrite = startWrite();
        Thread.sleep(Duration.ofSeconds(7));
        assertThat(List.of(firstWrite, secondWrite)).noneMatch(Future::isDone);

        for (String worker : workers) {
            Files.delete(getFaultFile(worker));
        }
        firstWrite.get();
        secondWrite.get();
        assertThat(cluster.queryRows("SELECT sum(id) FROM ledger")).containsExactly("10100");
    }

    private Future<?> startWrite() {
        FutureTask<?> write = new FutureTask<>(() -> {
            cluster.executeSql(SET_TIMEOUT, SMALL_INSERT);
            return null;
        });
        Thread.startVirtualThread(write);
        return write;
    }

    private Path getFaultFile(String worker) {
        return Path.of(cluster.getNode(worker).dataDirectory(), "hang");
    }
}
