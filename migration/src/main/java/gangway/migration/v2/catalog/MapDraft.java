package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map that is copied on its first change, so that a transaction shares what it does not touch. */
final class MapDraft<K, V> {
    private Map<K, V> entries;
    private boolean isCopied;

    MapDraft(Map<K, V> entries) {
        this.entries = entries;
    }

    @Nullable
    V get(K key) {
        return entries.get(key);
    }

    /** Returns a view that is valid until the next change. */
    Map<K, V> asMap() {
        return entries;
    }

    void put(K key, V value) {
        getMutableEntries().put(key, value);
    }

    void remove(K key) {
        getMutableEntries().remove(key);
    }

    Map<K, V> build() {
        return ImmutableMap.copyOf(entries);
    }

    private Map<K, V> getMutableEntries() {
        if (!isCopied) {
            entries = new LinkedHashMap<>(entries);
            isCopied = true;
        }
        return entries;
    }
}
