package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.query.RetryPolicy;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cache.ResultCache;
import gangway.node.NodeConfig;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.QueryReport;
import gangway.transport.NodeAddress;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QueryExecutionTest {
    private static final Grant GRANT =
            new Grant(1, 1, 1, 1, "finance", 1, 1, ResourceVector.EMPTY, new long[0], false, 0, 0, 0);

    @Test
    void writeFailsIfItsCompletionRunsOutOfMemory(@TempDir Path directory) throws Exception {
        NodeConfig config =
                NodeConfig.createLocal("coordinator", directory, List.of(NodeAddress.parse("127.0.0.1:1")), 0);
        try (RpcEndpoint endpoint = RpcEndpoint.bind(config);
                QueryService service =
                        new QueryService(config, endpoint, ResultCache.Options.OFF, /* recordsHistory= */ false)) {
            ExecutionServices services = readField(service, "services", ExecutionServices.class);
            QuerySpecification specification = QuerySpecification.createPlaceholder(
                    QueryRequest.createSessionless("finance", "user", "", null, "MERGE", /* isDetached= */ true));
            AtomicBoolean isEnded = new AtomicBoolean();
            QueryExecution execution =
                    new QueryExecution(services, 1, specification, Runnable::run, () -> isEnded.set(true));
            readField(execution, "retries", RetryPolicy.class).onAttemptStarted(GRANT);
            AttemptRunner attempts = readField(execution, "attempts", AttemptRunner.class);
            Attempt attempt = new Attempt(
                    services,
                    specification.request(),
                    GRANT,
                    /* followsNodeLoss= */ false,
                    createWritePlan(),
                    Catalog.INITIAL,
                    specification.createSpool(services.spoolSpace(), /* hasPriority= */ false),
                    attempts);

            attempts.onAttemptEnded(attempt, new Attempt.Result(null, List.of(), new FailingReports()));

            assertThat(isEnded).isTrue();
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(execution.getHandle()::awaitEnd)
                    .extracting(SqlException::getState)
                    .isEqualTo(SqlState.OUT_OF_MEMORY);
        }
    }

    private static DistributedPlan createWritePlan() {
        TableDefinition table =
                new TableDefinition(1, new QualifiedName("public", "target"), List.of(), new Distribution.Unkeyed(1));
        PlanNode write = new PlanNode.TableWrite(
                new PlanNode.TableScan(0, 1, List.of(), List.of()), table, PlanNode.TableWrite.Operation.MERGE);
        Stage stage = new Stage(0, 0, write, List.of(), Stage.COORDINATOR, new int[] {0}, 0, false);
        return new DistributedPlan(List.of(stage), List.of(), ResourceVector.of(1), List.of(), List.of(), Map.of(), 0);
    }

    private static <T> T readField(Object owner, String name, Class<T> type) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return type.cast(field.get(owner));
    }

    /** Throws {@link OutOfMemoryError} at its first use, and is empty afterwards. */
    private static final class FailingReports extends AbstractList<QueryReport> {
        private boolean hasFailed;

        @Override
        public QueryReport get(int index) {
            throw new IndexOutOfBoundsException(index);
        }

        @Override
        public int size() {
            if (!hasFailed) {
                hasFailed = true;
                throw new OutOfMemoryError("injected by the test");
            }
            return 0;
        }
    }
}
