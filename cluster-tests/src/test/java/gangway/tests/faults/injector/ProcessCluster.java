package gangway.tests.faults.injector;

import gangway.cli.cluster.NodeRole;
import gangway.node.credentials.CredentialsGenerator;
import gangway.tests.faults.workload.ClusterEndpoints;
import gangway.tests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster whose nodes are children of this process. Unlike {@code gangway cluster}, it can put each node on its own
 * {@linkplain IsolatedHosts host}, and it restarts a node without waiting for the rest of the cluster.
 */
public final class ProcessCluster implements AutoCloseable {
    public static final Path HOME = Path.of(System.getProperty("gangway.home"));
    private static final int COORDINATOR_COUNT = 2;
    private static final int PORTS_PER_NODE = 3;
    static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);

    /** {@code installation} is the built checkout whose nodes run. Only isolated hosts differ from each other. */
    public record Shape(
            int managerCount,
            int workerCount,
            int workerThreads,
            List<String> jvmOptions,
            int workersPerHost,
            Path installation) {
        public Shape(int managerCount, int workerCount, int workerThreads, List<String> jvmOptions) {
            this(managerCount, workerCount, workerThreads, jvmOptions, 1, HOME);
        }
    }

    private final PortRange ports = PortRange.reserve();
    private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
    private int definedNodeCount;
    private final Thread shutdownHook = new Thread(() -> nodes.forEach(NodeProcess::killProcess));
    private final Path directory;
    private final Shape shape;
    private final List<String> variables;
    private final ClusterEndpoints endpoints;

    /** Defines a cluster without a result cache, for timings. */
    public ProcessCluster(Path directory, Shape shape) throws IOException {
        this(directory, shape, List.of("GANGWAY_RESULT_CACHE_SIZE=0"));
    }

    /** Each of {@code variables} is a {@code NAME=value} for the environment of every node. */
    public ProcessCluster(Path directory, Shape shape, List<String> variables) throws IOException {
        this.variables = variables;
        this.directory = directory.toAbsolutePath();
        this.shape = shape;
        endpoints = new ClusterEndpoints(
                IntStream.range(shape.managerCount(), shape.managerCount() + COORDINATOR_COUNT)
                        .mapToObj(index -> new ClusterEndpoints.Coordinator(
                                getHost(index), getPort(index) + 1, getPort(index) + 2))
                        .toList(),
                IsolatedHosts.IS_ENABLED ? this.directory.resolve("credentials") : null);
        List<String> managers = IntStream.range(0, shape.managerCount())
                .mapToObj(this::getAddress)
                .toList();
        defineNodes(NodeRole.MANAGER, shape.managerCount(), managers);
        defineNodes(NodeRole.COORDINATOR, COORDINATOR_COUNT, managers);
        defineNodes(NodeRole.WORKER, shape.workerCount(), managers);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public void startNodes() throws Exception {
        createHosts();
        startProcesses();
    }

    /** The first step of {@link #startNodes}. */
    public void createHosts() throws Exception {
        if (IsolatedHosts.IS_ENABLED) {
            IsolatedHosts.createHosts(nodes);
            CredentialsGenerator.generateCredentials(
                    endpoints.credentialsDirectory(),
                    endpoints.coordinators().stream()
                            .map(ClusterEndpoints.Coordinator::host)
                            .toList());
        }
    }

    public void startProcesses() throws Exception {
        for (NodeProcess node : nodes) {
            node.startProcess();
        }
        for (NodeProcess node : nodes) {
            node.awaitStart();
        }
        awaitLiveNodes();
    }

    public ClusterEndpoints getEndpoints() {
        return endpoints;
    }

    public List<NodeProcess> listNodes() {
        return List.copyOf(nodes);
    }

    public List<NodeProcess> listNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role == role).toList();
    }

    public void awaitLiveNodes() throws SQLException, InterruptedException {
        awaitValue("SELECT count(*) FROM gangway.nodes WHERE state = 'live' HAVING count(DISTINCT name) = "
                + nodes.size());
    }

    /** Repeats {@code sql} until it returns a row, and returns that row's first value. */
    public String awaitValue(String sql) throws SQLException, InterruptedException {
        return awaitValue(sql, QUERY_TIMEOUT);
    }

    String awaitValue(String sql, Duration timeout) throws SQLException, InterruptedException {
        return repeatStatement(sql, timeout, statement -> {
            ResultSet rows = statement.executeQuery(sql);
            return rows.next() ? rows.getString(1) : null;
        });
    }

    /** Repeats {@code sql} until it succeeds. */
    void awaitSuccess(String sql) throws SQLException, InterruptedException {
        repeatStatement(sql, QUERY_TIMEOUT, statement -> Boolean.toString(statement.execute(sql)));
    }

    private interface Attempt {
        /** Returns null if the statement must be repeated. */
        String run(Statement statement) throws SQLException;
    }

    private String repeatStatement(String sql, Duration timeout, Attempt action)
            throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        SQLException lastError = null;
        for (int attempt = 0; System.nanoTime() < deadlineNanos; attempt++) {
            try (Connection connection = endpoints.openConnection(attempt % COORDINATOR_COUNT, "admin");
                    Statement statement = connection.createStatement()) {
                String value = action.run(statement);
                if (value != null) {
                    return value;
                }
            } catch (SQLException exception) {
                lastError = exception;
            }
            Thread.sleep(200);
        }
        throw new SQLException("no row within %s from: %s".formatted(timeout, sql), lastError);
    }

    public NodeProcess findLeader() throws SQLException, InterruptedException {
        String name = awaitValue("SELECT name FROM gangway.nodes WHERE is_leader");
        return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
    }

    /** Starts a manager that is no member yet. The other nodes keep their lists of the founders. */
    NodeProcess startNewManager() throws IOException, InterruptedException {
        List<String> managers = Stream.concat(
                        listNodes(NodeRole.MANAGER).stream().map(manager -> manager.address),
                        Stream.of(getAddress(definedNodeCount)))
                .toList();
        defineNode(NodeRole.MANAGER, "manager-" + definedNodeCount, managers);
        NodeProcess manager = nodes.getLast();
        if (IsolatedHosts.IS_ENABLED) {
            IsolatedHosts.addHosts(List.of(manager));
        }
        manager.startProcess();
        manager.awaitStart();
        return manager;
    }

    /** Stops expecting {@code node} to run. The caller ends its process. */
    void forgetNode(NodeProcess node) {
        nodes.remove(node);
    }

    private void defineNodes(NodeRole role, int nodeCount, List<String> managers) {
        for (int roleIndex = 0; roleIndex < nodeCount; roleIndex++) {
            defineNode(role, role + "-" + roleIndex, managers);
        }
    }

    private String getAddress(int nodeIndex) {
        return getHost(nodeIndex) + ":" + getPort(nodeIndex);
    }

    private void defineNode(NodeRole role, String name, List<String> managers) {
        String host = getHost(definedNodeCount);
        int port = getPort(definedNodeCount);
        List<String> command = new ArrayList<>(List.of(
                "env",
                "GANGWAY_QUERY_HISTORY_RETENTION=400 days",
                "JAVA_HOME=" + System.getProperty("java.home"),
                shape.installation().resolve("bin/run-node").toString(),
                shape.installation().resolve("cli/target/lib").toString(),
                role.toString(),
                "shared-core"));
        command.addAll(1, variables);
        command.addAll(List.of("-XX:ActiveProcessorCount=2", "-Xms64m", "-Xmx1g"));
        command.addAll(shape.jvmOptions());
        command.addAll(List.of("--", "--managers=" + String.join(",", managers), "--port=" + port));
        command.addAll(
                switch (role) {
                    case MANAGER -> List.of();
                    case COORDINATOR -> List.of("--sql-port=" + (port + 1), "--http-port=" + (port + 2));
                    case WORKER -> List.of("--audit", "--threads=" + shape.workerThreads());
                });
        if (IsolatedHosts.IS_ENABLED) {
            command.addAll(0, List.of("ip", "netns", "exec", IsolatedHosts.getNamespace(host)));
            command.addAll(List.of(
                    "--listen=" + host, "--advertise=" + host, "--credentials=" + endpoints.credentialsDirectory()));
        }
        nodes.add(new NodeProcess(name, role, host, getAddress(definedNodeCount++), directory, command));
    }

    private String getHost(int nodeIndex) {
        int workerIndex = Math.max(0, nodeIndex - shape.managerCount() - COORDINATOR_COUNT);
        int hostIndex = nodeIndex - workerIndex + workerIndex / shape.workersPerHost();
        return IsolatedHosts.IS_ENABLED ? IsolatedHosts.getHostAddress(hostIndex) : "127.0.0.1";
    }

    private int getPort(int nodeIndex) {
        return ports.getBasePort() + PORTS_PER_NODE * nodeIndex;
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(NodeProcess::killProcess);
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        ports.close();
    }
}
