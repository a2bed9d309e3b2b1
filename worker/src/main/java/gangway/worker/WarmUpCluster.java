package gangway.worker;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.WorkerMessage;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.transport.NodeAddress;
import gangway.worker.scheduler.CpuScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Temporary workers inside this process, for which it acts as manager and coordinator. They have their own ledgers, files and
 * loopback ports, and share only the compiled code and the {@link CpuScheduler} with the real worker. Confined to one thread.
 */
final class WarmUpCluster implements AutoCloseable {
    private static final String NAME_PREFIX = "warm-up-";
    private static final long CLUSTER_ID = 1;
    private static final long REGISTRATION_INDEX = WarmUpScript.WritesRequest.FIRST_WRITE_ID - 1;
    private static final long REPORT_TIMEOUT_MINUTES = 10;

    private final Closer resources = Closer.create();
    private final List<NodeAddress> workerAddresses = new ArrayList<>();
    private final BlockingQueue<QueryReport> reports = new LinkedBlockingQueue<>();
    private final NodeConfig hostConfig;
    private final RpcEndpoint endpoint;
    private long lastGrantIndex = REGISTRATION_INDEX;

    WarmUpCluster(NodeConfig hostConfig) throws IOException {
        this.hostConfig = hostConfig;
        resources.register(hostConfig::deleteWarmUpFiles);
        endpoint = RpcEndpoint.bind(hostConfig.createWarmUpConfig(NAME_PREFIX + "coordinator", List.of()));
        resources.register(endpoint::close);
        endpoint.onMessage(ManagerMessage.class, this::answerHeartbeat);
        endpoint.onMessage(KeepAlive.class, (_, _) -> {});
        LinkMonitor.answerProbes(endpoint);
        endpoint.onMessage(QueryReport.class, (_, report) -> reports.add(report));
        endpoint.onMessage(
                StreamData.class,
                (sender, data) -> endpoint.send(sender, new StreamCredit(data.streamId(), data.countBytes())));
        endpoint.start();
    }

    void startWorkers(WorkerOptions options, CpuScheduler scheduler) throws IOException {
        for (int index = 0; index < WarmUpScript.WORKER_COUNT; index++) {
            NodeConfig config = hostConfig.createWarmUpConfig(NAME_PREFIX + index, List.of(endpoint.getLocalAddress()));
            WorkerNode worker = WorkerNode.start(config, options, scheduler, _ -> {});
            resources.register(worker::close);
            workerAddresses.add(worker.getAddress());
        }
    }

    /** Runs {@code statement} under the next grant index, and discards its rows. Throws {@link SqlException} if it fails. */
    List<QueryReport> runStatement(WarmUpScript.Statement statement) throws IOException, InterruptedException {
        lastGrantIndex++;
        for (StartQuery message : statement.messages()) {
            endpoint.send(workerAddresses.get(message.grant().workerIndex()), bindMessage(message));
        }
        List<QueryReport> statementReports = new ArrayList<>();
        while (statementReports.size() < statement.messages().size()) {
            QueryReport report = reports.poll(REPORT_TIMEOUT_MINUTES, TimeUnit.MINUTES);
            if (report == null) {
                throw new IOException("a statement did not end within %s minutes".formatted(REPORT_TIMEOUT_MINUTES));
            }
            if (report.failure() != null) {
                throw new SqlException(report.failure().error());
            }
            statementReports.add(report);
        }
        return statementReports;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private void answerHeartbeat(NodeAddress sender, ManagerMessage message) {
        if (message instanceof ManagerMessage.Heartbeat heartbeat) {
            int workerIndex = Integer.parseInt(heartbeat.identity().name().substring(NAME_PREFIX.length()));
            endpoint.send(
                    sender,
                    new WorkerMessage.HeartbeatReply(
                            heartbeat.identity().bootId(),
                            CLUSTER_ID,
                            workerIndex,
                            REGISTRATION_INDEX,
                            null,
                            HistoryPosition.START,
                            Long.MAX_VALUE,
                            ClusterVersion.FIRST,
                            List.of(),
                            0,
                            null));
            endpoint.send(sender, new WorkerMessage.CoordinatorHeartbeat(0));
        }
    }

    private StartQuery bindMessage(StartQuery message) {
        return message.withGrantAndPeers(
                message.grant().withGrantIndex(lastGrantIndex),
                Maps.toMap(message.peerAddresses().keySet(), workerAddresses::get));
    }
}
