package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.plan.DistributedPlan;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.transport.NodeAddress;
import java.util.List;
import java.util.Set;

/** A plan that has no ticket, because it runs on the temporary workers of a warm-up, which {@code catalog} describes. */
public record StandalonePlan(DistributedPlan plan, Catalog catalog) {

    /** The temporary workers share the CPU scheduler with real queries. */
    private static final double TEAM_WEIGHT = 0.01;

    private static final QuerySpecification SPECIFICATION = QuerySpecification.createPlaceholder(
            QueryRequest.createSessionless(WarmUpScript.TEAM, "", "", null, "", /* isDetached= */ true));

    public List<StartQuery> createMessages() {
        long[] fences = new long[plan.vector().getWorkerCount()];
        Grant grant = new Grant(
                0, 0, 1, 0, WarmUpScript.TEAM, Integer.MAX_VALUE, TEAM_WEIGHT, plan.vector(), fences, false, 0, 0, 0);
        return new StartMessages(SPECIFICATION, plan, catalog, /* hasInput= */ false, /* recording= */ null, Set.of())
                .createMessages(
                        grant,
                        /* followsNodeLoss= */ false,
                        0,
                        /* isLastSplit= */ true,
                        index -> NodeAddress.parse(catalog.getWorker(index).getAddress()),
                        _ -> false);
    }

    /** Returns the changes that commit this plan's write, given reports that include those of {@code writeId}. */
    public List<CatalogChange> listChanges(long writeId, List<QueryReport> reports) {
        return WriteResult.fromReports(
                        SPECIFICATION,
                        requireNonNull(plan.findWrite()),
                        writeId,
                        catalog.version(),
                        reports.stream()
                                .filter(report -> report.grantIndex() == writeId)
                                .toList())
                .changes();
    }
}
