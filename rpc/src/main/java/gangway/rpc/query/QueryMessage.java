package gangway.rpc.query;

import gangway.control.ticket.WorkerGrant;
import gangway.transport.NodeAddress;
import java.util.List;
import java.util.Map;

/** A message from a coordinator to a worker. The worker answers either one with a {@link QueryReport}. */
public sealed interface QueryMessage {
    /**
     * Everything that one worker needs to run its part of a grant.
     *
     * @param splitIndex counts the splits of the grant from 0
     * @param isLastSplit whether the worker confirms the grant after these tasks, instead of keeping its threads
     * @param encodedPlan a {@link SharedPlan}, encoded once for all workers and decoded only inside a permit
     * @param peerAddresses the workers with which this one exchanges rows or segments directly. The coordinator
     *     relays the streams of any other worker, and detects their loss.
     * @param workerCount the width of the whole query
     * @param estimatedCpuNanos the mean over its workers, so that all of them run queries in the same order
     * @param followsNodeLoss whether a fault has ended the ticket's previous attempt
     */
    record StartQuery(
            WorkerGrant grant,
            int splitIndex,
            boolean isLastSplit,
            byte[] encodedPlan,
            List<TaskAssignment> tasks,
            Map<Integer, NodeAddress> peerAddresses,
            int workerCount,
            long estimatedCpuNanos,
            boolean followsNodeLoss)
            implements QueryMessage {
        /** Returns the estimated CPU time on this worker. */
        public long sumTaskCpuNanos() {
            return tasks.stream().mapToLong(TaskAssignment::estimatedCpuNanos).sum();
        }

        /** Returns whether a task on this worker changes a table, other than by a compaction. */
        public boolean writesRows() {
            return tasks.stream().anyMatch(task -> !task.replicasByShard().isEmpty() && !task.isCompaction());
        }

        public StartQuery withGrantAndPeers(WorkerGrant newGrant, Map<Integer, NodeAddress> newPeerAddresses) {
            return new StartQuery(
                    newGrant,
                    splitIndex,
                    isLastSplit,
                    encodedPlan,
                    tasks,
                    newPeerAddresses,
                    workerCount,
                    estimatedCpuNanos,
                    followsNodeLoss);
        }
    }

    /** Stops a grant, or prevents its start. */
    record CancelQuery(long grantIndex, int workerIndex) implements QueryMessage {}
}
