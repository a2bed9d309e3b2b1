package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.coordinator.warmup.CoordinatorWarmUp;
import gangway.node.NodeConfig;
import gangway.node.credentials.Credentials;
import gangway.node.credentials.CredentialsGenerator;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.worker.scheduler.CpuScheduler;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module because it needs a coordinator's planner, and has no throttle because a test machine is never idle. */
final class WarmUpClusterTest {
    private static final WorkerOptions OPTIONS = new WorkerOptions(
            WarmUpScript.THREAD_COUNT,
            2,
            128 << 20,
            /* writesAuditLog= */ false,
            Duration.ZERO,
            /* rack= */ null,
            /* resultCacheBytes= */ 0);

    @Test
    void runsEveryStatementOverTlsAndLeavesNoFiles(@TempDir Path directory, @TempDir Path credentials)
            throws Exception {
        CredentialsGenerator.generateCredentials(credentials, List.of("localhost"));
        InetAddress loopback = InetAddress.getLoopbackAddress();
        NodeConfig config = new NodeConfig(
                "host", directory, List.of(), loopback, loopback.getHostAddress(), 0, Credentials.load(credentials));
        try (RpcEndpoint endpoint = RpcEndpoint.bind(config);
                CoordinatorWarmUp _ = new CoordinatorWarmUp(endpoint);
                WarmUpCluster cluster = new WarmUpCluster(config)) {
            endpoint.start();
            cluster.startWorkers(OPTIONS, CpuScheduler.start(OPTIONS.coreCount()));
            List<QueryReport> writeReports = new ArrayList<>();
            for (WarmUpScript.Statement write : WorkerWarmUp.fetchStatements(
                    endpoint, endpoint.getLocalAddress(), new WarmUpScript.WritesRequest())) {
                writeReports.addAll(cluster.runStatement(write));
            }
            // The writes of 0.6.0 fill one table fewer.
            List<QueryReport> olderReports = writeReports.stream()
                    .filter(report ->
                            report.grantIndex() < writeReports.getLast().grantIndex())
                    .toList();
            assertThatThrownBy(() -> WorkerWarmUp.fetchStatements(
                            endpoint, endpoint.getLocalAddress(), new WarmUpScript.QueriesRequest(olderReports)))
                    .hasMessageContaining("another release has planned their writes");

            List<WarmUpScript.Statement> queries = WorkerWarmUp.fetchStatements(
                    endpoint, endpoint.getLocalAddress(), new WarmUpScript.QueriesRequest(writeReports));

            assertThat(queries).extracting(WarmUpScript.Statement::readsRows).contains(true, false);
            for (int index = 0; index < queries.size(); index++) {
                boolean hasScannedRows = cluster.runStatement(queries.get(index)).stream()
                        .flatMap(report -> report.tasks().stream())
                        .anyMatch(task -> task.scannedRowCount() > 0);
                assertThat(hasScannedRows)
                        .as("statement %s", index)
                        .isEqualTo(queries.get(index).readsRows());
            }
        }
        assertThat(directory).isEmptyDirectory();
    }
}
