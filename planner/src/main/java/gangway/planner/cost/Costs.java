package gangway.planner.cost;

/** The cost model. Work is estimated CPU time in nanoseconds, summed over all tasks. */
public final class Costs {
    /** The work of evaluating one expression node for one row. */
    public static final double EXPRESSION_WORK = 1;

    /** The work of one more stage, without its rows. */
    public static final double STAGE_WORK = 2_000_000;

    /** An exchange with more tasks than this on either side may go through a forwarding stage. */
    private static final int MAX_DIRECT_PEER_COUNT = 128;

    /** A single consumer would take longer for more streams than a forwarding stage does. */
    public static final int MAX_DIRECT_GATHER_WIDTH = 512;

    /** Up to this cluster size, all workers connect to each other in advance. Each peer takes a TLS handshake and 8 KB of heap. */
    public static final int MAX_FULL_MESH_WORKER_COUNT = 1024;

    /** The most work that a task gets in order to save other tasks. A query may outlast the load that justified it. */
    public static final double MAX_COMBINED_WORK = 250_000_000;

    /** The greatest size of the exchanges that a busy cluster removes, which bounds the state that one worker takes over from the others. */
    public static final double MAX_CONSOLIDATED_BYTES = 512 << 20;

    /** In a larger cluster, no worker holds half of a table with three replicas. */
    private static final int MAX_CONSOLIDATING_WORKER_COUNT = 6;

    /** The work of a stream with one message, on both sides and with TLS. See journal/wide-exchanges.md. */
    private static final double STREAM_WORK = 200_000;

    /** The time for which each worker of a query delays it, because one coordinator sends all start messages and reads all reports. */
    private static final double FAN_OUT_WORK = 100_000;

    /**
     * The work of TCP and TLS between hosts, on both sides, for each byte of the rows' estimated size. It was measured on the same
     * network as {@link #STREAM_WORK}. See journal/shuffled-bytes.md.
     */
    private static final double NETWORK_BYTE_WORK = 5;

    /** The most shuffled bytes that a task should receive for each core. More would occupy its link for long, and may spill. */
    private static final double MAX_RECEIVED_BYTES_PER_CORE = 80 << 20;

    /** A stage has more input streams only if they are long. The first queries of a burst are all planned for idle workers. */
    private static final double MAX_SHORT_STREAM_COUNT = 10_000;

    /** The work of a task without rows or streams. See journal/task-cost.md. */
    private static final double EMPTY_TASK_WORK = 700_000;

    /** The part of a task's work that other tasks are taken to repeat: dimensions' hash tables, and partial results. */
    private static final double REPEATED_WORK_FRACTION = 0.3;

    /** The cost of one task of a forwarding stage, with the delay of the further step. */
    private static final double FORWARDER_WORK = 2_000_000;

    /**
     * The part of an exchange's streams and forwarders that the optimizer counts. It sees the greatest widths, which the scheduler
     * reduces where streams matter. With their full cost it would rather gather millions of rows in one task.
     */
    private static final double EXPECTED_OVERHEAD_FRACTION = 0.15;

    /** The least work for which a stage gets one more task. */
    private static final double TASK_WORK = 4_000_000;
    /** What one more thread is taken to cost: its start, its private operator state and its reservation. */
    private static final double THREAD_WORK = 3_000_000;
    /** The greatest multiple of a stage's work that its input streams may add on idle workers. */
    private static final double MAX_STREAM_OVERHEAD = 1.5;
    /** The same on busy workers, unless the tasks would become too long. */
    private static final double MAX_BUSY_STREAM_OVERHEAD = 0.1;
    /** The weight of the busiest task, which decides latency, against total work, which decides throughput. */
    private static final double LATENCY_WEIGHT = 4;

    /** The part of a stage's idle time that other queries are not expected to use. */
    private static final double SKEW_WEIGHT = 0.25;
    /** The number of entries from which a hash table no longer fits in a core's cache. */
    private static final double CACHED_ENTRY_COUNT = 100_000;

    private Costs() {}

