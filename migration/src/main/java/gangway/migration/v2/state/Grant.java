package gangway.migration.v2.state;

import gangway.plan.ResourceVector;

/**
 * The reservation of a whole resource vector for one attempt of a ticket.
 *
 * @param grantIndex the grant's index in the log's order. It identifies the attempt, and is the write id of a write.
 * @param threadLimit the team's limit when the grant was made
 * @param fences the fence of each worker of {@code vector}, in ascending worker order
 */
public record Grant(
        long grantIndex,
        long ticketId,
        int attempt,
        int coordinatorId,
        String team,
        int threadLimit,
        double teamWeight,
        ResourceVector vector,
        long[] fences) {}
