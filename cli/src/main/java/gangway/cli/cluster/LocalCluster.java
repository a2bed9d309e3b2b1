package gangway.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import gangway.node.options.StartupException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Starts and stops the node processes of the cluster in one directory. The processes outlive this one. */
public final class LocalCluster {
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Nodes start in groups, so that starting JVMs do not take the CPU from the heartbeats of running ones. */
    private static final int STARTING_NODES_PER_CORE = 5;

    private final Path directory;

    public LocalCluster(Path directory) throws IOException {
        this.directory = directory.toFile().getCanonicalFile().toPath();
    }

    /** Returns the cluster that the directory already holds. */
    public Optional<ClusterFile> findStoredCluster() throws IOException {
        return Files.exists(directory.resolve(ClusterFile.FILE_NAME))
                ? Optional.of(ClusterFile.read(directory))
                : Optional.empty();
    }

    /**
     * Starts every node that is not running, and returns when each coordinator answers queries. If that fails, it ends
     * the processes that it started.
     */
    public ClusterFile startCluster(ClusterSettings settings) throws IOException, InterruptedException {
        Files.createDirectories(directory);
        if (listStoredNodes().stream().allMatch(node -> node.findProcess().isEmpty())) {
            ClassCaches.prepareCaches(directory, settings);
        }
        return startNodes(settings, createCacheOptions());
    }

    ClusterFile startNodes(ClusterSettings settings, Function<LocalNode, List<String>> jvmOptions)
            throws IOException, InterruptedException {
        ReadinessProbe probe = new ReadinessProbe();
        try {
            ClusterFile cluster;
            boolean isNew;
            try (FileChannel _ = lockDirectory()) {
                isNew = listStoredNodes().isEmpty();
                cluster = ClusterFile.assignNodes(directory, settings, listStoredNodes());
                cluster = launchNodes(cluster, cluster.nodes(), jvmOptions, probe);
            }
            probe.awaitQueries(cluster);
            if (!isNew) {
                probe.awaitManagers(cluster);
            }
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            probe.listProcesses().forEach(ProcessHandle::destroyForcibly);
            throw exception;
        }
    }

    /** Starts one node unless it is running, and returns when it listens. The cluster need not have a quorum. */
    public LocalNode startNode(String name) throws IOException, InterruptedException {
        return launchStoredNodes(List.of(ClusterFile.read(directory).findNode(name)), new ReadinessProbe())
                .findNode(name);
    }

    /** Starts those of {@code nodes} that are not running, and returns when {@code members} and all replicas have caught up. */
    void startAndAwaitRedundancy(List<LocalNode> nodes, List<LocalNode> members)
            throws IOException, InterruptedException {
        ReadinessProbe probe = new ReadinessProbe();
        probe.awaitRedundancy(launchStoredNodes(nodes, probe), members, nodes.getLast());
    }

    private ClusterFile launchStoredNodes(List<LocalNode> nodes, ReadinessProbe probe)
            throws IOException, InterruptedException {
        try (FileChannel _ = lockDirectory()) {
            ClusterFile cluster = ClusterFile.read(directory);
            return launchNodes(
                    cluster,
                    Lists.transform(nodes, node -> cluster.findNode(node.name())),
                    createCacheOptions(),
                    probe);
        }
    }

    /** Ends all nodes, including paused ones. */
    public void stopCluster() throws IOException, InterruptedException {
        // The managers end first, so that the shutdown of the other nodes changes no ticket and no replica set.
        stopNodes(ClusterFile.read(directory).listNodes(NodeRole.MANAGER), TERMINATION_TIMEOUT);
        try (FileChannel _ = lockDirectory()) {
            stopNodes(ClusterFile.read(directory).nodes(), TERMINATION_TIMEOUT);
        }
    }

    private List<LocalNode> listStoredNodes() throws IOException {
        return findStoredCluster().map(ClusterFile::nodes).orElse(List.of());
    }

    private Function<LocalNode, List<String>> createCacheOptions() throws IOException {
        ListMultimap<NodeRole, String> optionsByRole = ArrayListMultimap.create();
        for (NodeRole role : NodeRole.values()) {
            optionsByRole.putAll(role, ClassCaches.listJvmOptions(directory, role));
        }
        return node -> optionsByRole.get(node.role());
    }

    private FileChannel lockDirectory() throws IOException {
        FileChannel channel = FileChannel.open(directory.resolve("cluster.lock"), CREATE, WRITE);
        channel.lock();
        return channel;
    }

    private ClusterFile launchNodes(
            ClusterFile cluster,
            List<LocalNode> nodes,
            Function<LocalNode, List<String>> jvmOptions,
            ReadinessProbe probe)
            throws IOException, InterruptedException {
        List<LocalNode> stoppedNodes =
                nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
        for (LocalNode node : stoppedNodes) {
            verifyPortsFree(node);
        }
        ClusterFile updatedCluster = cluster;
        int groupSize = STARTING_NODES_PER_CORE * Runtime.getRuntime().availableProcessors();
        for (List<LocalNode> group : Lists.partition(stoppedNodes, groupSize)) {
            for (LocalNode node : group) {
                Process process =
                        launchProcess(node, NodeCommandLine.buildCommand(cluster, node, jvmOptions.apply(node)));
                probe.watchProcess(node, process);
                updatedCluster = updatedCluster.withPid(node.name(), process.pid());
            }
            updatedCluster.write(directory);
            for (LocalNode node : group) {
                probe.awaitListening(node);
            }
        }
        return updatedCluster;
    }

    private static void verifyPortsFree(LocalNode node) throws IOException {
        for (Integer port : Arrays.asList(node.port(), node.sqlPort(), node.httpPort())) {
            try {
                if (port != null) {
                    new ServerSocket(port, 0, InetAddress.ofLiteral(node.host())).close();
                }
            } catch (BindException exception) {
                throw new StartupException(
                        "%s cannot listen on port %s: %s. Free the port, or give a new cluster another --base-port."
                                .formatted(node.name(), port, exception.getMessage()),
                        exception);
            }
        }
    }

    private static Process launchProcess(LocalNode node, List<String> command) throws IOException {
        File logFile = new File(node.logFile());
        Files.createDirectories(logFile.toPath().getParent());
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile))
                .start();
    }

    /** Sends SIGTERM, and SIGKILL after {@code timeout}. */
    static void stopNodes(List<LocalNode> nodes, Duration timeout) throws InterruptedException {
        List<LocalNode> unresponsiveNodes = signalAndAwaitExit(nodes, ProcessHandle::destroy, timeout);
        List<LocalNode> runningNodes =
                signalAndAwaitExit(unresponsiveNodes, ProcessHandle::destroyForcibly, KILL_TIMEOUT);
        if (!runningNodes.isEmpty()) {
            throw new StartupException("cannot end " + Lists.transform(runningNodes, LocalNode::name));
        }
    }

    /** Returns the nodes that still run after {@code timeout}. */
    static List<LocalNode> signalAndAwaitExit(List<LocalNode> nodes, Consumer<ProcessHandle> signal, Duration timeout)
            throws InterruptedException {
        nodes.forEach(node -> node.findProcess().ifPresent(signal));
        long startNanos = System.nanoTime();
        List<LocalNode> runningNodes = nodes;
        while (!runningNodes.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            runningNodes = runningNodes.stream()
                    .filter(node -> node.findProcess().isPresent())
                    .toList();
        }
        return runningNodes;
    }
}
