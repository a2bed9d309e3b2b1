package gangway.tests.manager;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CopyProgress;
import gangway.control.catalog.FileId;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManifestRequest.VerificationState;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.WorkerMessage;
import gangway.control.worker.StorageReconciler;
import gangway.control.worker.WorkerController;
import gangway.control.worker.WorkerEffect;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** Hosts the production {@link WorkerController} without a disk. It reports every requested copy as done. */
final class SyntheticWorker {
    private final RpcEndpoint endpoint;
    private final WorkerController controller;
    private volatile boolean isKilled;

    SyntheticWorker(RpcEndpoint endpoint, String name, int threadCapacity, List<String> managers) {
        this.endpoint = endpoint;
        controller = new WorkerController(
                new WorkerIdentity(name, 1, endpoint.getLocalAddress().toString(), name, threadCapacity, 1),
                0,
                managers);
        endpoint.onMessage(
                WorkerMessage.class, (_, message) -> runStep(nowMillis -> controller.onMessage(message, nowMillis)));
        endpoint.start();
    }

    void onTick() {
        runStep(controller::onTick);
    }

    void killWorker() {
        isKilled = true;
        endpoint.close();
    }

    private synchronized void runStep(LongFunction<List<WorkerEffect>> step) {
        if (isKilled) {
            return;
        }
        for (WorkerEffect effect : step.apply(System.nanoTime() / 1_000_000)) {
            if (effect instanceof WorkerEffect.Send send) {
                endpoint.send(NodeAddress.parse(send.address()), send.message());
            } else if (effect instanceof WorkerEffect.ReconcileStorage(StorageManifest manifest)) {
                runStep(nowMillis -> controller.onStorageReconciled(createResult(manifest), nowMillis));
            }
        }
    }

    private static StorageReconciler.Result createResult(StorageManifest manifest) {
        List<FileId> storedFiles = new ArrayList<>();
        List<CopyProgress> copies = new ArrayList<>();
        for (StorageManifest.CopyTask task : manifest.copies()) {
            if (task.progress() == null) {
                task.files().forEach(missing -> storedFiles.add(missing.file()));
            } else {
                copies.add(task.progress());
            }
        }
        return new StorageReconciler.Result(
                new CatalogChange.ReportFiles(
                        manifest.workerIndex(), manifest.catalogVersion(), storedFiles, List.of(), copies),
                Set.of(),
                false,
                List.of(),
                false,
                false,
                VerificationState.NOT_REQUESTED);
    }
}