    /** Returns whether a busy cluster would probably run both sides of an exchange on one worker. See journal/consolidated-plans.md. */
    public static boolean isLikelyConsolidated(double byteCount, int workerCount) {
        return workerCount <= MAX_CONSOLIDATING_WORKER_COUNT && 2 * byteCount <= MAX_CONSOLIDATED_BYTES;
    }

    /** Returns the cost of {@code work}, of which the busiest task does the fraction {@code busiestShare}. */
    public static double weighWork(double work, double busiestShare) {
        return work * (1 + LATENCY_WEIGHT * busiestShare);
    }

    /**
     * Returns the work of a scan that reads {@code testedRowCount} rows, and evaluates {@code residualCount} conditions on
     * the {@code rowCount} rows that pass its domains. A block is read whole, however few of its rows pass.
     */
    public static double estimateScan(double testedRowCount, double rowCount, double rowBytes, int residualCount) {
        return rowBytes / Long.BYTES * (0.4 * testedRowCount + rowCount * (0.5 + residualCount));
    }

    public static double estimateCopy(double rowCount, double rowBytes) {
        return rowCount * (1 + rowBytes / 8);
    }

    /** Returns the work of either sending or receiving rows. */
    public static double estimateTransfer(double rowCount, double rowBytes) {
        return rowCount * (5 + rowBytes / 3);
    }

    /** Returns the work that sending {@code byteCount} bytes to another host adds to {@link #estimateTransfer}, on both sides. */
    public static double estimateNetworkWork(double byteCount) {
        return NETWORK_BYTE_WORK * byteCount;
    }

    /**
     * Returns the cost of an exchange whose senders and receivers each do {@code transferWork} in total.
     *
     * @param largestKeyShare the fraction of the rows that have the most frequent key
     */
    public static double estimateExchange(
            double transferWork, int producerCount, int consumerCount, double largestKeyShare) {
        int width = Math.max(producerCount, consumerCount);
        double work =
                2 * transferWork + EXPECTED_OVERHEAD_FRACTION * estimateDirectOverhead(producerCount, consumerCount);
        if (width > MAX_DIRECT_PEER_COUNT) {
            int sideLength = (int) Math.ceil(Math.sqrt(width));
            double overhead = estimateForwardedOverhead(
                    producerCount,
                    consumerCount,
                    Math.min(producerCount, sideLength),
                    Math.min(consumerCount, sideLength));
            double forwardedWork = 4 * transferWork + EXPECTED_OVERHEAD_FRACTION * overhead;
            work = width > MAX_DIRECT_GATHER_WIDTH ? forwardedWork : Math.min(work, forwardedWork);
        }
        double sideWork = work / 2;
        return weighWork(sideWork, 1.0 / producerCount)
                + weighWork(sideWork, Math.max(1.0 / consumerCount, largestKeyShare));
    }

    /** Like {@link #estimateExchange}, if both sides have {@code taskCount} tasks, and only hot keys leave their workers. */
    public static double estimateAlignedExchange(double transferWork, int taskCount, double largestKeyShare) {
        double sideWork = transferWork + EXPECTED_OVERHEAD_FRACTION * estimateAlignedOverhead(taskCount) / 2;
        return weighWork(sideWork, 1.0 / taskCount) + weighWork(sideWork, Math.max(1.0 / taskCount, largestKeyShare));
    }

    /**
     * Returns whether one consumer beside each producer, which gets only hot keys over the network, costs less than a shuffle to
     * {@code consumerCount} tasks.
     */
    public static boolean isAlignmentCheaper(double transferWork, int producerCount, int consumerCount) {
        return consumerCount > 1
                && estimateAlignedOverhead(producerCount) + EMPTY_TASK_WORK * (producerCount - consumerCount)
                        < transferWork + estimateInputStreams(producerCount) * consumerCount;
    }

    /** Returns the work that one more task adds to a stage whose tasks have {@code taskWork} and {@code streamCount} streams. */
    public static double estimateTaskOverhead(double taskWork, int streamCount) {
        return EMPTY_TASK_WORK + STREAM_WORK * streamCount + REPEATED_WORK_FRACTION * taskWork;
    }

    /** Returns the work of {@code stageCount} more stages with {@code taskCount} tasks in all, and one stream for each. */
    public static double estimateExtraStages(int stageCount, int taskCount) {
        return STAGE_WORK * stageCount + estimateTaskOverhead(0, 1) * taskCount;
    }

