package gangway.cli.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import gangway.cli.cluster.NodeResources.Machine;
import gangway.control.protocol.Timeouts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the {@code java} command that runs one node of a local cluster. */
final class NodeCommandLine {
    private static final long MAX_INITIAL_HEAP_BYTES = 1L << 30;
    private static final long INITIAL_WORKER_HEAP_BYTES = 3L << 30;

    /** Huge pages would add too much to the resident memory of hundreds of small nodes. */
    private static final long MIN_HUGE_PAGE_HEAP_BYTES = 1L << 30;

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

    private NodeCommandLine(ClusterFile cluster, LocalNode node) {
        this.cluster = cluster;
        this.node = node;
        resources = NodeResources.compute(node.role(), cluster.settings(), machine);
    }

    static List<String> buildCommand(ClusterFile cluster, LocalNode node, List<String> extraJvmOptions) {
        NodeCommandLine commandLine = new NodeCommandLine(cluster, node);
        commandLine.addPriority();
        commandLine.addJvmOptions();
        commandLine.words.addAll(extraJvmOptions);
        commandLine.addMainClass();
        commandLine.addNodeOptions();
        return commandLine.words;
    }

    static Path getLibraryDirectory() {
        return Path.of(System.getProperty("gangway.libraries"));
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

    private void addJvmOptions() {
        Path configDirectory = Path.of(System.getProperty("gangway.home"), "conf");
        addWords(Path.of(System.getProperty("java.home"), "bin", "java"), "@" + configDirectory.resolve("jvm.options"));
        if (node.role() != NodeRole.MANAGER) {
            addWords("@" + configDirectory.resolve("engine-jvm.options"));
            addWords("@" + configDirectory.resolve(node.role() + "-jvm.options"));
        }
        boolean isParallel = resources.coreCount() > 2;
        addWords(
                "-XX:ActiveProcessorCount=" + Math.max(2, resources.coreCount()),
                "-Xms"
                        + formatSize(
                                isParallel && node.role() == NodeRole.WORKER
                                        ? Math.min(resources.heapBytes(), INITIAL_WORKER_HEAP_BYTES)
                                        : Math.min(resources.heapBytes() / 4, MAX_INITIAL_HEAP_BYTES)),
                "-Xmx" + formatSize(resources.heapBytes()));
        if (isParallel) {
            addWords("-XX:+UseParallelGC");
        } else {
            addWords("-XX:-UseParallelGC", "-XX:+UseSerialGC", "-XX:-AlwaysTenure", "-XX:MaxTenuringThreshold=15");
        }
        // A huge page can take milliseconds to allocate, which would lengthen the serial collector's pauses most.
        boolean usesHugePages = isParallel && resources.heapBytes() >= MIN_HUGE_PAGE_HEAP_BYTES;
        addWords(usesHugePages ? "-XX:+UseTransparentHugePages" : "-XX:-UseTransparentHugePages");
        addRoleOptions(configDirectory);
        int timeoutFactor = cluster.settings().workerCount() / (WORKERS_PER_CORE * machine.coreCount());
        addWords("-D%s=%s".formatted(Timeouts.WORKER_TIMEOUT_FACTOR_PROPERTY, Math.max(1, timeoutFactor)));
        for (String variable :
                List.of("GANGWAY_JAVA_OPTIONS", "GANGWAY_" + node.role().name() + "_JAVA_OPTIONS")) {
            words.addAll(Splitter.on(CharMatcher.whitespace())
                    .omitEmptyStrings()
                    .splitToList(System.getenv().getOrDefault(variable, "")));
        }
    }

    /**
     * Limits the C2 compiler, which takes its CPU time from the workers here. For code that runs once per query, it pays
     * off only after about 100,000 queries. See journal/control-path-cost.md.
     */
    private void addRoleOptions(Path configDirectory) {
        switch (node.role()) {
            case MANAGER -> addWords("-XX:TieredStopAtLevel=1");
            case COORDINATOR -> {
                addCompilerDirectives(configDirectory.resolve("coordinator-compiler-directives.json"));
                // An excluded method keeps its slow profiling code until it reaches the threshold of C2.
                addWords("-XX:Tier4InvocationThreshold=250", "-XX:Tier3InvokeNotifyFreqLog=8");
                int carrierCount = Math.max(2, resources.coreCount() / CORES_PER_CARRIER);
                addWords("-Djdk.virtualThreadScheduler.parallelism=" + carrierCount);
            }
            case WORKER -> {
                if (cluster.settings().workerCount() > machine.coreCount()) {
                    addCompilerDirectives(configDirectory.resolve("shared-core-compiler-directives.json"));
                    // Otherwise each worker generates and compiles a class for every frequently used method handle.
                    addWords("-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1");
                } else {
                    addCompilerDirectives(configDirectory.resolve("worker-compiler-directives.json"));
                }
                if (cluster.settings().workerCount() >= C1_ONLY_WORKERS_PER_CORE * machine.coreCount()) {
                    // The vector size selects the scalar loops, because the Vector API is fast only with C2.
                    addWords("-XX:TieredStopAtLevel=1", "-XX:MaxVectorSize=16");
                    // Otherwise one large query leaves every heap at its maximum size.
                    addWords("-XX:MinHeapFreeRatio=20", "-XX:MaxHeapFreeRatio=50", "-XX:-ShrinkHeapInSteps");
                }
            }
        }
    }

    private void addCompilerDirectives(Path file) {
        addWords("-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + file);
    }

    private void addMainClass() {
        String jarName = "gangway-%s-%s.jar"
                .formatted(node.role(), getClass().getPackage().getImplementationVersion());
        addWords("-cp", getLibraryDirectory().resolve(jarName), node.role().getMainClass());
    }

    private void addNodeOptions() {
        String managers = cluster.listNodes(NodeRole.MANAGER).stream()
                .map(manager -> manager.host() + ":" + manager.port())
                .collect(joining(","));
        addWords("--name", node.name(), "--data-directory", node.dataDirectory(), "--log-file", node.logFile());
        addWords("--managers", managers, "--port", node.port());
        if (node.sqlPort() != null && node.httpPort() != null) {
            addWords("--sql-port", node.sqlPort(), "--http-port", node.httpPort());
        }
        if (node.role() == NodeRole.WORKER) {
            ClusterSettings settings = cluster.settings();
            addWords("--threads", settings.workerThreads());
            addWords("--cores", NodeResources.computeDriverCount(settings, machine));
            addWords("--memory", requireNonNullElse(settings.workerMemoryBytes(), resources.getQueryMemoryBytes()));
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
