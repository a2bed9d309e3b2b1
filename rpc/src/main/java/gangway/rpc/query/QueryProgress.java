package gangway.rpc.query;

import java.util.List;

/** The counters so far of a grant's started tasks on one worker. Both lists are empty if the grant is not running there. */
public record QueryProgress(List<TaskReport> runningTasks, List<TaskReport> finishedTasks) {
    public static final QueryProgress EMPTY = new QueryProgress(List.of(), List.of());

    /** Asks a worker for a {@link QueryProgress}. */
    public record ProgressRequest(long grantIndex) {}
}
