package gangway.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * One node's share of the machine.
 *
 * @param coreCount the number of cores for which the node sizes its thread pools
 * @param heapBytes the maximum heap size
 */
record NodeResources(int coreCount, long heapBytes) {
    private static final long MIB = 1L << 20;
    private static final long GIB = 1L << 30;

    /** What a worker needs beside its queries' operators: connections, plans, segment metadata. */
    private static final long WORKER_BASE_HEAP_BYTES = 32 * MIB;

    /** What a worker needs outside its heap: classes, compiled code and stacks. */
    private static final long WORKER_NATIVE_BYTES = 32 * MIB;

    /** The cores and memory that this process may use, which reflect its CPU affinity and cgroup limits. */
    record Machine(int coreCount, long memoryBytes) {
        static Machine detect() {
            return new Machine(
                    Runtime.getRuntime().availableProcessors(),
                    ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getTotalMemorySize());
        }
    }

    /** Gives the heaps about 60% of the memory, and each node twice its share of the cores, since load is uneven. */
    static NodeResources compute(NodeRole role, ClusterSettings settings, Machine machine) {
        int nodeCount = settings.getNodeCount(role);
        int coreCount = Math.min(machine.coreCount(), Math.ceilDiv(2 * machine.coreCount(), nodeCount));
        long memoryPercent = machine.memoryBytes() / 100 / nodeCount;
        return switch (role) {
            case MANAGER -> new NodeResources(Math.min(coreCount, 4), Math.clamp(5 * memoryPercent, GIB, 4 * GIB));
            case COORDINATOR -> new NodeResources(coreCount, Math.clamp(20 * memoryPercent, 256 * MIB, 8 * GIB));
            case WORKER ->
                new NodeResources(
                        coreCount,
                        settings.workerMemoryBytes() == null
                                ? Math.clamp(35 * memoryPercent - WORKER_NATIVE_BYTES, 96 * MIB, 7 * GIB)
                                : WORKER_BASE_HEAP_BYTES + 2 * Math.max(settings.workerMemoryBytes(), 32 * MIB));
        };
    }

    /**
     * Returns how many drivers a worker runs at once. Drivers beyond its exact share would wait in the kernel, which
     * does not know teams. A small share is still doubled, because its load varies more. See journal/flood-fairness.md.
     */
    static int computeDriverCount(ClusterSettings settings, Machine machine) {
        return Math.max(
                Math.ceilDiv(machine.coreCount(), settings.workerCount()),
                Math.min(compute(NodeRole.WORKER, settings, machine).coreCount(), 4));
    }

    /** Returns a worker's default memory for queries. The other half of the heap is headroom for the collector. */
    long getQueryMemoryBytes() {
        return (heapBytes - WORKER_BASE_HEAP_BYTES) / 2;
    }
}
