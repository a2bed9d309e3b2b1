package gangway.coordinator.system;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.ControlPlane;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A catalog for reports on replicas. It lists a file as stored until its loss is reported.
 *
 * @param uncheckedWorkers the indexes of the workers that may have losses which {@code catalog} does not show
 */
public record CheckedCatalog(Catalog catalog, BitSet uncheckedWorkers) {
    /** The catalog is read last, so that it has the losses of each checked worker. One that has restarted meanwhile is unchecked. */
    public static CompletableFuture<CheckedCatalog> readCatalog(ControlPlane controlPlane) {
        Catalog earlier = controlPlane.getCatalog();
        return controlPlane
                .readState(new ReadRequest.ListUncheckedWorkers(), ReadResult.UncheckedWorkers.class)
                .thenComposeAsync(
                        unchecked -> controlPlane
                                .synchronizeCatalog()
                                .thenApply(catalog -> fromReads(earlier, Set.copyOf(unchecked.names()), catalog)),
                        Thread::startVirtualThread);
    }

    private static CheckedCatalog fromReads(Catalog earlier, Set<String> uncheckedNames, Catalog catalog) {
        BitSet uncheckedWorkers = new BitSet();
        for (Worker worker : catalog.workers()) {
            uncheckedWorkers.set(
                    worker.index(),
                    uncheckedNames.contains(worker.getName())
                            || worker.index() >= earlier.workers().size()
                            || !worker.equals(earlier.getWorker(worker.index())));
        }
        return new CheckedCatalog(catalog, uncheckedWorkers);
    }

    /** Returns whether a worker may lack data of {@code shard} that the catalog lists as stored on it. */
    public boolean mayLackData(int workerIndex, StoredTable table, int shard) {
        return uncheckedWorkers.get(workerIndex) && table.hasDataFromEarlierBoot(catalog.getWorker(workerIndex), shard);
    }
}
