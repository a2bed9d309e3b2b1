package gangway.coordinator.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.BatchEncoder;
import gangway.columnar.DataType;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage;
import gangway.control.ticket.WorkerGrant;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.plan.OperatorStatistics;
import gangway.plan.ScanAssignment;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ConnectPeers;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.SharedPlan;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskReport;
import gangway.rpc.query.VerifyFiles;
import gangway.rpc.query.WarmUpScript;
import gangway.rpc.query.WorkerStatus;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The peers of a coordinator's warm-up: a manager without a log, and workers that answer any plan with sample rows. Thread-safe. */
final class FakeCluster implements AutoCloseable {
    /** The code that runs for each worker of a query is most of a coordinator's work in a large cluster. */
    private static final int WORKER_COUNT = 32;

    private static final int RESULT_ROW_COUNT = 50;

    private final ManagerController manager = new ManagerController("warm-up", _ -> {}, Runnable::run);
    private final NodeTimer timer = new NodeTimer("warm-up-timer");
    private final RpcEndpoint endpoint;

    FakeCluster(NodeConfig config) throws IOException {
        endpoint = RpcEndpoint.bind(config);
        endpoint.onMessage(ManagerMessage.class, this::handleMessage);
        endpoint.onMessage(WorkerMessage.class, (_, _) -> {});
        endpoint.onMessage(StreamData.class, (_, _) -> {});
        endpoint.onMessage(ConnectPeers.class, (_, _) -> {});
        endpoint.onMessage(CancelQuery.class, (_, _) -> {});
        endpoint.onMessage(KeepAlive.class, (_, _) -> {});
        LinkMonitor.answerProbes(endpoint);
        endpoint.onRequest(VerifyFiles.class, (_, _) -> completedFuture(new VerifyFiles.LostFiles(List.of())));
        endpoint.onRequest(
                WorkerStatus.Request.class, (_, _) -> completedFuture(new WorkerStatus(List.of(), 0, 0, 0, 0, 0)));
        endpoint.onMessage(WarmUpScript.Offer.class, (_, _) -> {});
        endpoint.onMessage(StartQuery.class, (coordinator, start) -> endpoint.send(coordinator, createReport(start)));
        sendMessages(manager.onLeadershipGained(1, NodeTimer.readClockMillis()));
        onTick();
        endpoint.start();
        timer.schedulePeriodic(Duration.ofMillis(Timeouts.HEARTBEAT_INTERVAL_MILLIS), this::onTick);
    }

    NodeAddress getAddress() {
        return endpoint.getLocalAddress();
    }

    @Override
    public void close() {
        timer.close();
        endpoint.close();
    }

    private synchronized void onTick() {
        manager.onTick(NodeTimer.readClockMillis());
        for (int index = 0; index < WORKER_COUNT; index++) {
            WorkerIdentity identity =
                    WarmUpPlanner.createWorkerIdentity(index, getAddress().toString());
            handleMessage(getAddress(), new ManagerMessage.Heartbeat(identity, 0, Long.MAX_VALUE, false, null));
        }
    }

    private synchronized void handleMessage(NodeAddress sender, ManagerMessage message) {
        long nowMillis = NodeTimer.readClockMillis();
        sendMessages(manager.onMessage(sender.toString(), message, nowMillis));
        LogEntry entry = manager.pollEntry(nowMillis, System.currentTimeMillis());
        if (entry != null) {
            sendMessages(manager.applyEntry(entry, nowMillis));
        }
    }

    private void sendMessages(List<OutboundMessage> messages) {
        messages.forEach(outbound -> endpoint.send(NodeAddress.parse(outbound.address()), outbound.message()));
    }

    private static QueryReport createReport(StartQuery start) {
        List<TaskReport> tasks = new ArrayList<>();
        StreamData result = null;
        SharedPlan plan = SharedPlan.CODEC.decode(start.encodedPlan());
        for (TaskAssignment task : start.tasks()) {
            PlanNode root = plan.stageRoots().get(task.stageId());
            tasks.add(new TaskReport(
                    task.stageId(),
                    1,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    listScans(task, root),
                    root instanceof PlanNode.TableWrite write ? SampleData.createWrite(task, write.table()) : null,
                    List.of(OperatorStatistics.NONE),
                    null));
            if (Ints.contains(task.output().peerIndexes(), StreamId.COORDINATOR)) {
                result = createResult(start.grant(), task, root.getOutputTypes());
            }
        }
        return new QueryReport(
                start.grant().grantIndex(), start.grant().workerIndex(), 0, true, null, 1, tasks, result, 0, 0, 1);
    }

    private static List<ScanAssignment> listScans(TaskAssignment task, PlanNode root) {
        List<PlanNode.TableScan> nodes = PlanNodes.findNodes(root, PlanNode.TableScan.class);
        return Lists.transform(
                task.scans(),
                scan -> new ScanAssignment(
                        scan.scanId(),
                        Iterables.find(nodes, node -> node.scanId() == scan.scanId())
                                .tableId(),
                        scan.shards()));
    }

    private static StreamData createResult(WorkerGrant grant, TaskAssignment task, List<DataType> types) {
        byte[] page = new BatchEncoder().encodeBatch(SampleData.createBatch(types, RESULT_ROW_COUNT));
        StreamId id = new StreamId(grant.grantIndex(), 0, task.stageId(), grant.workerIndex(), StreamId.COORDINATOR);
        return new StreamData(id, 0, List.of(page), RESULT_ROW_COUNT, new EndMarker(1, RESULT_ROW_COUNT));
    }
}
