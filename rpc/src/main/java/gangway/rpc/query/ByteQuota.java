package gangway.rpc.query;

import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes of memory or disk that concurrent queries share. Thread-safe. */
public final class ByteQuota {
    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    public ByteQuota(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Reserves {@code bytes} unless that would exceed the limit. */
    public boolean tryReserve(long bytes) {
        while (true) {
            long current = reservedBytes.get();
            if (current + bytes > limitBytes) {
                return false;
            }
            if (reservedBytes.compareAndSet(current, current + bytes)) {
                return true;
            }
        }
    }

    public void release(long bytes) {
        reservedBytes.addAndGet(-bytes);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }
}
