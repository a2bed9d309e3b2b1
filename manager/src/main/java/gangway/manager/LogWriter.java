package gangway.manager;

import gangway.manager.raft.DiskWrite;
import gangway.transport.UrgentSenderThread;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Performs the log writes of one replica, outside the manager's lock. Thread-safe. */
final class LogWriter implements AutoCloseable {
    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(task -> new UrgentSenderThread(task, "log-writer"));

    void runInBackground(Runnable task) {
        executor.execute(task);
    }

    /** Does nothing after {@link #close}, since the next replica may have opened the files. */
    synchronized void performWrite(DiskWrite write) throws IOException {
        if (!executor.isShutdown()) {
            write.performWrite();
        }
    }

    @Override
    public synchronized void close() {
        executor.shutdown();
    }
}
