package gangway.engine.context;

import org.jspecify.annotations.Nullable;

/** Keeps what tasks have built from one version of a table, for later tasks of any query. Thread-safe; no call waits for a build. */
public interface BuildCache {
    /** Returns the value that was stored for an equal key, or null. */
    @Nullable
    Object findValue(Object key);

    /** Offers an immutable {@code value} of {@code byteCount} bytes, which may be evicted at any time. */
    void storeValue(Object key, Object value, long byteCount);
}
