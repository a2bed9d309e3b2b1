package gangway.control.worker;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.protocol.ManifestRequest.VerificationState;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.CopyTask;
import gangway.control.protocol.StorageManifest.MissingFile;
import gangway.control.protocol.StorageManifest.ShardFiles;
import gangway.control.protocol.StorageManifest.TableFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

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
     * @param hasUnrecordedLosses whether it has found a lost file that no manifest has yet shown as missing
     */
    public record Result(
            CatalogChange.ReportFiles report,
            Set<Long> pendingTableIds,
            boolean hasUnreferencedFiles,
            List<FileId> strayFiles,
            boolean hasFailedCopies,
            boolean hasUnrecordedLosses,
            VerificationState verificationState) {}

    private final FileStore store;
    private final FileCollector collector;
    /** A table stays here, and pending, until a manifest shows that the report of its lost files has arrived. */
    private final Set<Long> unrecordedLossTableIds = new TreeSet<>();

    /** Null unless the latest manifest requires a verification. */
    private @Nullable Iterator<FileId> unverifiedFiles;

    private boolean isFirstPassComplete;
    private boolean hasFailedCopies;

    public StorageReconciler(FileStore store, GrantReads grantReads) {
        this.store = store;
        collector = new FileCollector(store, grantReads);
    }

    public Result reconcileFiles(StorageManifest manifest) {
        Set<Long> pendingTableIds = new TreeSet<>(collector.collectFiles(manifest));
        VerificationState verificationState = verifyNextFiles(manifest);
        List<FileId> lostFiles = findLostFiles(manifest);
        manifest.tables().forEach(table -> unrecordedLossTableIds.remove(table.tableId()));
        lostFiles.forEach(file -> unrecordedLossTableIds.add(file.tableId()));
        pendingTableIds.addAll(unrecordedLossTableIds);
        var report = new CatalogChange.ReportFiles(
                manifest.workerIndex(),
                manifest.catalogVersion(),
                new ArrayList<>(),
                Lists.newArrayList(Iterables.limit(lostFiles, StorageManifest.MAX_REPORTED_FILE_COUNT)),
                new ArrayList<>());
        // Losses are reported before any slow copy, because plans read this replica until the managers know of them.
        // A report of copies could also end a move while the replica has further losses.
        if (unrecordedLossTableIds.isEmpty()
                && (manifest.comparedRange() == null || manifest.comparedRange().isLast())) {
            hasFailedCopies = !copyFiles(manifest.copies());
            manifest.copies().forEach(task -> reportCopies(task, report));
        }
        return new Result(
                report,
                pendingTableIds,
                collector.hasUnreferencedFiles(),
                collector.selectStrayFiles(manifest),
                hasFailedCopies,
                !unrecordedLossTableIds.isEmpty(),
                verificationState);
    }

    private VerificationState verifyNextFiles(StorageManifest manifest) {
        if (!manifest.requiresVerification()) {
            unverifiedFiles = null;
            isFirstPassComplete = false;
            return VerificationState.NOT_REQUESTED;
        }
        if (unverifiedFiles == null) {
            unverifiedFiles = store.listFiles(StorageManifest.TableRange.ALL).iterator();
        } else if (!unverifiedFiles.hasNext()) {
            // A damaged file that no replica can replace would be an unrecorded loss in every pass.
            unverifiedFiles = Iterators.filter(
                    store.listFiles(StorageManifest.TableRange.ALL).iterator(), store::hasFile);
        }
        store.findDamagedFiles(unverifiedFiles).forEach(file -> unrecordedLossTableIds.add(file.tableId()));
        isFirstPassComplete |= !unverifiedFiles.hasNext();
        return isFirstPassComplete ? VerificationState.COMPLETE : VerificationState.RUNNING;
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

    /** Returns false if a copy has failed. Slow copies are deferred, because the next manifest may have urgent ones. */
    private boolean copyFiles(List<CopyTask> tasks) {
        Queue<MissingFile> triedFiles = new ConcurrentLinkedQueue<>();
        store.runCopies(tasks.stream()
                .flatMap(task -> task.files().stream())
                .distinct()
                .sorted(Comparator.comparing(missing -> !missing.isUrgent()))
                .<Runnable>map(missing -> () -> {
                    if (missing.isUrgent() || !store.shouldDeferCopies()) {
                        triedFiles.add(missing);
                        copyFile(missing);
                    }
                })
                .toList());
        return triedFiles.stream()
                .allMatch(missing -> missing.sourceAddresses().isEmpty() || store.hasFile(missing.file()));
    }

    private void copyFile(MissingFile missing) {
        for (String source : missing.sourceAddresses()) {
            if (store.hasFile(missing.file()) || store.copyFile(missing.file(), source, missing.isUrgent())) {
                return;
            }
        }
    }

    /** A new replica advances past the files that it has not copied, and reports them as lost. */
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
