package gangway.coordinator.cluster;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChange.AppendWrite;
import gangway.control.catalog.FileId;
import gangway.control.catalog.ShardWrite;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a commit from counting the copies that were damaged or lost after their {@code fsync}. Thread-safe. */
public record WriteVerifier(WorkerDirectory workers) {
    private record Copy(FileId file, int workerIndex) {}

    /**
     * Has the workers verify the files of {@code writeIds}, and completes with {@code changes} without the lost copies. The managers
     * then refuse the commit if too few remain, and otherwise have those copies repaired.
     */
    public CompletableFuture<List<CatalogChange>> verifyWrites(List<CatalogChange> changes, Set<Long> writeIds) {
        ListMultimap<Integer, FileId> filesByWorker = ArrayListMultimap.create();
        for (AppendWrite write : Iterables.filter(changes, AppendWrite.class)) {
            if (writeIds.contains(write.writeId())) {
                for (ShardWrite shard : write.shards()) {
                    FileId file = getFileId(write, shard);
                    shard.durableWorkers().forEach(workerIndex -> filesByWorker.put(workerIndex, file));
                }
            }
        }
        Set<Copy> lostCopies = ConcurrentHashMap.newKeySet();
        CompletableFuture<?>[] replies = filesByWorker.keySet().stream()
                .map(workerIndex -> workers.findLostFiles(workerIndex, filesByWorker.get(workerIndex))
                        .thenAccept(files -> files.forEach(file -> lostCopies.add(new Copy(file, workerIndex)))))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(replies)
                .thenApply(_ -> lostCopies.isEmpty()
                        ? changes
                        : changes.stream()
                                .map(change ->
                                        change instanceof AppendWrite write ? removeCopies(write, lostCopies) : change)
                                .toList());
    }

    private static AppendWrite removeCopies(AppendWrite write, Set<Copy> copies) {
        List<ShardWrite> shards = write.shards().stream()
                .map(shard -> new ShardWrite(
                        shard.shard(),
                        shard.rowCount(),
                        shard.deletedRowCount(),
                        shard.byteCount(),
                        shard.durableWorkers().stream()
                                .filter(workerIndex -> !copies.contains(new Copy(getFileId(write, shard), workerIndex)))
                                .toList(),
                        shard.replacedWriteIds()))
                .toList();
        return new AppendWrite(
                write.tableId(),
                write.schemaVersion(),
                write.writeId(),
                write.isCompaction(),
                shards,
                write.statistics(),
                write.footprint());
    }

    private static FileId getFileId(AppendWrite write, ShardWrite shard) {
        return new FileId(write.tableId(), shard.shard(), write.writeId());
    }
}
