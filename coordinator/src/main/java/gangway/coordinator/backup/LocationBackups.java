package gangway.coordinator.backup;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import gangway.control.catalog.FileId;
import gangway.control.catalog.Location;
import gangway.coordinator.backup.BackupRequest.Reply;
import gangway.coordinator.cluster.SegmentFetcher;
import gangway.coordinator.execution.ExternalPlanner;
import gangway.coordinator.external.LocationPath;
import gangway.coordinator.query.ExternalTickets;
import gangway.coordinator.state.SessionState;
import gangway.objectstore.ObjectStore;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import gangway.plan.external.ExternalWork;
import gangway.plan.external.StoredObject;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import gangway.planner.ExternalPlans.SourceStage;
import gangway.sql.syntax.ObjectName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Performs the {@link BackupRequest.Action}s of one backup in object storage. */
final class LocationBackups {
    /** The most replicas that are asked for one segment. */
    private static final int MAX_COPY_ROUND_COUNT = 8;

    private static final double COPY_NANOS_PER_BYTE = 3;
    private static final double COPY_NANOS_PER_SEGMENT = 300_000;
    private static final double RESTORE_NANOS_PER_BYTE = 20;

    private final SessionState session;
    private final ExternalTickets tickets;
    private final LocationPath path;

    LocationBackups(SessionState session, ExternalTickets tickets, String nameAndPath) {
        this.session = session;
        this.tickets = tickets;
        String[] parts = (nameAndPath.endsWith("/") ? nameAndPath : nameAndPath + "/").split("/", 2);
        Location location = session.getCatalogView().getCatalog().external().requireLocation(parts[0]);
        path = LocationPath.create(session, location, location.url() + parts[1]);
    }

    Reply performAction(BackupRequest.Action action) {
        return switch (action) {
            case BackupRequest.ListObjects(String prefix, String token) -> {
                ObjectStore.Page page = path.callStore(
                        store -> store.listObjects(path.key() + prefix, token, ObjectStore.PAGE_OBJECT_COUNT));
                yield new BackupRequest.Listing(
                        Lists.transform(
                                page.objects(),
                                object -> object.withKey(
                                        object.key().substring(path.key().length()))),
                        page.nextToken());
            }
            case BackupRequest.ReadObject(StoredObject object, long offset, int length) ->
                new BackupRequest.Bytes(
                        path.callStore(store -> store.readBytes(resolveObject(object), offset, length)));
            case BackupRequest.StartUpload(String key) ->
                new BackupRequest.Text(path.callStore(store -> store.startUpload(path.key() + key))
                        .id());
            case BackupRequest.WritePart(String key, String uploadId, int partIndex, byte[] bytes) ->
                new BackupRequest.Text(path.callStore(store -> store.writePart(
                        resolveUpload(key, uploadId), partIndex, ByteSource.wrap(bytes), bytes.length)));
            case BackupRequest.CompleteUpload(String key, String uploadId, List<String> partTags) ->
                new BackupRequest.Done(path.callStore(store ->
                        store.completeUpload(resolveUpload(key, uploadId), partTags, /* requiresAbsence= */ true)));
            case BackupRequest.CreateObject(String key, byte[] bytes) ->
                new BackupRequest.Done(path.callStore(store -> store.tryCreateObject(path.key() + key, bytes)));
            case BackupRequest.DeleteObjects(List<String> keys) -> {
                path.callStoreForEach(keys, (store, key) -> store.deleteObject(path.key() + key));
                yield new BackupRequest.Done(true);
            }
            case BackupRequest.SaveSegments(List<SegmentCopy> copies) -> saveSegments(copies);
            case BackupRequest.LoadTable load -> new BackupRequest.Count(loadTable(load));
        };
    }

    private StoredObject resolveObject(StoredObject object) {
        return object.withKey(path.key() + object.key());
    }

    private ObjectStore.Upload resolveUpload(String key, String uploadId) {
        return new ObjectStore.Upload(path.key() + key, uploadId);
    }

