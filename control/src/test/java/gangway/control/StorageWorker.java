package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.control.catalog.FileId;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.WorkerMessage;
import gangway.control.worker.FileStore;
import gangway.control.worker.StorageReconciler;
import gangway.control.worker.WorkerController;
import gangway.control.worker.WorkerEffect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A worker of a {@link ControlFixture} that reconciles a set of file names, one tick after each manifest arrives. */
final class StorageWorker implements FileStore {
    private static final int VERIFIED_FILES_PER_CALL = 4;

    final Set<FileId> files = new HashSet<>();
    /** The table of each grant that has started here. */
    final Map<Long, Long> readTableIdsByGrant = new HashMap<>();

    /** The files that the test has removed, which the catalog may still list. */
    final Set<FileId> destroyedFiles = new HashSet<>();
    /** The manifests received and the reports sent so far. */
    final List<Runnable> deliveries = new ArrayList<>();

    /** The files whose damage only a verification finds. */
    final Set<FileId> corruptFiles = new HashSet<>();

    int maxListedFileCount;
    boolean dropsReports;
    boolean isDiskFull;
    /** Whether it makes only urgent copies. */
    boolean defersCopies;

    private final ControlFixture fixture;
    private final String name;
    private final WorkerIdentity identity;
    private final WorkerController controller;
    private final StorageReconciler reconciler = new StorageReconciler(
            this, (grantIndex, tableId) -> readTableIdsByGrant.getOrDefault(grantIndex, tableId) == tableId);
    private StorageManifest pendingManifest;

    StorageWorker(ControlFixture fixture, String name) {
        this(fixture, name, name);
    }

    StorageWorker(ControlFixture fixture, String name, String host) {
        this(fixture, name, host, null);
    }

    StorageWorker(ControlFixture fixture, String name, String host, Long intactBootId) {
        this(fixture, name, host, intactBootId, null);
    }

    StorageWorker(ControlFixture fixture, String name, String host, Long intactBootId, String rack) {
        this.fixture = fixture;
        this.name = name;
        identity = new WorkerIdentity(name, fixture.getNowMillis(), name, host, 64, 1)
                .withIntactBootId(intactBootId)
                .withRack(rack);
        controller = new WorkerController(identity, 0, List.of("manager"));
    }

    long getBootId() {
        return identity.bootId();
    }

    void onMessage(WorkerMessage message) {
        if (message instanceof WorkerMessage.ManifestReply) {
            deliveries.add(() -> performEffects(controller.onMessage(message, fixture.getNowMillis())));
        }
        performEffects(controller.onMessage(message, fixture.getNowMillis()));
    }

    void onTick() {
        if (pendingManifest != null) {
            StorageReconciler.Result result = reconciler.reconcileFiles(pendingManifest);
            pendingManifest = null;
            performEffects(controller.onStorageReconciled(result, fixture.getNowMillis()));
        }
        performEffects(controller.onTick(fixture.getNowMillis()));
    }

    @Override
    public Set<FileId> listFiles(StorageManifest.TableRange range) {
        return Set.copyOf(Sets.filter(files, file -> range.containsTable(file.tableId())));
    }

    @Override
    public boolean hasFile(FileId file) {
        return files.contains(file);
    }

    @Override
    public List<FileId> findDamagedFiles(Iterator<FileId> unverifiedFiles) {
        List<FileId> damagedFiles = Lists.newArrayList(Iterators.limit(unverifiedFiles, VERIFIED_FILES_PER_CALL));
        damagedFiles.retainAll(corruptFiles);
        damagedFiles.forEach(files::remove);
        damagedFiles.forEach(corruptFiles::remove);
        return damagedFiles;
    }

    @Override
    public boolean copyFile(FileId file, String sourceAddress, boolean isUrgent) {
        StorageWorker source = fixture.storageWorkers.get(sourceAddress);
        return !isDiskFull && source != null && source.hasFile(file) && files.add(file);
    }

    @Override
    public boolean shouldDeferCopies() {
        return defersCopies;
    }

    @Override
    public void deleteFile(FileId file) {
        files.remove(file);
    }

    @Override
    public void quarantineFile(FileId file) {
        assertThat(fixture.manager.getState().listLostWrites())
                .as("forced recoveries before the quarantine of %s", file)
                .isNotEmpty();
        files.remove(file);
    }

    private void performEffects(List<WorkerEffect> effects) {
        for (WorkerEffect effect : effects) {
            if (effect instanceof WorkerEffect.Send send
                    && send.message() instanceof ManagerMessage.StorageReport report) {
                deliveries.add(() -> fixture.sendToManager(name, report));
                if (!dropsReports) {
                    deliveries.getLast().run();
                }
            } else if (effect instanceof WorkerEffect.Send send) {
                fixture.sendToManager(name, send.message());
            } else if (effect instanceof WorkerEffect.ReconcileStorage(StorageManifest manifest)) {
                pendingManifest = manifest;
                maxListedFileCount = Math.max(
                        maxListedFileCount,
                        manifest.tables().stream()
                                .flatMap(table -> table.shards().stream())
                                .mapToInt(shard -> shard.storedWriteIds().length)
                                .sum());
            }
        }
    }
}
