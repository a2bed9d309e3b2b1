package gangway.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.pgwire.InProcessClient;
import gangway.coordinator.session.SessionStack;
import gangway.coordinator.signon.SignOnProviders;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client is told when the managers do not get, or do not apply, the command of its statement. */
@Timeout(120)
final class DroppedCommandTest {
    private final Closer resources = Closer.create();
    private FaultyManager manager;
    private SessionStack coordinator;
    private InProcessClient client;

    @BeforeEach
    void startCoordinator(@TempDir Path directory) throws IOException {
        ClusterVersion.activate(ClusterVersion.SUPPORTED.newest());
        manager = new FaultyManager(NodeConfig.createLocal("manager", directory.resolve("manager"), List.of(), 0));
        resources.register(manager::close);
        NodeConfig config = NodeConfig.createLocal(
                "coordinator", directory.resolve("coordinator"), List.of(manager.getAddress()), 0);
        RpcEndpoint endpoint = RpcEndpoint.bind(config);
        resources.register(endpoint::close);
        coordinator = SessionStack.start(
                config, endpoint, null, ResultCache.Options.OFF, /* recordsHistory= */ false, SignOnProviders.NONE);
        resources.register(coordinator::close);
        client = InProcessClient.connect(coordinator);
        resources.register(client::close);
    }

    @AfterEach
    void stopCoordinator() throws IOException {
        resources.close();
    }

    @Test
    void alterTicketFailsIfItsCommandIsDroppedWithTheLease() throws Exception {
        long ticketId = submitQueuedTicket();
        manager.partitionAt(Command.SetPriority.class::isInstance);

        assertThatThrownBy(() -> client.runQuery(formatAlterTicket(ticketId))).hasMessageContaining("40001");
        client.runQuery("CREATE SCHEMA under_next_lease");
        assertThat(readTicket(ticketId).priority()).isEqualTo(Priority.NORMAL);
    }

    /** The managers ignore the command while the ticket runs, and the loss of that attempt queues the ticket again. */
    @Test
    void alterTicketRepeatsACommandThatWasIgnored() throws Exception {
        long ticketId = submitQueuedTicket();
        AtomicBoolean isFirst = new AtomicBoolean(true);
        manager.setCommandReplacer(command -> command instanceof Command.SetPriority && isFirst.getAndSet(false)
                ? new Command.SetPriority(0, Priority.BATCH)
                : command);
        client.runQuery(formatAlterTicket(ticketId));

        assertThat(isFirst).isFalse();
        assertThat(readTicket(ticketId).priority()).isEqualTo(Priority.BATCH);
    }

    @Test
    void cancelTicketIsNotConfirmedIfItsCommandIsDropped() throws Exception {
        long ticketId = submitQueuedTicket();
        manager.partitionAt(Command.EndTicket.class::isInstance);

        assertThatThrownBy(() -> client.runQuery("CANCEL TICKET " + ticketId)).hasMessageContaining("40001");
        client.runQuery("CREATE SCHEMA under_next_lease");
        assertThat(readTicket(ticketId).state()).isEqualTo(TicketState.QUEUED);
    }

    @Test
    void vacuumThatTimesOutDuringItsCommitHasAnUnknownOutcome() throws Exception {
        client.runQuery("CREATE TABLE charges (id int)");
        client.runQuery("SET statement_timeout = '2s'");
        manager.partitionAt(command -> command instanceof Command.CommitTransaction commit
                && Iterables.any(commit.changes(), CatalogChange.EraseHistory.class::isInstance));

        // The refusal, 40001, comes first if the timers are late.
        assertThatThrownBy(() -> client.runQuery("VACUUM charges")).message().containsAnyOf("08007", "40001");
    }

    @Test
    void refusesCommitOfUserWhoseExpiryTheCoordinatorHasNotSeen() throws Exception {
        client.runQuery("CREATE USER lee VALID UNTIL '2020-01-01'");
        ControlPlane controlPlane = coordinator.queries().getControlPlane();
        long userId = controlPlane.getCatalog().users().get("lee").id();
        List<CatalogChange> changes = List.of(new CatalogChange.RequireLogin("lee", userId, true, null, false, false));

        assertThatThrownBy(() -> Blocking.awaitFuture(controlPlane.commitTransaction(changes, List.of())))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("has expired");
    }

    @Test
    void repeatsHarmlessCommitUnderTheNextLease() throws Exception {
        manager.partitionAt(Command.CommitTransaction.class::isInstance);
        List<CatalogChange> changes = List.of(new CatalogChange.CreateSchema("repeated", "admin"));

        assertThat(coordinator
                        .queries()
                        .getControlPlane()
                        .commitUnderAnyLease(changes)
                        .get()
                        .hasSchema("repeated"))
                .isTrue();
    }

    private long submitQueuedTicket() throws Exception {
        client.runQuery("CREATE TEAM finance WITH (queue_order = 'fair')");
        client.runQuery("ALTER TEAM finance PAUSE");
        return coordinator
                .queries()
                .submitDetached(QueryRequest.createSessionless("finance", "finance", "", null, "SELECT 1", true))
                .get();
    }

    private static String formatAlterTicket(long ticketId) {
        return "ALTER TICKET %s SET (priority = 'batch')".formatted(ticketId);
    }

    private Ticket readTicket(long ticketId) {
        return ((ReadResult.Tickets) manager.readState(new ReadRequest.GetTicket(ticketId)))
                .tickets()
                .getFirst();
    }
}
