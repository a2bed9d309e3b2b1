package gangway.coordinator.execution;

import com.google.common.collect.Iterables;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.TeamSettings;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import gangway.control.ticket.QueryRequest;
import java.util.HashSet;
import java.util.Set;

/**
 * Predicts whether a query of a team with the fair order will run before the workers' backlog. Such a query is planned as for an
 * idle cluster, because the fewer tasks of a plan for a busy one would be most of its latency. See journal/close-order.md.
 */
final class BacklogBypass {
    /** With more active users, one user's share is a small part of the cores, so further tasks only cost CPU time. */
    private static final int MAX_ACTIVE_USER_COUNT = 4;

    private BacklogBypass() {}

    static boolean isExpected(QueryRequest request, ExecutionServices services) {
        return isExpected(
                request,
                services.controlPlane().getCatalog(),
                Iterables.transform(services.attempts().values(), Attempt::getRequest));
    }

    /** {@code runningRequests} are those of this coordinator, a sample of the cluster's. */
    static boolean isExpected(QueryRequest request, Catalog catalog, Iterable<QueryRequest> runningRequests) {
        if (catalog.getTeamSettings(request.team()).queueOrder() != TeamSettings.QueueOrder.FAIR) {
            return false;
        }
        Priority priority = PriorityRules.selectPriority(catalog, request);
        if (priority == Priority.BATCH) {
            return false;
        }
        Set<String> userNames = new HashSet<>();
        for (QueryRequest running : runningRequests) {
            userNames.add(running.userName());
            if (userNames.size() > MAX_ACTIVE_USER_COUNT
                    || (running.userName().equals(request.userName())
                            && !priority.precedes(PriorityRules.selectPriority(catalog, running)))) {
                return false;
            }
        }
        return true;
    }
}
