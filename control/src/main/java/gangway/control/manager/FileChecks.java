package gangway.control.manager;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ManifestRequest;
import gangway.control.protocol.ManifestRequest.VerificationState;
import gangway.control.protocol.ReadResult;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks which workers have checked their disks. The catalog lists a file as stored until its loss is reported, so a
 * complete replica alone does not justify the removal of another. Every manager derives this from heartbeats.
 */
final class FileChecks {
    private record Comparison(long bootId, boolean isVerified) {}

    private final Map<Integer, Comparison> comparisonsByWorker = new HashMap<>();

    /**
     * Returns whether a drain leaves the worker with the only copies, whose checksums it must then verify. A drain waits
     * without a timeout for a dead, active worker, so a verification during that wait could be arbitrarily old.
     */
    static boolean requiresVerification(Catalog catalog, int workerIndex) {
        return catalog.workers().stream().allMatch(worker -> worker.isActive() == (worker.index() == workerIndex))
                && catalog.workers().stream().anyMatch(worker -> worker.membership() == Worker.Membership.DRAINING);
    }

    void onRequest(Worker worker, ManifestRequest request) {
        if (request.hasComparedFiles()) {
            comparisonsByWorker.put(
                    worker.index(),
                    new Comparison(
                            worker.identity().bootId(), request.verificationState() == VerificationState.COMPLETE));
        } else {
            comparisonsByWorker.remove(worker.index());
        }
    }

    /** Returns the live workers whose current boot may have losses that {@code catalog} does not show. */
    BitSet findUncheckedWorkers(Catalog catalog) {
        BitSet uncheckedWorkers = new BitSet();
        for (Worker worker : catalog.workers()) {
            Comparison comparison = comparisonsByWorker.get(worker.index());
            boolean isChecked = comparison != null
                    && worker.isBoot(comparison.bootId())
                    && (comparison.isVerified() || !requiresVerification(catalog, worker.index()));
            uncheckedWorkers.set(worker.index(), worker.acceptsTasks() && !isChecked);
        }
        return uncheckedWorkers;
    }

    ReadResult.UncheckedWorkers createReadResult(Catalog catalog) {
        BitSet uncheckedWorkers = findUncheckedWorkers(catalog);
        return new ReadResult.UncheckedWorkers(
                uncheckedWorkers.stream().mapToObj(catalog::getWorkerName).toList(),
                catalog.workers().stream()
                        .filter(Worker::isAlive)
                        .map(Worker::index)
                        .filter(index -> !uncheckedWorkers.get(index) && requiresVerification(catalog, index))
                        .toList());
    }
}
