package gangway.columnar;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The strings that a {@link DictionaryVector} refers to. Entries need not be distinct, sorted or used by any row.
 *
 * <p>Immutable, and shared by consecutive batches: a consumer may cache per-entry results by {@link #getId}.
 */
public final class Dictionary {
    /** The id that no dictionary has. */
    public static final long NO_ID = 0;

    private static final AtomicLong LAST_ID = new AtomicLong(NO_ID);

    private final long id = LAST_ID.incrementAndGet();
    private final TextVector entries;
    private final int size;

    public Dictionary(TextVector entries, int size) {
        checkArgument(size > 0, "size must be positive, got %s", size);
        this.entries = entries.withNulls(null);
        this.size = size;
    }

    /** Returns a key that is unique in this process. Unlike a reference, it retains no entries after their owner has released them. */
    public long getId() {
        return id;
    }

    public TextVector getEntries() {
        return entries;
    }

    public int getByteCount() {
        return entries.offsets()[size];
    }

    public int getSize() {
        return size;
    }
}
