package gangway.worker.task;

import gangway.control.ticket.WorkerGrant;
import gangway.engine.MaterializedResults;
import gangway.engine.context.Quota;
import gangway.rpc.query.SharedPlan;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the tasks of one query on one worker share. Thread-safe. */
public interface QueryContext {
    WorkerGrant getGrant();

    SharedPlan getPlan();

    NodeAddress getAddress(int workerIndex);

    MemoryPool.QueryMemory getMemoryQuota();

    Quota getDiskQuota();

    MaterializedResults getMaterializedResults();

    /** Stops all of the query's drivers on this worker. Only the first failure counts. */
    void failWithException(Throwable exception);

    void throwIfFailed();

    /** Starts a driver of a task that is below its thread count. */
    void startDriver(TaskRunner task);

    /** Returns for how long a peer may be silent before it counts as lost. */
    Duration getSilenceTimeout();

    /** Probes the links to {@code workerIndexes} if they stay silent, and returns those that are broken for {@code minTimeout}. */
    Set<Integer> findBrokenLinks(Set<Integer> workerIndexes, Duration minTimeout);

    /** Asks the query's coordinator for the next {@code count} values of a sequence. */
    CompletableFuture<long[]> requestSequenceValues(long tableId, int sequenceId, int count);
}
