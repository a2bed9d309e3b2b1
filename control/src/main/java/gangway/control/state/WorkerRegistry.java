package gangway.control.state;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each worker's name an index, and enters its boots in the ledger. */
final class WorkerRegistry {
    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final Map<String, Integer> indexesByName = new HashMap<>();

    WorkerRegistry(ApplyContext context, AdmissionScheduler scheduler, ClusterSnapshot snapshot) {
        this.context = context;
        this.scheduler = scheduler;
        snapshot.catalog()
                .workers()
                .forEach(worker -> addToLedger(worker, snapshot.fences().get(worker.index())));
    }

    @Nullable
    Worker findWorker(String name, Catalog catalog) {
        Integer index = indexesByName.get(name);
        return index == null ? null : catalog.getWorker(index);
    }

    /** Returns the worker after this boot, or null if the registration is a repeat or is refused. */
    @Nullable
    Worker registerWorker(WorkerIdentity identity, Catalog catalog) {
        Worker previous = findWorker(identity.name(), catalog);
        if ((previous != null && previous.isBoot(identity.bootId()))
                || catalog.findTeamAboveCapacity(identity.threadCapacity()) != null) {
            return null;
        }
        Worker worker = new Worker(
                previous == null ? catalog.workers().size() : previous.index(),
                identity,
                context.stateIndex,
                true,
                previous == null ? Worker.Membership.ACTIVE : getMembershipAfterRestart(previous),
                previous != null
                                && Objects.equals(
                                        identity.intactBootId(),
                                        previous.identity().bootId())
                        ? previous.durableSinceIndex()
                        : context.stateIndex);
        // The fence keeps a superseded boot, which gets no more lists, from starting any later grant.
        addToLedger(worker, context.stateIndex);
        return worker;
    }

    private static Worker.Membership getMembershipAfterRestart(Worker worker) {
        return switch (worker.membership()) {
            case ACTIVE, DROPPED -> Worker.Membership.ACTIVE;
            case DRAINING, DRAINED -> worker.membership();
        };
    }

    private void addToLedger(Worker worker, long fence) {
        indexesByName.put(worker.getName(), worker.index());
        scheduler.getLedger().setCapacity(worker.index(), worker.identity().threadCapacity());
        scheduler.setCoreCount(worker.index(), worker.identity().coreCount());
        scheduler.getLedger().raiseFence(worker.index(), fence);
    }
}
