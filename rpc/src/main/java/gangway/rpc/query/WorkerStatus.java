package gangway.rpc.query;

import java.util.List;

/**
 * A worker's own counters, as the reply to a {@link Request}.
 *
 * @param violationCount the starts that the local ledger refused for exceeding a limit; above 0 only through a defect
 * @param reservedMemoryBytes the memory of operators beyond their guaranteed shares, and of exchange buffers
 * @param temporaryFileBytes the size of all spill files
 */
public record WorkerStatus(
        List<TeamThreads> teams,
        int queryCount,
        int tombstoneCount,
        long violationCount,
        long reservedMemoryBytes,
        long temporaryFileBytes) {
    /** Asks a worker for its status. */
    public record Request() {}

    /** The threads of one team. Running threads are live drivers. Peaks and CPU time count from the worker's start. */
    public record TeamThreads(
            String team,
            int reservedThreads,
            int runningThreads,
            int peakReservedThreads,
            int peakRunningThreads,
            long cpuNanos) {}
}
