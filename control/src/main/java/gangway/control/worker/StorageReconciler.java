package gangway.control.worker;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.CopyTask;
import gangway.control.protocol.StorageManifest.MissingFile;
import gangway.control.protocol.StorageManifest.ShardFiles;
import gangway.control.protocol.StorageManifest.TableFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Brings a worker's files in line with a {@link StorageManifest}: it finds lost files, copies missing ones and deletes
 * those that nothing can read any more. One instance serves one boot, one call at a time.
 */
public final class StorageReconciler {
    /**
     * The argument of {@link WorkerController#onStorageReconciled}.
     *
     * @param pendingTableIds the tables that a later manifest must list
     * @param strayFiles the files that stay until a later manifest releases them
     * @param hasFailedCopies whether the latest copies that were tried left a file missing that has a source
     */
    public record Result(
            CatalogChange.ReportFiles report,
            Set<Long> pendingTableIds,
            boolean hasUnreferencedFiles,
            List<FileId> strayFiles,
            boolean hasFailedCopies) {}

    private final FileStore store;
    private final FileCollector collector;
    private boolean hasFailedCopies;

    public StorageReconciler(FileStore store, GrantReads grantReads) {
        this.store = store;
        collector = new FileCollector(store, grantReads);
    }

    public Result reconcileFiles(StorageManifest manifest) {
        Set<Long> pendingTableIds = new TreeSet<>(collector.collectFiles(manifest));
        List<FileId> lostFiles = findLostFiles(manifest);
        // A table stays pending until a manifest shows that the report has arrived.
        lostFiles.forEach(file -> pendingTableIds.add(file.tableId()));
        var report = new CatalogChange.ReportFiles(
                manifest.workerIndex(),
                manifest.catalogVersion(),
                new ArrayList<>(),
                Lists.newArrayList(Iterables.limit(lostFiles, StorageManifest.MAX_REPORTED_FILE_COUNT)),
                new ArrayList<>());
        // Losses are reported before any slow copy, because plans read this replica until the managers know of them.
        if (lostFiles.isEmpty()
                && (manifest.comparedRange() == null || manifest.comparedRange().isLast())) {
            store.runCopies(manifest.copies().stream()
                    .flatMap(task -> task.files().stream())
                    .distinct()
                    .<Runnable>map(missing -> () -> copyFile(missing))
                    .toList());
            manifest.copies().forEach(task -> reportCopies(task, report));
            hasFailedCopies = manifest.copies().stream()
                    .flatMap(task -> task.files().stream())
                    .anyMatch(missing -> !missing.sourceAddresses().isEmpty() && !store.hasFile(missing.file()));
        }
        return new Result(
                report,
                pendingTableIds,
                collector.hasUnreferencedFiles(),
                collector.selectStrayFiles(manifest),
                hasFailedCopies);
    }

    private List<FileId> findLostFiles(StorageManifest manifest) {
        List<FileId> lostFiles = new ArrayList<>();
        for (TableFiles table : manifest.tables()) {
            for (ShardFiles shard : table.shards()) {
                for (long writeId : shard.storedWriteIds()) {
                    FileId file = new FileId(table.tableId(), shard.shard(), writeId);
                    if (!store.hasFile(file)) {
                        lostFiles.add(file);
                    }
                }
            }
        }
        return lostFiles;
    }

    private void copyFile(MissingFile missing) {
        for (String source : missing.sourceAddresses()) {
            if (store.hasFile(missing.file()) || store.copyFile(missing.file(), source)) {
                return;
            }
        }
    }

    /** A new replica advances past the files that it cannot copy, and reports them as lost. */
    private void reportCopies(CopyTask task, CatalogChange.ReportFiles report) {
        List<FileId> failedFiles = new ArrayList<>();
        for (MissingFile missing : task.files()) {
            if (!store.hasFile(missing.file())) {
                failedFiles.add(missing.file());
            } else if (task.progress() == null) {
                report.storedFiles().add(missing.file());
            }
        }
        if (task.progress() != null) {
            report.copies().add(task.progress());
            report.lostFiles().addAll(failedFiles);
        }
    }
}
