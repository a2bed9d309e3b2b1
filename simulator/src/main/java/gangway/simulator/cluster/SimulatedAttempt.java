package gangway.simulator.cluster;

import com.google.common.primitives.Ints;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.WriteFootprint;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.layout.CopyPass;
import gangway.control.query.AttemptTracker;
import gangway.control.ticket.Grant;
import gangway.control.ticket.WorkerGrant;
import gangway.plan.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a query, from its grant to its release. */
final class SimulatedAttempt {

    final Grant grant;
    final Catalog catalog;
    final AttemptTracker tracker;
    final long startMillis;
    final List<TaskMessage.Report> splitReports = new ArrayList<>();
    long splitStartMillis;

    private final BiConsumer<String, TaskMessage> sender;

    private final QueryModel model;
    private final QueryModel.Plan plan;
    private CatalogChange.@Nullable AppendWrite modeledWrite;

    SimulatedAttempt(
            CoordinatorEffect.TicketGranted granted,
            QueryModel model,
            QueryModel.Plan plan,
            BiConsumer<String, TaskMessage> sender,
            long nowMillis) {
        this.model = model;
        this.plan = plan;
        this.sender = sender;
        startMillis = nowMillis;
        grant = granted.grant();
        catalog = granted.catalog();
        tracker = new AttemptTracker(
                grant,
                catalog::getWorkerName,
                workerIndex -> sendMessage(workerIndex, new TaskMessage.Cancel(grant.grantIndex())));
    }

    /** Starts {@code split} or, if that is null, the last tasks of the grant. */
    void sendStarts(@Nullable Split split, long durationMillis, long nowMillis) {
        int splitIndex = tracker.getNextSplitIndex();
        tracker.startSplit(Ints.asList(grant.vector().getWorkers()), split == null);
        splitReports.clear();
        splitStartMillis = nowMillis;
        int startCount = 0;
        for (WorkerGrant part : grant.splitByWorker()) {
            List<FileId> readFiles = new ArrayList<>();
            List<FileId> writtenFiles = new ArrayList<>();
            for (QueryModel.ShardAccess access : plan.accesses()) {
                if (access.readers().contains(part.workerIndex())) {
                    access.readWriteIds()
                            .forEach(
                                    writeId -> readFiles.add(new FileId(QueryModel.TABLE_ID, access.shard(), writeId)));
                }
                if (access.writers().contains(part.workerIndex())) {
                    writtenFiles.add(new FileId(QueryModel.TABLE_ID, access.shard(), grant.grantIndex()));
                }
            }
            sendMessage(
                    part.workerIndex(),
                    new TaskMessage.Start(
                            part, splitIndex, split, durationMillis / ++startCount, readFiles, writtenFiles));
        }
    }

    void onTick() {
        tracker.onTick();
        tracker.pollInquiries()
                .forEach(workerIndex -> sendMessage(workerIndex, new TaskMessage.Inquiry(grant.grantIndex())));
    }

    /** Makes {@code rows} decide the files of this attempt. */
    void modelRows(RowModel rows, @Nullable CopyPass pass) {
        modeledWrite = rows.createWrite(this, model, plan, pass);
    }

    CatalogChange.AppendWrite createChange() {
        if (modeledWrite != null) {
            return modeledWrite;
        }
        boolean isCompaction = model.kind() == QueryModel.Kind.COMPACT;
        List<ShardWrite> files = plan.accesses().stream()
                .map(access -> new ShardWrite(
                        access.shard(),
                        isCompaction ? catalog.getShardRowCount(QueryModel.TABLE_ID, access.shard()) : 1,
                        0,
                        1,
                        access.writers(),
                        access.readWriteIds()))
                .toList();
        return new CatalogChange.AppendWrite(
                QueryModel.TABLE_ID,
                0,
                grant.grantIndex(),
                isCompaction,
                files,
                Map.of(),
                WriteFootprint.createWithoutDeletions(catalog.version(), !isCompaction));
    }

    private void sendMessage(int workerIndex, TaskMessage message) {
        sender.accept(catalog.getWorker(workerIndex).getAddress(), message);
    }
}
