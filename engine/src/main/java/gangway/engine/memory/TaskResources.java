package gangway.engine.memory;

import gangway.engine.context.TaskContext;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and spill files that one task holds. Thread-safe. */
public final class TaskResources implements AutoCloseable {
    private final TaskContext context;
    private final TaskMemory memory;
    private final AtomicLong spilledBytes = new AtomicLong();
    private final Set<SpillFile> openFiles = ConcurrentHashMap.newKeySet();

    public TaskResources(TaskContext context) {
        this.context = context;
        memory = new TaskMemory(context);
    }

    /** Adds the memory that each driver may use without a reservation from the quota. */
    public void addDriver() {
        memory.addDriver();
    }

    public MemoryReservation createReservation() {
        return new MemoryReservation(memory);
    }

    public SpillFile createSpillFile() {
        SpillFile file =
                new SpillFile(context.getSpillDirectory(), context.getDiskQuota(), spilledBytes, openFiles::remove);
        openFiles.add(file);
        return file;
    }

    public long getSpilledBytes() {
        return spilledBytes.get();
    }

    @Override
    public void close() {
        memory.releaseAll();
        openFiles.forEach(SpillFile::close);
    }
}
