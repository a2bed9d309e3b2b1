package gangway.control.state;

import gangway.columnar.SinceVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The catalog versions that coordinators keep readable under their leases. A pin holds no threads. */
public final class SnapshotPins {
    /** The replicated fields of one pin. */
    public record Pin(
            int coordinatorId,
            long requestId,
            long stateIndex,
            long catalogVersion,
            @SinceVersion(2) long writtenTableId) {}

    private record PinId(int coordinatorId, long requestId) {}

    /** Oldest first. */
    private final Map<PinId, Pin> pins = new LinkedHashMap<>();

    SnapshotPins(List<Pin> snapshot) {
        snapshot.forEach(this::addPin);
    }

    void addPin(Pin pin) {
        pins.put(new PinId(pin.coordinatorId(), pin.requestId()), pin);
    }

    void removePin(int coordinatorId, long requestId) {
        pins.remove(new PinId(coordinatorId, requestId));
    }

    void removePins(int coordinatorId) {
        pins.keySet().removeIf(id -> id.coordinatorId() == coordinatorId);
    }

    /** Returns {@code Long.MAX_VALUE} if there is no pin. */
    long getOldestCatalogVersion() {
        return pins.isEmpty() ? Long.MAX_VALUE : pins.values().iterator().next().catalogVersion();
    }

    /** Returns the state indexes of the pins of buffered writes to {@code tableIds}. */
    List<Long> listWriteIndexes(List<Long> tableIds) {
        return pins.values().stream()
                .filter(pin -> tableIds.contains(pin.writtenTableId()))
                .map(Pin::stateIndex)
                .toList();
    }

    /** Returns the pins, oldest first. */
    List<Pin> listPins() {
        return List.copyOf(pins.values());
    }
}
