package gangway.engine.memory;

import gangway.engine.context.TaskContext;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and spill files that one task holds. Thread-safe. */
public final class TaskResources implements AutoCloseable {
    private final TaskContext context;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();
    private final Set<SpillFile> openFiles = ConcurrentHashMap.newKeySet();

    public TaskResources(TaskContext context) {
        this.context = context;
    }

    public MemoryReservation createReservation() {
        return new MemoryReservation(context.getMemoryQuota(), reservedBytes);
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
        long byteCount = reservedBytes.getAndSet(0);
        if (byteCount > 0) {
            context.getMemoryQuota().release(byteCount);
        }
        openFiles.forEach(SpillFile::close);
    }
}
