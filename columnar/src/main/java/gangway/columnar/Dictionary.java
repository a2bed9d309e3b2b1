package gangway.columnar;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The strings that a {@link DictionaryVector} refers to. Entries need not be distinct, sorted or used by any row.
 *
 * <p>Immutable, and shared by consecutive batches: a consumer may cache per-entry results by the object's identity.
 */
public final class Dictionary {
    private final TextVector entries;
    private final int size;

    public Dictionary(TextVector entries, int size) {
        checkArgument(size > 0, "size must be positive, got %s", size);
        this.entries = entries.withNulls(null);
        this.size = size;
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
