package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.control.catalog.Privilege;
import gangway.coordinator.execution.ExternalPlanner;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.plan.external.ExportTarget;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs work on object storage under a session's tickets. Each {@code authorization} is checked again at the grant. */
public final class ExternalTickets {
    /** {@code uploads} has the types {@link ExportTarget#UPLOAD_TYPES}. */
    public record Export(ExportTarget target, List<List<@Nullable Object>> uploads) {}

    private final SessionState session;
    private final QueryRunner queries;
    private final TicketClient tickets;

    public ExternalTickets(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        tickets = queries.getTickets();
    }

    public EvaluationContext createContext() {
        return queries.createContext(session.getCatalogView());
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

    /** Runs {@code query} until its rows are uploaded. */
    public Export runExport(
            String sql,
            AnalyzedQuery query,
            List<@Nullable Object> parameters,
            Function<List<ResultColumn>, ExportTarget> describeTarget,
            Consumer<AccessControl> authorization) {
        TicketClient.Export export = new TicketClient.Export(describeTarget, authorization);
        TicketClient.SubmittedQuery submitted = tickets.submitExport(sql, queries.bindQuery(query, parameters), export);
        try (RowStream rows = tickets.awaitRows(submitted.handle())) {
            List<List<@Nullable Object>> uploads = rows.collectRows(ExportTarget.UPLOAD_TYPES);
            queries.recordUnplannedTables(submitted);
            return new Export(export.getTarget(submitted.getInvocation()), uploads);
        }
    }

    private QuerySpecification.Work createWork(ExternalPlanner planner) {
        return new QuerySpecification.DistributedWork(
                planner, session.getSettings().getMaxThreadsPerWorker(), null);
    }
}
