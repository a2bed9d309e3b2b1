package gangway.simulator.cluster;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.ShardWrite;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.ticket.Grant;
import gangway.control.ticket.WorkerGrant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** One attempt of a query, from its grant to its release. */
final class SimulatedAttempt {
    final long queryId;
    final Grant grant;
    /** The index of each worker that has not confirmed, by address. */
    final Map<String, Integer> unconfirmedWorkers = new LinkedHashMap<>();

    boolean hasFailed;

    private final QueryModel model;
    private final QueryModel.Plan plan;
    private final Catalog catalog;

    SimulatedAttempt(CoordinatorEffect.TicketGranted granted, QueryModel model, QueryModel.Plan plan) {
        this.model = model;
        this.plan = plan;
        queryId = granted.queryId();
        grant = granted.grant();
        catalog = granted.catalog();
    }

    void sendStarts(BiConsumer<String, TaskMessage> sender) {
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
            String address = catalog.getWorker(part.workerIndex()).getAddress();
            unconfirmedWorkers.put(address, part.workerIndex());
            sender.accept(
                    address,
                    new TaskMessage.Start(
                            part, model.durationMillis() / unconfirmedWorkers.size(), readFiles, writtenFiles));
        }
    }

    CatalogChange.AppendWrite createChange() {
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
        return new CatalogChange.AppendWrite(QueryModel.TABLE_ID, 0, grant.grantIndex(), isCompaction, files, Map.of());
    }
}