    /** Each round is a ticket, and gives the segments that the previous one could not read to their other replicas. */
    private BackupRequest.Copied saveSegments(List<SegmentCopy> copies) {
        Map<FileId, SegmentCopy> remainingCopies = new HashMap<>();
        Map<FileId, List<Integer>> candidatesByFile = new HashMap<>();
        for (SegmentCopy copy : copies) {
            remainingCopies.put(
                    FileId.fromCopy(copy),
                    copy.key() == null
                            ? copy
                            : copy.withObjects(
                                    path.key() + copy.key(),
                                    copy.savedObject() == null ? null : resolveObject(copy.savedObject())));
            candidatesByFile.put(
                    FileId.fromCopy(copy),
                    new ArrayList<>(SegmentFetcher.listReplicas(
                            session.getServices().getControlPlane().getCatalog(),
                            copy.groupId(),
                            FileId.fromCopy(copy))));
        }
        BackupRequest.Copied outcome = BackupRequest.Copied.createEmpty();
        for (int round = 0; round < MAX_COPY_ROUND_COUNT && !remainingCopies.isEmpty(); round++) {
            for (List<@Nullable Object> row : copySegments(List.copyOf(remainingCopies.values()), candidatesByFile)) {
                FileId file = new FileId(getLong(row.get(0)), (int) getLong(row.get(1)), getLong(row.get(2)));
                List<Integer> candidates = requireNonNull(candidatesByFile.get(file));
                if (row.get(4) instanceof String error) {
                    outcome.errorsByFile().put(file, error);
                    if (candidates.remove(Integer.valueOf((int) getLong(row.get(3)))) && !candidates.isEmpty()) {
                        continue;
                    }
                } else {
                    outcome.errorsByFile().remove(file);
                    if (Boolean.TRUE.equals(row.get(6))) {
                        outcome.copiedFiles().add(file);
                    }
                    for (Object columnId : (List<?>) requireNonNull(row.get(5))) {
                        outcome.lackedColumnIds()
                                .computeIfAbsent(file.tableId(), _ -> new HashSet<>())
                                .add((int) getLong(columnId));
                    }
                }
                remainingCopies.remove(file);
            }
        }
        return outcome;
    }

    private List<List<@Nullable Object>> copySegments(
            List<SegmentCopy> copies, Map<FileId, List<Integer>> candidatesByFile) {
        ExternalWork work = new ExternalWork.CopySegments(path.bucket());
        SourceStage source = new SourceStage(
                new PlanNode.ExternalSource(work),
                copies.size(),
                COPY_NANOS_PER_BYTE * ExternalUnit.sumBytes(copies) + COPY_NANOS_PER_SEGMENT * copies.size());
        List<List<@Nullable Object>> rows = tickets.runTask(
                "BACKUP TO " + path.formatUrl(),
                new ExternalPlanner(
                        source,
                        copies,
                        unit -> requireNonNull(candidatesByFile.get(FileId.fromCopy((SegmentCopy) unit))),
                        null,
                        tickets.createContext()),
                work.getOutputTypes(),
                BackupFunctions::requireAdministrator);
        verify(rows.size() == copies.size(), "the workers reported %s of %s segments", rows.size(), copies.size());
        return rows;
    }

    private long loadTable(BackupRequest.LoadTable load) {
        session.getTransaction().requireWritable("a restore");
        TableDefinition table = session.getCatalogView()
                .requireTable(new ObjectName(
                        List.of(load.target().schema(), load.target().name()), 0));
        BackupTable saved = load.table();
        verify(
                table.getColumnTypes().equals(saved.definition().getColumnTypes()),
                "%s has other columns",
                table.name());
        List<ExternalUnit.SavedShard> shards = load.shards().stream()
                .map(shard -> new ExternalUnit.SavedShard(
                        shard.shard(),
                        shard.writeIds(),
                        shard.objects().stream().map(this::resolveObject).toList()))
                .toList();
        ExternalWork work = new ExternalWork.ReadBackup(
                path.bucket(),
                saved.getStoredTableId(),
                saved.definition().columns().stream().map(ScanColumn::of).toList(),
                saved.getPastTimeMicros());
        SourceStage source = new SourceStage(
                new PlanNode.ExternalSource(work),
                (double) saved.rowCount(),
                RESTORE_NANOS_PER_BYTE * ExternalUnit.sumBytes(shards));
        return tickets.runLoad(
                "RESTORE %s FROM %s".formatted(saved.definition().name(), path.formatUrl()),
                ExternalPlanner.createForLoad(source, shards, table, tickets.createContext()),
                BackupFunctions::requireAdministrator);
    }

    private static long getLong(@Nullable Object value) {
        return (Long) requireNonNull(value);
    }
}
