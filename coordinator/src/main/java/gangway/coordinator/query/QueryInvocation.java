package gangway.coordinator.query;

import static com.google.common.base.Preconditions.checkState;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.PastTables;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.StatementPlanner;
import gangway.coordinator.local.LocalExecution;
import gangway.coordinator.pgcatalog.PostgresCatalog;
import gangway.coordinator.result.ResultSource;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Settings;
import gangway.coordinator.system.SystemTables;
import gangway.engine.vector.BatchSizes;
import gangway.expression.EvaluationContext;
import gangway.plan.LocalPlan;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.BoundQuery;
import gangway.planner.PreparedQuery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of a query: authorized in {@code view}, and bound to its parameter values. */
public record QueryInvocation(
        AnalyzedQuery query,
        List<@Nullable Object> parameters,
        CatalogView view,
        EvaluationContext context,
        BoundQuery bound,
        SessionState session) {
    /** Returns the catalog of {@code view} with the past tables of {@code query}. */
    static Catalog createLayout(SessionState session, CatalogView view, AnalyzedQuery query) {
        return PastTables.addTables(
                view.getCatalog(),
                session.getServices().getControlPlane().getCatalog(),
                query.prepared().getPastTables());
    }

    /** Returns the tables that the statement reads or writes, including those that its plan does not need. */
    List<TableDefinition> listUsedTables() {
        List<Relation> relations = new ArrayList<>(query.prepared().getReadRelations());
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        if (target != null) {
            relations.add(target.table());
        }
        return view.listBaseTables(relations);
    }

    public List<ResultSource.ReadRelation> describeReadRelations() {
        return ResultSource.describeRelations(
                view.getAccess(),
                query.prepared().getReadRelations(),
                query.prepared().getPastTables());
    }

    /** Returns whether the binding holds in {@code newView}. One with catalog rows or catalog functions' values never does. */
    public boolean isCurrent(CatalogView newView) {
        return query.isCurrent(new PastResolver(session, newView, context, parameters)) && !readsCatalog();
    }

    private boolean readsCatalog() {
        return query.prepared().callsCatalogFunction()
                || view.expandViews(query.prepared().getReadRelations())
                        .anyMatch(relation -> PostgresCatalog.describesCatalog(relation)
                                || relation.name().schema().equals(SystemTables.SCHEMA_NAME));
    }

    /** Returns the work of a statement without a connection, which has a ticket even if its plan is local. */
    public QuerySpecification.Work createDetachedWork(Settings settings) {
        if (query.prepared().findWriteTarget() != null && query.returnsRows()) {
            throw SqlException.createUnsupported("RETURNING in a statement without a connection");
        }
        LocalPlan localPlan = bound.findLocalPlan();
        if (localPlan == null) {
            return createDistributedWork(settings);
        }
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        if (target == null) {
            return new QuerySpecification.LocalWork(
                    () -> TeamCarriers.callForTeam(context::getTeam, () -> List.of(runLocalPlan(localPlan))));
        }
        Batch rows = tryComputeInsertedRows(localPlan);
        if (rows == null) {
            return createDistributedWork(settings);
        }
        return bound.getWriteRules().changes().isEmpty()
                ? TicketClient.createInsertWork(target.table(), rows, settings)
                : ChangeInput.fromInsert(target.table(), bound.getWriteRules(), rows)
                        .createWork(ChangeInput.Output.NOTHING, settings, context);
    }

    /** Returns the rows of a write, or null if it generates more than the session can hold. The workers must then run it. */
    @Nullable
    Batch tryComputeInsertedRows(LocalPlan plan) {
        if (query.literalRows() != null || !plan.generatesRows()) {
            return runLocalPlan(plan);
        }
        try {
            Batch rows = runLocalPlan(plan);
            reserveInsertMemory(rows).close();
            return rows;
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.OUT_OF_MEMORY) {
                throw exception;
            }
            return null;
        }
    }

    /** The insert buffer copies {@code rows} into growing arrays, and a flush copies them again. */
    SessionMemory.Allocation reserveInsertMemory(Batch rows) {
        return session.getMemory().openAllocation().resize(5 * BatchSizes.estimateValueBytes(rows));
    }

    QuerySpecification.Work createDistributedWork(Settings settings) {
        checkState(query.literalRows() == null, "the first row of an INSERT of literals has no local plan");
        return new QuerySpecification.DistributedWork(
                new StatementPlanner(bound), settings.getMaxThreadsPerWorker(), null);
    }

    Batch runLocalPlan(LocalPlan plan) {
        return query.literalRows() != null
                ? query.literalRows().completeRows(context, session.getMemory())
                : LocalExecution.runPlan(plan, view.createScanRequest(), context, session.getMemory());
    }
}
