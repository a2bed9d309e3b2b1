package gangway.control.catalog;

import java.util.Map;
import java.util.Set;
import org.pcollections.OrderedPMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** Converts decoded collections to persistent ones. An argument that already is one is returned in constant time. */
final class PersistentMaps {
    private PersistentMaps() {}

    static <K extends Comparable<K>, V> TreePMap<K, V> toSortedMap(Map<K, V> map) {
        return map instanceof TreePMap<K, V> persistent ? persistent : TreePMap.from(map);
    }

    /** Returns a map that iterates in insertion order. */
    static <K, V> PMap<K, V> toOrderedMap(Map<K, V> map) {
        return map instanceof OrderedPMap<K, V> persistent ? persistent : OrderedPMap.from(map);
    }

    static <E extends Comparable<E>> TreePSet<E> toSortedSet(Set<E> set) {
        return set instanceof TreePSet<E> persistent ? persistent : TreePSet.from(set);
    }
}
