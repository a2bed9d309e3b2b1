package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ClusterVersion;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.WorkerMessage;
import gangway.coordinator.warmup.CoordinatorWarmUp;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.rpc.stream.StreamMessage;
import gangway.transport.NodeAddress;
import gangway.worker.scheduler.CpuScheduler;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator takes a worker's answer that it has finished for proof that its report was sent. */
@Timeout(120)
final class ReportOrderTest {
    private static final int GRANT_COUNT = 500;
    private static final long REGISTRATION_INDEX = 1;
    private static final WorkerOptions OPTIONS = new WorkerOptions(
            WarmUpScript.THREAD_COUNT,
            1,
            128 << 20,
            /* writesAuditLog= */ false,
            Duration.ZERO,
            /* rack= */ null,
            /* resultCacheBytes= */ 0);

    private final Set<Long> reportedGrants = ConcurrentHashMap.newKeySet();
    private final Set<Long> finishedGrants = ConcurrentHashMap.newKeySet();
    private final Set<Long> prematureGrants = ConcurrentHashMap.newKeySet();

    @Test
    void sendsTheReportBeforeAnyAnswerThatItHasFinished(@TempDir Path directory) throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        NodeConfig config = new NodeConfig("host", directory, List.of(), loopback, loopback.getHostAddress(), 0, null);
        try (RpcEndpoint endpoint = RpcEndpoint.bind(config);
                CoordinatorWarmUp _ = new CoordinatorWarmUp(endpoint)) {
            registerHandlers(endpoint);
            endpoint.start();
            StartQuery template = WorkerWarmUp.fetchStatements(
                            endpoint, endpoint.getLocalAddress(), new WarmUpScript.WritesRequest())
                    .getFirst()
                    .messages()
                    .getFirst();
            try (WorkerNode worker = WorkerNode.start(
                    config.createWarmUpConfig("worker", List.of(endpoint.getLocalAddress())),
                    OPTIONS,
                    CpuScheduler.start(OPTIONS.coreCount()),
                    _ -> {})) {
                for (int count = 1; count <= GRANT_COUNT; count++) {
                    runGrant(endpoint, worker.getAddress(), template, REGISTRATION_INDEX + count);
                }
            }
        }
        assertThat(prematureGrants).isEmpty();
    }

    /** Starts and cancels the grant, and asks the worker until it answers that it has finished. */
    private void runGrant(RpcEndpoint endpoint, NodeAddress worker, StartQuery template, long grantIndex) {
        endpoint.send(worker, template.withGrantAndPeers(template.grant().withGrantIndex(grantIndex), Map.of()));
        endpoint.send(worker, new CancelQuery(grantIndex, template.grant().workerIndex()));
        while (!finishedGrants.contains(grantIndex) && !Thread.currentThread().isInterrupted()) {
            endpoint.send(worker, KeepAlive.createInquiry(grantIndex));
            LockSupport.parkNanos(10_000);
        }
    }

    private void registerHandlers(RpcEndpoint endpoint) {
        endpoint.onMessage(KeepAlive.class, (_, _) -> {});
        endpoint.onMessage(StreamMessage.class, (_, _) -> {});
        endpoint.onMessage(QueryReport.class, (_, report) -> reportedGrants.add(report.grantIndex()));
        endpoint.onMessage(KeepAlive.Finished.class, (_, finished) -> {
            for (long grantIndex : finished.splitIndexesByGrant().keySet()) {
                if (!reportedGrants.contains(grantIndex)) {
                    prematureGrants.add(grantIndex);
                }
                finishedGrants.add(grantIndex);
            }
        });
        endpoint.onMessage(ManagerMessage.class, (sender, message) -> {
            if (message instanceof ManagerMessage.Heartbeat heartbeat) {
                endpoint.send(sender, createReply(heartbeat));
            }
        });
    }

    private static WorkerMessage createReply(ManagerMessage.Heartbeat heartbeat) {
        return new WorkerMessage.HeartbeatReply(
                heartbeat.identity().bootId(),
                /* clusterId= */ 1,
                /* workerIndex= */ 0,
                REGISTRATION_INDEX,
                null,
                HistoryPosition.START,
                Long.MAX_VALUE,
                ClusterVersion.FIRST,
                List.of(),
                0,
                null);
    }
}
