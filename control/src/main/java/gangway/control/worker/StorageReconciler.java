package gangway.control.worker;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.protocol.StorageManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Brings a worker's files in line with a {@link StorageManifest}: it finds lost files, copies missing ones and deletes
 * those that nothing can read any more. One instance serves one boot, one call at a time.
 */
public final class StorageReconciler {
    /** The worker's disk. Calls may block. */
    public interface FileStore {
        /** Returns the complete, durable files. */
        Set<FileId> listFiles();

        /** Copies {@code file} durably from the worker at {@code sourceAddress}; returns false if that failed. */
        boolean copyFile(FileId file, String sourceAddress);

        void deleteFile(FileId file);

        /** Removes {@code file} from the store, but keeps its bytes for the operator. */
        void quarantineFile(FileId file);
    }

    private final FileStore store;

    /** For each unreferenced file, the index of the first manifest that did not list it. */
    private Map<FileId, Long> unreferencedSince = new HashMap<>();

    public StorageReconciler(FileStore store) {
        this.store = store;
    }

    /** Returns the report for {@link WorkerController#onStorageReconciled}. */
    public CatalogChange.ReportFiles reconcileFiles(StorageManifest manifest) {
        Set<FileId> localFiles = store.listFiles();
        deleteUnreferencedFiles(manifest, localFiles);
        List<FileId> lostFiles = manifest.storedFiles().stream()
                .filter(file -> !localFiles.contains(file))
                .toList();
        List<FileId> storedFiles = new ArrayList<>();
        // A loss is reported before any slow copy, because plans read this replica until the manager knows of it.
        if (lostFiles.isEmpty()) {
            for (StorageManifest.MissingFile missing : manifest.missingFiles()) {
                if (localFiles.contains(missing.file())
                        || missing.sourceAddresses().stream()
                                .anyMatch(source -> store.copyFile(missing.file(), source))) {
                    storedFiles.add(missing.file());
                }
            }
        }
        return new CatalogChange.ReportFiles(manifest.workerIndex(), manifest.catalogVersion(), storedFiles, lostFiles);
    }

    private void deleteUnreferencedFiles(StorageManifest manifest, Set<FileId> localFiles) {
        Set<FileId> referencedFiles = new HashSet<>(manifest.storedFiles());
        manifest.missingFiles().forEach(missing -> referencedFiles.add(missing.file()));
        Set<Long> openWriteIds = new HashSet<>(manifest.openWriteIds());
        Map<FileId, Long> pinnedFiles = new HashMap<>();
        for (FileId file : localFiles) {
            // A write id is a grant index, so a write above the manifest's index began after the manifest was made.
            boolean mayCommit = file.writeId() > manifest.stateIndex() || openWriteIds.contains(file.writeId());
            if (mayCommit || referencedFiles.contains(file)) {
                continue;
            }
            long sinceIndex = unreferencedSince.getOrDefault(file, manifest.stateIndex());
            // A grant reads the catalog as of its own index, so only an older grant can need the file.
            if (manifest.oldestGrantIndex() <= sinceIndex) {
                pinnedFiles.put(file, sinceIndex);
            } else if (manifest.lostWrites().stream().anyMatch(lost -> lost.containsWrite(file.writeId()))) {
                store.quarantineFile(file);
            } else {
                store.deleteFile(file);
            }
        }
        unreferencedSince = pinnedFiles;
    }
}
