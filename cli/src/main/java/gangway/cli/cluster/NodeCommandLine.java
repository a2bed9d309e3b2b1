package gangway.cli.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import gangway.cli.cluster.NodeResources.Machine;
import gangway.control.protocol.Timeouts;
import gangway.rpc.query.WarmUpScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the call of {@code bin/run-node} for one node of a local cluster. It adds only what follows from sharing a machine. */
final class NodeCommandLine {
    private static final long MAX_INITIAL_HEAP_BYTES = 1L << 30;
    private static final long INITIAL_WORKER_HEAP_BYTES = 2L << 30;

    /** With a carrier thread per core, a coordinator wakes one for nearly every event. See journal/jvm-options.md. */
    private static final int CORES_PER_CARRIER = 4;

    /** The density up to which a busy worker still sends its heartbeats within the standard timeouts. */
    private static final int WORKERS_PER_CORE = 3;

    /** The density from which a worker processes too few rows for C2 to pay off. See journal/large-clusters.md. */
    private static final int C1_ONLY_WORKERS_PER_CORE = 8;

    private final Machine machine = Machine.detect();
    private final List<String> words = new ArrayList<>();
    private final ClusterFile cluster;
    private final LocalNode node;
    private final NodeResources resources;

    /** Empty unless the workers are pinned. */
    private final List<Integer> pinnedCores;

    private NodeCommandLine(ClusterFile cluster, LocalNode node) throws IOException {
        this.cluster = cluster;
        this.node = node;
        pinnedCores = cluster.settings().pinWorkers() ? assignCores(cluster, node) : List.of();
        NodeResources share = NodeResources.compute(node.role(), cluster.settings(), machine);
        resources = pinnedCores.isEmpty() ? share : new NodeResources(pinnedCores.size(), share.heapBytes());
    }

    private static List<Integer> assignCores(ClusterFile cluster, LocalNode node) throws IOException {
        CoreAssignment assignment =
                CoreAssignment.divideAllowedCores(cluster.settings().workerCount());
        return node.role() == NodeRole.WORKER
                ? assignment.getWorkerCores(getWorkerIndex(cluster, node))
                : assignment.getSharedCores();
    }

    private static int getWorkerIndex(ClusterFile cluster, LocalNode worker) {
        return Lists.transform(cluster.listNodes(NodeRole.WORKER), LocalNode::name)
                .indexOf(worker.name());
    }

    static List<String> buildCommand(ClusterFile cluster, LocalNode node, List<String> extraJvmOptions)
            throws IOException {
        NodeCommandLine commandLine = new NodeCommandLine(cluster, node);
        commandLine.addAffinity();
        commandLine.addPriority();
        commandLine.addEnvironment();
        commandLine.addJvmOptions();
        commandLine.words.addAll(extraJvmOptions);
        commandLine.words.add("--");
        commandLine.addNodeOptions();
        return commandLine.words;
    }

    static Path getLibraryDirectory() {
        return Path.of(System.getProperty("gangway.libraries"));
    }

    private void addAffinity() {
        if (!pinnedCores.isEmpty()) {
            addWords("taskset", "--cpu-list", Joiner.on(',').join(pinnedCores));
        }
    }

    /**
     * Among dozens of runnable worker threads for each core, a coordinator's collection pause would stretch beyond its
     * lease. Unlike the workers' timeouts, a lease must not grow. See journal/large-clusters.md.
     */
    private void addPriority() {
        if (node.role() == NodeRole.WORKER
                && cluster.settings().workerCount() > WORKERS_PER_CORE * machine.coreCount()) {
            addWords("nice", "-n", 10);
        }
    }

    /** Workers that share cores would never have enough idle time for their warm-ups. */
    private void addEnvironment() {
        addWords("env", "JAVA_HOME=" + System.getProperty("java.home"));
        if (hasSharedCores()) {
            addWords(WarmUpScript.ENABLING_VARIABLE + "=false");
        }
    }

    private void addJvmOptions() {
        boolean isStandardWorker = node.role() == NodeRole.WORKER && !hasSharedCores();
        String profile = node.role() == NodeRole.MANAGER || hasSharedCores() ? "shared-core" : "standard";
        addWords(
                Path.of(System.getProperty("gangway.home"), "bin", "run-node"),
                getLibraryDirectory(),
                node.role(),
                profile);
        long initialHeapBytes = isStandardWorker
                ? Math.min(resources.heapBytes(), INITIAL_WORKER_HEAP_BYTES)
                : Math.min(resources.heapBytes() / 4, MAX_INITIAL_HEAP_BYTES);
        addWords("-Xms" + formatSize(initialHeapBytes), "-Xmx" + formatSize(resources.heapBytes()));
        addWords("-XX:ActiveProcessorCount=" + Math.max(2, resources.coreCount()));
        int timeoutFactor = cluster.settings().workerCount() / (WORKERS_PER_CORE * machine.coreCount());
        addWords("-D%s=%s".formatted(Timeouts.WORKER_TIMEOUT_FACTOR_PROPERTY, Math.max(1, timeoutFactor)));
        addRoleOptions();
    }

    private boolean hasSharedCores() {
        return cluster.settings().workerCount() >= machine.coreCount();
    }

    private void addRoleOptions() {
        switch (node.role()) {
            case MANAGER -> {}
            case COORDINATOR -> {
                // One team gets at most three quarters of the carriers.
                int carrierCount = Math.max(3, resources.coreCount() / CORES_PER_CARRIER);
                addWords("-Djdk.virtualThreadScheduler.parallelism=" + carrierCount);
            }
            case WORKER -> {
                if (cluster.settings().workerCount() >= C1_ONLY_WORKERS_PER_CORE * machine.coreCount()) {
                    // The vector size selects the scalar loops, because the Vector API is fast only with C2.
                    addWords("-XX:TieredStopAtLevel=1", "-XX:MaxVectorSize=16");
                    // Otherwise one large query leaves every heap at its maximum size.
                    addWords("-XX:MinHeapFreeRatio=20", "-XX:MaxHeapFreeRatio=50", "-XX:-ShrinkHeapInSteps");
                }
            }
        }
    }

    private void addNodeOptions() {
        String managers = cluster.listNodes(NodeRole.MANAGER).stream()
                .map(LocalNode::formatAddress)
                .collect(joining(","));
        addWords("--name", node.name(), "--data-directory", node.dataDirectory(), "--log-file", node.logFile());
        addWords("--managers", managers, "--port", node.port());
        if (node.sqlPort() != null && node.httpPort() != null) {
            addWords("--sql-port", node.sqlPort(), "--http-port", node.httpPort());
        }
        if (node.role() == NodeRole.WORKER) {
            ClusterSettings settings = cluster.settings();
            if (settings.workerThreads() != null) {
                addWords("--threads", settings.workerThreads());
            }
            addWords(
                    "--cores",
                    pinnedCores.isEmpty() ? NodeResources.computeDriverCount(settings, machine) : pinnedCores.size());
            addWords("--memory", requireNonNullElse(settings.workerMemoryBytes(), resources.getQueryMemoryBytes()));
            if (settings.rackCount() != null) {
                addWords("--rack", "rack-" + getWorkerIndex(cluster, node) % settings.rackCount());
            }
            if (settings.audit()) {
                addWords("--audit");
            }
        }
    }

    private void addWords(Object... values) {
        for (Object value : values) {
            words.add(value.toString());
        }
    }

    private static String formatSize(long byteCount) {
        return (byteCount >> 20) + "m";
    }
}
