package gangway.manager.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A disk that loses unflushed writes in a crash, and an executor whose tasks run only when the test says so. */
final class SimulatedDisk implements RaftStorage, Executor {
    private final List<Runnable> unflushedWrites = new ArrayList<>();
    private final List<Runnable> backgroundTasks = new ArrayList<>();
    private StoredState state;
    StoredState recoveryLog;
    private final NavigableMap<Long, Snapshot> snapshotsByIndex = new TreeMap<>();

    SimulatedDisk(StoredState state) {
        this.state = state;
        writeSnapshot(state.snapshot());
    }

    StoredState getDurableState() {
        return StoredState.combineFiles(
                state.hardState(),
                snapshotsByIndex.lastEntry().getValue(),
                state.snapshot().position(),
                state.entries());
    }

    @Override
    public void execute(Runnable task) {
        backgroundTasks.add(task);
    }

    void runBackgroundTasks() {
        backgroundTasks.forEach(Runnable::run);
        backgroundTasks.clear();
    }

    @Override
    public void writeHardState(HardState hardState) {
        unflushedWrites.add(() -> state = new StoredState(hardState, state.snapshot(), state.entries()));
    }

    @Override
    public void writeEntries(long firstIndex, List<RaftEntry> entries) {
        unflushedWrites.add(() -> {
            int retainedCount =
                    (int) (firstIndex - 1 - state.snapshot().position().index());
            List<RaftEntry> allEntries = new ArrayList<>(state.entries().subList(0, retainedCount));
            allEntries.addAll(entries);
            state = new StoredState(state.hardState(), state.snapshot(), allEntries);
        });
    }

    @Override
    public void flush() {
        unflushedWrites.forEach(Runnable::run);
        unflushedWrites.clear();
    }

    @Override
    public void writeSnapshot(Snapshot snapshot) {
        snapshotsByIndex.put(snapshot.position().index(), snapshot);
    }

    @Override
    public void writeRecoveryLog(StoredState log) {
        recoveryLog = log;
    }

    @Override
    public void deleteRecoveryLog(LogPosition recoverableSnapshot) {
        if (recoverableSnapshot.index() == snapshotsByIndex.lastKey()) {
            recoveryLog = null;
        }
    }

    @Override
    public void replaceLog(HardState hardState, LogPosition base, List<RaftEntry> entries) {
        unflushedWrites.clear();
        state = new StoredState(hardState, snapshotsByIndex.get(base.index()), List.copyOf(entries));
    }
}
