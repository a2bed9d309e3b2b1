package gangway.control.state;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.Event;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The registered boots of coordinators. */
public final class CoordinatorRegistry {
    /** How long after an expiry a coordinator can still learn the outcomes of its commands. */
    public static final long RETENTION_MILLIS = 3_600_000;

    /**
     * The replicated fields.
     *
     * @param sharedEvents the large events, for which the outboxes have placeholders, so that each is stored and decoded
     *     once
     */
    public record Snapshot(
            int lastCoordinatorId, List<CoordinatorRecord.Snapshot> coordinators, List<SharedEvent> sharedEvents) {
        public Snapshot(int lastCoordinatorId, List<CoordinatorRecord.Snapshot> coordinators) {
            this(lastCoordinatorId, coordinators, List.of());
        }
    }

    /** An event, and its index in the outbox of each coordinator that has yet to acknowledge it. */
    public record SharedEvent(Event event, Map<Integer, Integer> indexesByCoordinatorId) {}

    private static final long MIN_SHARED_EVENT_BYTES = 64 << 10;
    private static final Event PLACEHOLDER = new Event.CatalogChanged(List.of());

    private final Map<Integer, CoordinatorRecord> coordinatorsById = new LinkedHashMap<>();
    private final Map<Long, CoordinatorRecord> coordinatorsByBootId = new HashMap<>();
    private final Set<CoordinatorRecord> notifiedCoordinators = new LinkedHashSet<>();
    final StateHasher hasher = new StateHasher();
    private int lastCoordinatorId;

    CoordinatorRegistry(Snapshot snapshot) {
        lastCoordinatorId = snapshot.lastCoordinatorId();
        snapshot.coordinators().forEach(this::addCoordinator);
        for (SharedEvent shared : snapshot.sharedEvents()) {
            shared.indexesByCoordinatorId()
                    .forEach((coordinatorId, index) ->
                            requireNonNull(findById(coordinatorId)).replaceEvent(index, shared.event()));
        }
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
            hasher.addEvent(coordinatorId, event);
            notifiedCoordinators.add(coordinator);
        }
    }

    /** Completes a request at {@code stateIndex}; {@code error} is null if it has succeeded. */
    void sendReply(int coordinatorId, long requestId, long stateIndex, @Nullable SqlError error) {
        sendEvent(coordinatorId, new Event.RequestCompleted(requestId, stateIndex, error));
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
        removeCoordinators(coordinator ->
                !coordinator.hasLease() && nowMillis - coordinator.getExpiredAtMillis() > RETENTION_MILLIS);
    }

    void removeCoordinators(Predicate<CoordinatorRecord> isObsolete) {
        if (coordinatorsById.values().removeIf(isObsolete)) {
            coordinatorsByBootId.values().removeIf(isObsolete);
        }
    }

    void removeAllCoordinators() {
        coordinatorsById.clear();
        coordinatorsByBootId.clear();
        notifiedCoordinators.clear();
    }

    Snapshot createSnapshot() {
        // Equal events are the same object, and comparing their contents would be slow.
        IdentityHashMap<Event, SharedEvent> sharedByEvent = new IdentityHashMap<>();
        List<SharedEvent> sharedEvents = new ArrayList<>();
        List<CoordinatorRecord.Snapshot> coordinators = new ArrayList<>();
        for (CoordinatorRecord coordinator : coordinatorsById.values()) {
            coordinators.add(coordinator.createSnapshot((event, index) -> {
                if (!(event instanceof Event.CatalogChanged)
                        || CoordinatorRecord.estimateBytes(event) < MIN_SHARED_EVENT_BYTES) {
                    return event;
                }
                SharedEvent shared = sharedByEvent.computeIfAbsent(event, _ -> {
                    sharedEvents.add(new SharedEvent(event, new TreeMap<>()));
                    return sharedEvents.getLast();
                });
                shared.indexesByCoordinatorId().put(coordinator.getCoordinatorId(), (int) index);
                return PLACEHOLDER;
            }));
        }
        return new Snapshot(lastCoordinatorId, coordinators, sharedEvents);
    }

    private CoordinatorRecord addCoordinator(CoordinatorRecord.Snapshot snapshot) {
        CoordinatorRecord coordinator = new CoordinatorRecord(snapshot);
        coordinatorsById.put(snapshot.coordinatorId(), coordinator);
        coordinatorsByBootId.put(snapshot.identity().bootId(), coordinator);
        return coordinator;
    }
}
