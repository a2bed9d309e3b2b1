package gangway.control.ticket;

import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;

/**
 * The reservation of a whole resource vector for one attempt of a ticket.
 *
 * @param grantIndex the grant's index in the log's order. It identifies the attempt, and is the write id of a write.
 * @param threadLimit the team's limit when the grant was made
 * @param fences the fence of each worker of {@code vector}, in ascending worker order
 * @param hasSpacePriority whether the attempt takes the memory and disk space that it needs from other queries
 * @param waitMillis the time from the ticket's submission to this grant
 * @param shortQueueAgeMillis the wait so far of the team's first short ticket that is still queued, or 0
 * @param cpuRank 0, except in a team with the fair order, whose long queries get the CPU in ascending rank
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
        long[] fences,
        boolean hasSpacePriority,
        long waitMillis,
        long shortQueueAgeMillis,
        int cpuRank) {
    public static final int URGENT_CPU_RANK = 1;

    /** Returns each worker's part of this grant, in ascending worker order. */
    public List<WorkerGrant> splitByWorker() {
        List<WorkerGrant> parts = new ArrayList<>(fences.length);
        for (ResourceVector.Run run : vector.runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                parts.add(new WorkerGrant(
                        grantIndex,
                        ticketId,
                        coordinatorId,
                        team,
                        threadLimit,
                        teamWeight,
                        workerIndex,
                        run.threadCount(),
                        fences[parts.size()],
                        hasSpacePriority,
                        waitMillis,
                        shortQueueAgeMillis,
                        cpuRank));
            }
        }
        return parts;
    }
}
