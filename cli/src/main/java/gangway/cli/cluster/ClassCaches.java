package gangway.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * The JVM's ahead-of-time caches of the loaded and linked classes of workers and coordinators. When many nodes share
 * each core, one training run costs less than loading the same classes in all of them.
 * See journal/worker-start-up.md.
 */
final class ClassCaches {
    private static final int MIN_WORKERS_PER_CORE = 8;
    private static final ImmutableList<NodeRole> CACHED_ROLES = ImmutableList.of(NodeRole.COORDINATOR, NodeRole.WORKER);
    private static final Duration DUMP_TIMEOUT = Duration.ofMinutes(2);

    private ClassCaches() {}

    /** Creates the caches if they are worthwhile and missing. The training run needs the ports of {@code settings}. */
    static void prepareCaches(Path directory, ClusterSettings settings) throws IOException, InterruptedException {
        if (settings.workerCount()
                        >= MIN_WORKERS_PER_CORE * Runtime.getRuntime().availableProcessors()
                && Files.notExists(getCacheFile(directory, NodeRole.WORKER))) {
            trainCaches(directory, settings.basePort());
        }
    }

    /** Returns the options that load the cache, if the directory has one for this build and JVM. */
    static List<String> listJvmOptions(Path directory, NodeRole role) throws IOException {
        Path cacheFile = getCacheFile(directory, role);
        // Without relocation, all processes share the pages of the cache.
        return Files.exists(cacheFile)
                ? List.of("-XX:AOTCache=" + cacheFile, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0")
                : List.of();
    }

    private static Path getCacheFile(Path directory, NodeRole role) throws IOException {
        Hasher hasher = Hashing.crc32c().newHasher().putString(Runtime.version().toString(), UTF_8);
        for (Path jar : MoreFiles.listFiles(NodeCommandLine.getLibraryDirectory()).stream()
                .sorted()
                .toList()) {
            hasher.putString(jar.toString(), UTF_8)
                    .putLong(Files.getLastModifiedTime(jar).toMillis());
        }
        return directory.resolve(role + "-classes-" + hasher.hash() + ".aot");
    }

    private static Path getOutputFile(LocalNode node) {
        return Path.of(node.dataDirectory() + ".aot");
    }

    private static void trainCaches(Path directory, int basePort) throws IOException, InterruptedException {
        Path trainingDirectory = Files.createTempDirectory(directory, "training");
        List<String> recordingNames = Lists.transform(CACHED_ROLES, role -> role + "-0");
        LocalCluster cluster = new LocalCluster(trainingDirectory);
        ClusterSettings settings = new ClusterSettings(
                1, 1, 2, basePort, ClusterSettings.DEFAULT.workerThreads(), null, false, false, null);
        ClusterFile nodes = cluster.startNodes(
                settings,
                node -> recordingNames.contains(node.name())
                        ? List.of("-XX:AOTCacheOutput=" + getOutputFile(node))
                        : List.of());
        List<LocalNode> recordingNodes = Lists.transform(recordingNames, nodes::findNode);
        try (Connection connection = DriverManager.getConnection(
                        nodes.findNode("coordinator-0").formatJdbcUrl(), "admin", "");
                Statement statement = connection.createStatement()) {
            String script = Resources.toString(Resources.getResource(ClassCaches.class, "training.sql"), UTF_8);
            for (String sql : Splitter.on("\n\n").split(script)) {
                statement.execute(sql);
            }
            LocalCluster.signalAndAwaitExit(recordingNodes, ProcessHandle::destroy, DUMP_TIMEOUT);
        } catch (SQLException exception) {
            throw new StartupException(
                    "the training run in %s failed: %s".formatted(trainingDirectory, exception.getMessage()),
                    exception);
        } finally {
            cluster.stopCluster();
        }
        for (LocalNode node : recordingNodes) {
            Files.move(getOutputFile(node), getCacheFile(directory, node.role()));
        }
        MoreFiles.deleteRecursively(trainingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
