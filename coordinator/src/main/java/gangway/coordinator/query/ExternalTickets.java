package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.control.catalog.Privilege;
import gangway.coordinator.execution.ExternalPlanner;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.SessionState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs work on object storage under a session's tickets. Each {@code authorization} is checked again at the grant. */
public final class ExternalTickets {
    private final SessionState session;
    private final TicketClient tickets;

    public ExternalTickets(SessionState session, QueryRunner queries) {
        this.session = session;
        tickets = queries.getTickets();
    }

    /** Adds the rows of {@code planner} to its table in the transaction, and returns their number. */
    public long runLoad(String sql, ExternalPlanner planner, Consumer<AccessControl> authorization) {
        if (planner.units().isEmpty()) {
            return 0;
        }
        try (QueryHandle handle =
                tickets.submitInput(sql, requireNonNull(planner.table()), createWork(planner), authorization)) {
            return tickets.awaitWrite(handle, List.of(Privilege.INSERT));
        }
    }

    /** Runs work that writes no table, and returns its rows, which have {@code types}. */
    public List<List<@Nullable Object>> runTask(
            String sql, ExternalPlanner planner, List<DataType> types, Consumer<AccessControl> authorization) {
        try (RowStream rows = tickets.awaitRows(tickets.submitTask(sql, createWork(planner), authorization))) {
            return rows.collectRows(types);
        }
    }

    private QuerySpecification.Work createWork(ExternalPlanner planner) {
        return new QuerySpecification.DistributedWork(
                planner, session.getSettings().getMaxThreadsPerWorker(), null);
    }
}