    /**
     * Returns whether three of {@code taskCount} such tasks should become one. On idle workers, the streams and the coordinator's messages
     * that it saves must make up for its length. On busy ones, a task of length t costs {@code t * (backlogNanos + t / 2)}, which is its
     * part of the sum of all waits.
     */
    public static boolean shouldCombineTasks(double taskWork, int taskCount, int streamCount, double backlogNanos) {
        return 2 * taskWork <= MAX_COMBINED_WORK
                && (3 * taskWork < Math.max(STREAM_WORK * streamCount, FAN_OUT_WORK * taskCount)
                        || 3 * taskWork * taskWork < 2 * backlogNanos * estimateTaskOverhead(taskWork, streamCount));
    }

    /**
     * Returns what a second step costs, relative to the direct streams that it replaces, for producers and consumers in the given
     * parts of the worker grid.
     *
     * @param copyWork the work of sending and receiving the rows once more
     */
    public static double estimateForwardingRatio(
            double copyWork, int producerCount, int consumerCount, int gridRowCount, int gridColumnCount) {
        return (copyWork + estimateForwardedOverhead(producerCount, consumerCount, gridRowCount, gridColumnCount))
                / estimateDirectOverhead(producerCount, consumerCount);
    }

    /** Returns the cost of sending each consumer all rows, directly or through one task, whichever is cheaper. */
    public static double estimateBroadcast(double transferWork, int producerCount, int consumerCount) {
        double relayedCost = weighWork(EXPECTED_OVERHEAD_FRACTION * FORWARDER_WORK, 1)
                + estimateExchange(transferWork, producerCount, 1, 1)
                + estimateDirectBroadcast(transferWork, 1, consumerCount);
        return Math.min(relayedCost, estimateDirectBroadcast(transferWork, producerCount, consumerCount));
    }

    /** Returns whether a broadcast should go through one task, which needs m + n streams instead of m * n. */
    public static boolean shouldGatherBeforeBroadcast(double transferWork, int producerCount, int consumerCount) {
        return estimateBroadcast(transferWork, producerCount, consumerCount)
                < estimateDirectBroadcast(transferWork, producerCount, consumerCount);
    }

    /** Returns the work of one task of a hash join, without its output. */
    public static double estimateHashJoin(double probeRowCount, double buildRowCount, double buildRowBytes) {
        double accessWork = estimateAccess(buildRowCount);
        return probeRowCount * accessWork
                + buildRowCount * (8 + 2 * accessWork)
                + estimateCopy(buildRowCount, buildRowBytes);
    }

    /** Returns the work of one task of a nested-loop join, without its output. */
    public static double estimateNestedLoop(double probeRowCount, double buildRowCount, double buildRowBytes) {
        return 3 * probeRowCount * buildRowCount + estimateCopy(buildRowCount, buildRowBytes);
    }

    public static double estimateAggregation(double rowCount, double groupsPerTask, int columnCount) {
        return rowCount * (estimateAccess(groupsPerTask) + 2.0 * columnCount);
    }

    /** Returns how many tables a task's partial aggregation fills, since it emits one that outgrows the cache. */
    public static int estimatePartialTableCount(double groupCount) {
        return (int) Math.clamp(groupCount / CACHED_ENTRY_COUNT, 1, 8);
    }

    /** Returns the extra work of text keys. Only a few groups keep their dictionaries, so that no row is hashed. */
    public static double estimateTextKeys(double rowCount, double groupsPerTask, long textKeyCount) {
        return rowCount * textKeyCount * 20 * groupsPerTask / (groupsPerTask + CACHED_ENTRY_COUNT / 10);
    }

    /** Returns the work of finding the first {@code retainedRowCount} of {@code rowCount} rows. */
    public static double estimateSort(double rowCount, double retainedRowCount) {
        return 5 * rowCount + 15 * retainedRowCount * Math.log1p(retainedRowCount);
    }

    /** Returns the work that is lost while the other tasks of a stage wait for the one that gets {@code keyShare} of the rows. */
    public static double estimateSkew(double work, double keyShare, int taskCount) {
        return SKEW_WEIGHT * work * Math.max(0, keyShare * taskCount - 1);
    }

