package gangway.worker.exchange;

import gangway.engine.context.Quota;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pages that a task has sent, for its coordinator's result cache. They count as query memory. Thread-safe. */
public final class OutputCopy {
    private final Quota memory;
    private final long maxBytes;
    private @Nullable List<byte[]> pages = new ArrayList<>();
    private long byteCount;

    public OutputCopy(Quota memory, long maxBytes) {
        this.memory = memory;
        this.maxBytes = maxBytes;
    }

    synchronized void addPage(byte[] page) {
        if (pages != null && byteCount + page.length <= maxBytes && memory.tryReserve(page.length)) {
            byteCount += page.length;
            pages.add(page);
        } else {
            discardPages();
        }
    }

    synchronized void discardPages() {
        pages = null;
        if (byteCount > 0) {
            memory.release(byteCount);
            byteCount = 0;
        }
    }

    /** Returns null if the output was too large, or has ended early. */
    public synchronized @Nullable List<byte[]> findPages() {
        return pages == null ? null : List.copyOf(pages);
    }
}
