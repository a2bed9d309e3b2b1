package gangway.control.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;

/** A mutable reference to one of the persistent maps of a {@link Catalog}. */
final class MapDraft<K, V> {
    private PMap<K, V> entries;

    MapDraft(Map<K, V> entries) {
        this.entries = (PMap<K, V>) entries;
    }

    @Nullable
    V get(K key) {
        return entries.get(key);
    }

    /** Returns the current entries, which later changes do not affect. */
    Map<K, V> asMap() {
        return entries;
    }

    void put(K key, V value) {
        entries = entries.plus(key, value);
    }

    void remove(K key) {
        entries = entries.minus(key);
    }
}
