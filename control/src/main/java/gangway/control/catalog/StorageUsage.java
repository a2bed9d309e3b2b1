package gangway.control.catalog;

import java.util.Collection;
import java.util.Map;
import org.pcollections.PMap;

/** The bytes of one replica of each owner's tables, kept so that no commit has to visit them. Immutable. */
public record StorageUsage(Map<String, Long> bytesByOwner) {
    public static final StorageUsage EMPTY = new StorageUsage(Map.of());

    public static StorageUsage fromTables(Collection<Table> tables) {
        StorageUsage usage = EMPTY;
        for (Table table : tables) {
            usage = usage.addTable(table);
        }
        return usage;
    }

    public long getByteCount(String owner) {
        return bytesByOwner.getOrDefault(owner, 0L);
    }

    StorageUsage addTable(Table table) {
        return addBytes(table.attributes().owner(), table.writes().getByteCount());
    }

    StorageUsage removeTable(Table table) {
        return addBytes(table.attributes().owner(), -table.writes().getByteCount());
    }

    StorageUsage addBytes(String owner, long byteCount) {
        long total = getByteCount(owner) + byteCount;
        PMap<String, Long> totals = PersistentMaps.toSortedMap(bytesByOwner);
        return new StorageUsage(total == 0 ? totals.minus(owner) : totals.plus(owner, total));
    }
}
