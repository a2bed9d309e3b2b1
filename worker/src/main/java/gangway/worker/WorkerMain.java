package gangway.worker;

import static java.util.Objects.requireNonNullElse;

import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.PlannedStop;
import gangway.node.options.ByteSizeConverter;
import gangway.node.options.StartupException;
import gangway.worker.heap.OldGenerationLimiter;
import gangway.worker.scheduler.CompilerDeferral;
import gangway.worker.scheduler.CpuScheduler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gangway worker} command. */
@Command(name = "gangway worker", description = "Runs a worker in the foreground.")
public final class WorkerMain extends NodeCommand {
    /** The JDK's carriers beyond one for each core, for spilling and other short tasks. */
    private static final int SPARE_CARRIER_COUNT = 2;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            showDefaultValue = Visibility.NEVER,
            description = "Threads that grants may reserve. Default: one per 2 MiB of --memory, from 256 to 320.")
    private @Nullable Integer threadCapacity;

    @Option(
            names = "--cores",
            paramLabel = "COUNT",
            showDefaultValue = Visibility.NEVER,
            description = "Threads that run at once. Default: all cores.")
    private int coreCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            showDefaultValue = Visibility.NEVER,
            description = "Memory for queries. Default: half of the heap.")
    private long memoryBytes = Runtime.getRuntime().maxMemory() / 2;

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The machines that may fail together with this one. A shard's replicas go to different racks.")
    private @Nullable String rack;

    @Option(
            names = "--result-cache-size",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            defaultValue = "8MB",
            description = "Query memory in which a task may keep aggregate states for the result cache; 0 keeps none.")
    private long resultCacheBytes;

    @Option(names = "--audit", description = "Appends each reservation to reservations.jsonl.")
    private boolean writesAuditLog;

    @Mixin
    private final PlannedStop plannedStop = new PlannedStop();

    private WorkerMain() {
        super("worker", 5440);
    }

    public static void main(String[] arguments) {
        new WorkerMain().runMain(arguments);
    }

    @Override
    protected AutoCloseable startNode(NodeConfig config) throws IOException {
        WorkerOptions options = new WorkerOptions(
                requireNonNullElse(threadCapacity, WorkerOptions.computeDefaultThreadCapacity(memoryBytes)),
                coreCount,
                memoryBytes,
                writesAuditLog,
                plannedStop.getTimeout(),
                rack,
                resultCacheBytes);
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (memoryBytes > heapBytes) {
            throw new StartupException(
                    "--memory is %s bytes, but the heap has only %s; raise -Xmx".formatted(memoryBytes, heapBytes));
        }
        // The JDK reads this property when the first virtual thread is created.
        System.setProperty("jdk.virtualThreadScheduler.parallelism", Integer.toString(coreCount + SPARE_CARRIER_COUNT));
        OldGenerationLimiter.install();
        CompilerDeferral.startIfEnabled();
        WorkerNode node = WorkerNode.start(config, options, CpuScheduler.start(coreCount), reason -> {
            LoggerFactory.getLogger(WorkerMain.class).error("The worker cannot join the cluster: {}", reason);
            Runtime.getRuntime().halt(1);
        });
        node.getMemoryPool().getThrottle().watchCollectors();
        return node;
    }
}
