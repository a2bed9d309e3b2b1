package gangway.manager.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A disk on which writes become durable only when the test says so. */
final class SimulatedDisk implements RaftStorage {
    private final Queue<Runnable> pendingOperations = new ArrayDeque<>();
    private StoredState state;

    SimulatedDisk(StoredState state) {
        this.state = state;
    }

    StoredState getDurableState() {
        return state;
    }

    void completeOperations(int maxCount) {
        for (int count = 0; count < maxCount && !pendingOperations.isEmpty(); count++) {
            pendingOperations.remove().run();
        }
    }

    @Override
    public void writeHardState(HardState hardState) {
        pendingOperations.add(() -> state = new StoredState(hardState, state.snapshot(), state.entries()));
    }

    @Override
    public void writeEntries(long firstIndex, List<RaftEntry> entries) {
        pendingOperations.add(() -> {
            int retainedCount =
                    (int) (firstIndex - 1 - state.snapshot().position().index());
            List<RaftEntry> allEntries = new ArrayList<>(state.entries().subList(0, retainedCount));
            allEntries.addAll(entries);
            state = new StoredState(state.hardState(), state.snapshot(), allEntries);
        });
    }

    @Override
    public void replaceState(StoredState newState) {
        pendingOperations.add(() -> state = newState);
    }

    @Override
    public void runWhenDurable(Runnable action) {
        if (pendingOperations.isEmpty()) {
            action.run();
        } else {
            pendingOperations.add(action);
        }
    }
}
