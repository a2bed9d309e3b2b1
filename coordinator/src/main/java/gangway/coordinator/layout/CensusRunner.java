package gangway.coordinator.layout;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.layout.LayoutRun;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.execution.Authorization;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.TransactionView;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.BoundQuery;
import gangway.planner.Planner;
import gangway.planner.PreparedQuery;
import gangway.planner.spread.KeyCounts;
import gangway.sql.analysis.OutputColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link KeyCensus} for no user, under a ticket of the team that changes layouts. */
record CensusRunner(QueryService queries, Planner planner) {
    private static final EvaluationContext CONTEXT = () -> SessionValues.DEFAULT;

    private record SingleTable(TableDefinition table) implements RelationResolver {
        @Override
        public boolean hasSchema(String schema) {
            return schema.equals(table.name().schema());
        }

        @Override
        public @Nullable Relation findRelation(QualifiedName name) {
            return name.equals(table.name()) ? table : null;
        }
    }

    KeyCounts countKeys(Catalog catalog, TableDefinition table) {
        KeyCensus census = new KeyCensus(catalog, table);
        PreparedQuery prepared =
                planner.prepareQuery(census.createSql(), List.of(), new SingleTable(table), List.of(), CONTEXT);
        BoundQuery query = prepared.bindParameters(List.of(), CONTEXT, catalog, _ -> List.of());
        RunDriver.createTeam(queries.getControlPlane());
        QueryRequest request = QueryRequest.createSessionless(
                LayoutRun.TEAM,
                LayoutRun.TEAM,
                "",
                null,
                "-- count of the keys of " + table.name(),
                /* isDetached= */ false);
        List<DataType> types = Lists.transform(prepared.getColumns(), OutputColumn::type);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        try (QueryHandle handle = queries.submitQuery(new QuerySpecification(
                request,
                SessionValues.DEFAULT,
                prepared.getColumns(),
                List.of(),
                TransactionView.EMPTY,
                0,
                new QuerySpecification.DistributedWork(query::planDistributed, Integer.MAX_VALUE, null),
                Authorization.INTERNAL,
                null))) {
            for (Batch batch = handle.readBatch(); batch != null; batch = handle.readBatch()) {
                rows.addAll(batch.toRows(types));
            }
        }
        return census.readRows(rows);
    }
}
