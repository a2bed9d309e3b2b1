package gangway.worker.task;

import gangway.engine.TaskExecution;
import gangway.engine.context.BatchSource;
import gangway.engine.context.BuildCache;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.engine.pipeline.Operator;
import gangway.plan.node.PlanNode;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskReport;
import gangway.rpc.stream.StreamId;
import gangway.worker.exchange.ExchangeOutput;
import gangway.worker.exchange.OutputCopy;
import gangway.worker.exchange.QueryExchanges;
import gangway.worker.external.ExternalOperators;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stage on this worker. It starts with one driver, and gains more, up to its thread count, only while it has work
 * for them and the worker has cores and heap for them. Thread-safe.
 */
public final class TaskRunner implements TaskContext {
    private final QueryContext query;
    private final TaskAssignment assignment;
    private final QueryExchanges exchanges;
    private final ExchangeOutput output;
    private final @Nullable OutputCopy outputCopy;
    private final TaskServices services;
    private final long startNanos = System.nanoTime();
    private final TaskScans scans;
    private final ExternalOperators external;
    private final LongAdder writtenBytes = new LongAdder();

    private @Nullable TaskExecution execution;
    private TaskReport.@Nullable Write write;
    private int startedDriverCount = 1;
    private int exitedDriverCount;
    private long cpuNanos;

    /** Creates a task whose first driver the caller starts. */
    public TaskRunner(QueryContext query, TaskAssignment assignment, QueryExchanges exchanges, TaskServices services) {
        this.query = query;
        this.assignment = assignment;
        this.exchanges = exchanges;
        this.services = services;
        scans = new TaskScans(query, assignment, services);
        external = new ExternalOperators(
                this, assignment, services, query.getGrant().workerIndex());
        output = exchanges.getOutput(assignment.stageId());
        long maxCopiedBytes = Math.min(assignment.maxCopiedBytes(), services.maxCopiedBytes());
        outputCopy = maxCopiedBytes == 0 ? null : new OutputCopy(query.getMemoryQuota(), maxCopiedBytes);
    }

    /** Works on the task in {@code driver}'s thread. The last driver to leave passes the report to {@code onExited}. */
    public void runDriver(DriverThread driver, Consumer<TaskReport> onExited) {
        getDriverLimit().adjustDriverCount(1);
        try {
            query.throwIfFailed();
            PlanNode root = query.getPlan().stageRoots().get(assignment.stageId());
            // The first driver gets here before it starts any other.
            if (execution == null) {
                execution = new TaskExecution(root, assignment.partitioning(), this, query.getMaterializedResults());
                propagateEarlyEnd(root);
            }
            if (root instanceof PlanNode.TableWrite node) {
                try (TableWriter writer = new TableWriter(
                        node, assignment, query, services, writtenBytes, driver, output.openSink(driver, null))) {
                    if (assignment.isCompaction()) {
                        assignment.scans().forEach(writer::openScannedShards);
                    }
                    execution.runDriver(driver, writer);
                    write = writer.finishWrite();
                }
            } else {
                execution.runDriver(driver, output.openSink(driver, outputCopy));
            }
            output.finishStreams(driver);
        } catch (RuntimeException | Error exception) {
            query.failWithException(exception);
        } finally {
            getDriverLimit().adjustDriverCount(-1);
            driver.releaseMemory();
        }
        if (recordExit(driver)) {
            onExited.accept(createReport());
            scans.releaseMemory();
            external.close();
            if (execution != null) {
                execution.close();
            }
        }
    }

    @Override
    public BatchSource openSource(PlanNode leaf) {
        return switch (leaf) {
            case PlanNode.TableScan scan -> scans.openScan(scan);
            case PlanNode.ExchangeSource source -> new ExchangeSource(exchanges.getInput(source.sourceStageId()));
            case PlanNode.ExternalSource source ->
                external.openSource(source.work(), query.getPlan().session());
            case PlanNode.ClientInput _ -> new ExchangeSource(exchanges.getInput(StreamId.CLIENT_INPUT));
            default -> throw new IllegalArgumentException("a worker has no source for " + leaf);
        };
    }

    @Override
    public Operator openExport(PlanNode.ExternalWrite node, DriverContext driver, Operator downstream) {
        return external.openExport(node.target(), driver, downstream);
    }

    @Override
    public Quota getMemoryQuota() {
        return query.getMemoryQuota();
    }

    @Override
    public Quota getDiskQuota() {
        return query.getDiskQuota();
    }

    @Override
    public Path getSpillDirectory() {
        return services.spoolSpace().directory();
    }

    DriverLimit getDriverLimit() {
        return services.memoryPool().getDriverLimit();
    }

    boolean hasOutput() {
        return output.getRowCount() > 0;
    }

    boolean hasSpilled() {
        return execution != null && execution.getSpilledBytes() > 0;
    }

    boolean isThrottled() {
        return services.memoryPool().getThrottle().mustWait(query.getGrant().team());
    }

    /** Starts another driver if the task may have one. Called by a running driver of this task. */
    void addDriver() {
        synchronized (this) {
            if (exitedDriverCount > 0
                    || !getDriverLimit().canAddDriver()
                    || startedDriverCount
                            >= Math.min(
                                    assignment.threadCount(),
                                    services.scheduler().getCoreCount())) {
                return;
            }
            startedDriverCount++;
        }
        query.startDriver(this);
    }

    /**
     * A task that waits for input would notice only with its next page that it can stop. Ending its input is safe if it evaluates
     * no expression, which might fail on incomplete input.
     */
    private void propagateEarlyEnd(PlanNode root) {
        if ((root instanceof PlanNode.Limit limit ? limit.input() : root) instanceof PlanNode.ExchangeSource source) {
            output.runWhenClosed(exchanges.getInput(source.sourceStageId())::stopProducers);
        }
    }

    @Override
    public @Nullable BuildCache findBuildCache(PlanNode.TableScan scan) {
        return scans.findBuildCache(scan);
    }

    @Override
    public BatchSource skipScan(PlanNode.TableScan scan) {
        scans.recordShards(scan);
        return TaskContext.super.skipScan(scan);
    }

    private synchronized boolean recordExit(DriverThread driver) {
        cpuNanos += driver.getCpuNanos();
        return ++exitedDriverCount == startedDriverCount;
    }

    /** Returns the counters so far. They are exact once the last driver has exited. */
    public synchronized TaskReport createReport() {
        return new TaskReport(
                assignment.stageId(),
                startedDriverCount,
                cpuNanos,
                System.nanoTime() - startNanos,
                scans.countScannedRows(),
                output.getRowCount(),
                output.getSentBytes() + writtenBytes.sum(),
                execution == null ? 0 : execution.getSpilledBytes(),
                scans.listCoveredShards(),
                write,
                execution == null ? List.of() : execution.getOperatorStatistics(),
                outputCopy != null && exitedDriverCount == startedDriverCount ? outputCopy.findPages() : null);
    }
}