    /** Returns whether a key with {@code keyShare} of the rows would add half as much again to the task that gets it. */
    public static boolean isHotKey(double keyShare, int taskCount) {
        return keyShare * taskCount > 0.5;
    }

    /** Returns the number of tasks for a stage that reads hash partitions from {@code producerCount} tasks. */
    public static int chooseTaskCount(double work, int producerCount, int maxTaskCount) {
        double affordableCount = MAX_STREAM_OVERHEAD * work / estimateInputStreams(producerCount);
        return Math.clamp((long) Math.min(work / TASK_WORK, affordableCount), 1, maxTaskCount);
    }

    /**
     * Like {@link #chooseTaskCount}, for workers with a backlog. The task length minimizes the cost that {@link #shouldCombineTasks}
     * describes. A stage keeps a third of its width if its streams allow that, because its estimate may be too low.
     */
    public static int chooseBusyTaskCount(double work, int producerCount, int maxTaskCount, double backlogNanos) {
        int idleCount = chooseTaskCount(work, producerCount, maxTaskCount);
        double streamWork = estimateInputStreams(producerCount);
        double taskWork = Math.min(MAX_COMBINED_WORK, Math.sqrt(2 * backlogNanos * (EMPTY_TASK_WORK + streamWork)));
        double minCount = Math.min(idleCount / 3.0, MAX_BUSY_STREAM_OVERHEAD * work / streamWork);
        return Math.clamp(Math.round(Math.max(work / taskWork, minCount)), 1, idleCount);
    }

    /**
     * Returns the fewest tasks that should share {@code byteCount} shuffled bytes, however busy the workers are. Their streams
     * cost at most half as much as the bytes.
     */
    public static int chooseMinTaskCount(double byteCount, int streamsPerTask, int coreCount) {
        double affordableCount = estimateNetworkWork(byteCount) / (2 * STREAM_WORK * streamsPerTask);
        return (int) Math.max(
                1, Math.min(Math.ceil(byteCount / (MAX_RECEIVED_BYTES_PER_CORE * coreCount)), affordableCount));
    }

    /** Returns the most tasks that should share {@code byteCount} shuffled bytes and {@code work}, however idle the workers are. */
    public static int chooseMaxTaskCount(double byteCount, double work, int streamsPerTask) {
        double streamCount = Math.max(MAX_SHORT_STREAM_COUNT, estimateNetworkWork(byteCount) / (4 * STREAM_WORK));
        return (int) Math.ceil(Math.max(streamCount / streamsPerTask, work / MAX_COMBINED_WORK));
    }

    /** Returns the thread count that minimizes {@code taskWork / threadCount + THREAD_WORK * threadCount}. */
    public static int chooseThreadCount(double taskWork, int coreCount) {
        return Math.clamp(Math.round(Math.sqrt(taskWork / THREAD_WORK)), 1, Math.max(1, coreCount));
    }

    private static double estimateInputStreams(int producerCount) {
        return STREAM_WORK * (producerCount > 2 * MAX_DIRECT_PEER_COUNT ? 2 * Math.sqrt(producerCount) : producerCount);
    }

    /** A producer has a stream to its own worker, and about one for hot keys. */
    private static double estimateAlignedOverhead(int taskCount) {
        return 2 * STREAM_WORK * taskCount;
    }

    private static double estimateDirectOverhead(int producerCount, int consumerCount) {
        return STREAM_WORK * producerCount * consumerCount;
    }

    private static double estimateForwardedOverhead(
            int producerCount, int consumerCount, int gridRowCount, int gridColumnCount) {
        return estimateDirectOverhead(producerCount, gridColumnCount)
                + FORWARDER_WORK * gridRowCount * gridColumnCount
                + estimateDirectOverhead(gridRowCount, consumerCount);
    }

    private static double estimateDirectBroadcast(double transferWork, int producerCount, int consumerCount) {
        return estimateExchange(transferWork * consumerCount, producerCount, consumerCount, 0);
    }

    private static double estimateAccess(double entryCount) {
        return 3 + 12 * entryCount / (entryCount + 4 * CACHED_ENTRY_COUNT);
    }
}
