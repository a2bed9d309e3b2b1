package gangway.worker.external;

import com.google.common.collect.Lists;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.engine.context.TaskContext;
import gangway.engine.pipeline.Operator;
import gangway.expression.SessionValues;
import gangway.objectstore.ObjectStore;
import gangway.plan.external.ExportTarget;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.ExternalWork;
import gangway.rpc.query.TaskAssignment;
import gangway.worker.task.TaskServices;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Opens the parts of one task that use object storage. Thread-safe. */
public final class ExternalOperators implements AutoCloseable {
    private final TaskContext task;
    private final TaskAssignment assignment;
    private final TaskServices services;
    private final int workerIndex;
    private final AtomicInteger exportedFileCount = new AtomicInteger();

    /** Null in most tasks. */
    private @Nullable ExternalContext context;

    public ExternalOperators(TaskContext task, TaskAssignment assignment, TaskServices services, int workerIndex) {
        this.task = task;
        this.assignment = assignment;
        this.services = services;
        this.workerIndex = workerIndex;
    }

    public BatchSource openSource(ExternalWork work, SessionValues session) {
        ObjectStore store = services.objectStores().openBucket(work.bucket());
        return switch (work) {
            case ExternalWork.ReadParquet read ->
                new DownloadSource<>(
                        getContext(),
                        new ParquetSplitFormat(read, store, getContext(), session),
                        listUnits(ExternalUnit.ParquetSplit.class));
            case ExternalWork.ReadBackup read ->
                new DownloadSource<>(
                        getContext(),
                        new SavedShardFormat(read, store, getContext().transfers),
                        listUnits(ExternalUnit.SavedShard.class));
            case ExternalWork.CopySegments copy ->
                new SegmentUploader(
                        copy,
                        listUnits(ExternalUnit.SegmentCopy.class),
                        services.store(),
                        store,
                        getContext().transfers,
                        workerIndex,
                        assignment.threadCount());
        };
    }

    public Operator openExport(ExportTarget target, DriverContext driver, Operator downstream) {
        return new ExportOperator(
                target,
                services.objectStores().openBucket(target.bucket()),
                getContext(),
                () -> target.formatKey(workerIndex, exportedFileCount.getAndIncrement()),
                driver,
                downstream);
    }

    private <U extends ExternalUnit> List<U> listUnits(Class<U> type) {
        return Lists.transform(assignment.externalUnits(), type::cast);
    }

    private synchronized ExternalContext getContext() {
        if (context == null) {
            context = new ExternalContext(task);
        }
        return context;
    }

    /** Call it when no driver is running. */
    @Override
    public synchronized void close() {
        if (context != null) {
            context.close();
        }
    }
}
