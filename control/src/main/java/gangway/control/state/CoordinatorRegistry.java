package gangway.control.state;

import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.Event;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The registered boots of coordinators. */
public final class CoordinatorRegistry {
    /** How long after an expiry a coordinator can still learn the outcomes of its commands. */
    public static final long RETENTION_MILLIS = 3_600_000;

    /** The replicated fields. */
    public record Snapshot(int lastCoordinatorId, List<CoordinatorRecord.Snapshot> coordinators) {}

    private final Map<Integer, CoordinatorRecord> coordinatorsById = new LinkedHashMap<>();
    private final Map<Long, CoordinatorRecord> coordinatorsByBootId = new HashMap<>();
    private final Set<CoordinatorRecord> notifiedCoordinators = new LinkedHashSet<>();
    private int lastCoordinatorId;

    CoordinatorRegistry(Snapshot snapshot) {
        lastCoordinatorId = snapshot.lastCoordinatorId();
        snapshot.coordinators().forEach(this::addCoordinator);
    }

    public @Nullable CoordinatorRecord findById(int coordinatorId) {
        return coordinatorsById.get(coordinatorId);
    }

    public @Nullable CoordinatorRecord findByBootId(long bootId) {
        return coordinatorsByBootId.get(bootId);
    }

    /** Returns a view in order of registration. */
    public Collection<CoordinatorRecord> listCoordinators() {
        return Collections.unmodifiableCollection(coordinatorsById.values());
    }

    /** Adds a coordinator without a lease. */
    CoordinatorRecord registerCoordinator(CoordinatorIdentity identity) {
        return addCoordinator(
                new CoordinatorRecord.Snapshot(++lastCoordinatorId, identity, 0, 0, 0, 0, List.of(), false));
    }

    /** Appends {@code event} to the coordinator's outbox, if the coordinator is registered. */
    void sendEvent(int coordinatorId, Event event) {
        CoordinatorRecord coordinator = coordinatorsById.get(coordinatorId);
        if (coordinator != null) {
            coordinator.appendEvent(event);
            notifiedCoordinators.add(coordinator);
        }
    }

    List<CoordinatorRecord> listLeaseHolders() {
        return coordinatorsById.values().stream()
                .filter(CoordinatorRecord::hasLease)
                .toList();
    }

    /** Returns the lease holders that are not draining or, if there are none, all of them. */
    List<CoordinatorRecord> listAdopters() {
        List<CoordinatorRecord> adopters = listLeaseHolders().stream()
                .filter(holder -> !holder.isDraining())
                .toList();
        return adopters.isEmpty() ? listLeaseHolders() : adopters;
    }

    /** Returns the coordinators that got events since the previous call. */
    List<CoordinatorRecord> drainNotifiedCoordinators() {
        List<CoordinatorRecord> notified = List.copyOf(notifiedCoordinators);
        notifiedCoordinators.clear();
        return notified;
    }

    void removeObsoleteCoordinators(long nowMillis) {
        Predicate<CoordinatorRecord> isObsolete = coordinator ->
                !coordinator.hasLease() && nowMillis - coordinator.getExpiredAtMillis() > RETENTION_MILLIS;
        if (coordinatorsById.values().removeIf(isObsolete)) {
            coordinatorsByBootId.values().removeIf(isObsolete);
        }
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                lastCoordinatorId,
                coordinatorsById.values().stream()
                        .map(CoordinatorRecord::createSnapshot)
                        .toList());
    }

    private CoordinatorRecord addCoordinator(CoordinatorRecord.Snapshot snapshot) {
        CoordinatorRecord coordinator = new CoordinatorRecord(snapshot);
        coordinatorsById.put(snapshot.coordinatorId(), coordinator);
        coordinatorsByBootId.put(snapshot.identity().bootId(), coordinator);
        return coordinator;
    }
}
