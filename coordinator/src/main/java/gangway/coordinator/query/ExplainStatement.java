package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.execution.CpuTimeHistory;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QueryStatistics;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.RequestIds;
import gangway.coordinator.state.SessionState;
import gangway.plan.ExecutablePlan;
import gangway.plan.LocalPlan;
import gangway.planner.ExecutionTarget;
import gangway.planner.PreparedQuery;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code EXPLAIN} and {@code EXPLAIN ANALYZE}. */
public final class ExplainStatement {
    public static final ImmutableList<ResultColumn> COLUMNS = ImmutableList.of(ResultColumn.ofText("QUERY PLAN"));

    private final SessionState session;
    private final QueryRunner queries;

    public ExplainStatement(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
    }

    public StatementResult explainQuery(AnalyzedQuery query, List<@Nullable Object> parameters, List<Option> options) {
        boolean isAnalyze = parseOptions(options);
        if (!isAnalyze) {
            // No grant will reveal a newer definition.
            session.synchronizeCatalog();
        }
        long startNanos = System.nanoTime();
        QueryInvocation invocation = queries.bindQuery(query, parameters);
        List<String> lines = new ArrayList<>();
        if (isAnalyze) {
            long boundNanos = System.nanoTime();
            lines.addAll(runAndDescribe(invocation));
            lines.add(formatDuration("Planning Time", boundNanos - startNanos));
            lines.add(formatDuration("Execution Time", System.nanoTime() - boundNanos));
        } else {
            lines.addAll(describePlan(invocation));
        }
        return StatementResult.Rows.fromText(
                "EXPLAIN", COLUMNS, lines.stream().map(List::of).toList());
    }

    /** Returns whether the statement is to be run. */
    private static boolean parseOptions(List<Option> options) {
        boolean isAnalyze = false;
        for (Option option : options) {
            switch (option.name()) {
                case "analyze" -> isAnalyze = option.requireBoolean();
                // The output has one level of detail.
                case "verbose", "costs", "buffers", "timing", "summary" -> option.requireBoolean();
                case "format" -> {
                    if (!Ascii.equalsIgnoreCase(option.requireValue(), "text")) {
                        throw SqlText.createUnsupported("EXPLAIN format " + option.requireValue(), option.position());
                    }
                }
                default ->
                    throw SqlText.createError(
                            SqlState.SYNTAX_ERROR,
                            "unrecognized EXPLAIN option \"%s\"".formatted(option.name()),
                            option.position());
            }
        }
        return isAnalyze;
    }

    private List<String> describePlan(QueryInvocation invocation) {
        Catalog catalog = QueryInvocation.createLayout(session, invocation.view(), invocation.query());
        ExecutablePlan plan = invocation.bound().findLocalPlan();
        if (plan == null) {
            AccessControl access = invocation.view().getAccess();
            access.requireTeamExists(access.identity().team());
            int teamLimit = requireNonNull(catalog.teams().get(access.identity().team()))
                    .settings()
                    .threadLimit();
            CpuTimeHistory cpuTimes = session.getServices().queries().getCpuTimes();
            var shape = CpuTimeHistory.Shape.create(
                    catalog,
                    access.identity().team(),
                    access.identity().isAdministrator(),
                    invocation.bound().getShapeHash());
            plan = invocation
                    .bound()
                    .planDistributed(new ExecutionTarget(
                                    catalog,
                                    Math.min(teamLimit, session.getSettings().getMaxThreadsPerWorker()))
                            .withWorkFactor(nanos -> cpuTimes.computeFactor(shape, nanos)));
        }
        return invocation.bound().explainPlan(plan, catalog, _ -> List.of());
    }

    private List<String> runAndDescribe(QueryInvocation invocation) {
        PreparedQuery.WriteTarget target = invocation.query().prepared().findWriteTarget();
        RequestIds requestIds = session.getRequestIds();
        // Neither a skipped write nor a joined read has measurements.
        if (!requestIds.getLatestId().isEmpty()) {
            throw SqlException.createUnsupported("EXPLAIN ANALYZE with gangway.request_id");
        }
        if (target != null) {
            requestIds.recordStatement(
                    "EXPLAIN",
                    requestIds.hashStatement("EXPLAIN " + invocation.query().sql(), invocation.parameters()),
                    "EXPLAIN");
        }
        LocalPlan localPlan = invocation.bound().findLocalPlan();
        if (localPlan != null) {
            session.getTransaction().recordUse(invocation.listUsedTables());
            long rowCount = target == null
                    ? invocation.runLocalPlan(localPlan).rowCount()
                    : queries.runWrite(invocation.query(), invocation.parameters());
            queries.flushInserts();
            return ImmutableList.<String>builder()
                    .addAll(describePlan(invocation))
                    .add("Rows: " + rowCount)
                    .build();
        }

        if (target != null) {
            session.getTransaction().requireWritable(target.operation().name());
        }
        TicketClient tickets = queries.getTickets();
        TicketClient.SubmittedQuery submitted = tickets.submitMeasuredQuery(invocation);
        try (QueryHandle handle = submitted.handle()) {
            long rowCount = target == null
                    ? tickets.awaitMeasuredRows(handle).readRows(RowStream.ALL_ROWS, (_, _) -> {})
                    : tickets.awaitWrite(handle, invocation.query().listWritePrivileges());
            queries.recordUnplannedTables(submitted);
            QueryStatistics statistics = requireNonNull(handle.getStatistics());
            // The row counts of the operators below a view tell how many removed rows match the reader's conditions.
            AccessControl access = submitted.getInvocation().view().getAccess();
            boolean showsMeasurements =
                    statistics.plan().listScannedTableIds().stream().allMatch(access::canReadTable);
            return ImmutableList.<String>builder()
                    .addAll(submitted
                            .getInvocation()
                            .bound()
                            .explainPlan(
                                    statistics.plan(),
                                    statistics.catalog(),
                                    showsMeasurements
                                            ? statistics
                                            : _ -> List.of(
                                                    "Measurements: hidden without SELECT on the scanned tables")))
                    .add(
                            statistics.describeThreads(),
                            "Ticket: " + Blocking.awaitFuture(handle.getTicketId()),
                            "Rows: " + rowCount)
                    .build();
        }
    }

    private static String formatDuration(String label, long durationNanos) {
        return String.format(Locale.ROOT, "%s: %.3f ms", label, durationNanos / 1e6);
    }
}
