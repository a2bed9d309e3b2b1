package gangway.control.catalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StateSizes size} of a catalog, and the part that each team holds. Both are functions of the catalog, and are kept so
 * that a commit visits only what it changes. Not thread-safe.
 */
public final class CatalogUsage {
    private static final long SHARD_BYTES = StateSizes.measureValue(
            new ShardPlacement(Collections.nCopies(InitialPlacement.REPLICA_COUNT, Assignment.createComplete(0, 0))));

    /** A team is charged for each placement group that has one of its tables, however many other teams share it. */
    private record GroupUse(String team, long groupId, int shardCount) {}

    /** What a commit adds to the usage. Each number may be negative. */
    public static final class Change {
        private final Map<String, Long> bytesByTeam = new TreeMap<>();
        private final Map<GroupUse, Integer> tableCountsByUse = new HashMap<>();
        private long byteCount;

        public long getByteCount() {
            return byteCount;
        }

        /** Returns a view, in the order of the names. */
        public Map<String, Long> getBytesByTeam() {
            return Collections.unmodifiableMap(bytesByTeam);
        }

        private void addEntry(@Nullable Object before, @Nullable Object after, long changeBytes) {
            String oldOwner = findOwner(before);
            String newOwner = findOwner(after);
            if (oldOwner == null && newOwner == null) {
                return;
            }
            long movedBytes = oldOwner == null || oldOwner.equals(newOwner) ? 0 : StateSizes.measureValue(before);
            addBytes(oldOwner, -movedBytes);
            addBytes(newOwner, movedBytes + changeBytes);
            addGroupUses(oldOwner, before, -1);
            addGroupUses(newOwner, after, 1);
        }

        private void addBytes(@Nullable String team, long changeBytes) {
            if (team != null) {
                bytesByTeam.merge(team, changeBytes, Long::sum);
            }
        }

        private void addGroupUses(@Nullable String team, @Nullable Object value, int sign) {
            if (team != null) {
                for (Table table : listTables(value)) {
                    tableCountsByUse.merge(
                            new GroupUse(
                                    team, table.groupId(), table.definition().getShardCount()),
                            sign,
                            Integer::sum);
                }
            }
        }
    }

    private final Map<String, Long> bytesByTeam = new TreeMap<>();
    private final Multiset<GroupUse> groupUses = HashMultiset.create();
    private long byteCount;

    public CatalogUsage(Catalog catalog) {
        byteCount = StateSizes.measureValue(Catalog.INITIAL);
        Catalog.INITIAL
                .schemas()
                .values()
                .forEach(schema -> bytesByTeam.merge(schema.owner(), StateSizes.measureValue(schema), Long::sum));
        applyChange(measureChange(Catalog.INITIAL, catalog));
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getByteCount(String team) {
        return bytesByTeam.getOrDefault(team, 0L);
    }

    /** Returns a view, in the order of the names. */
    public Map<String, Long> getBytesByTeam() {
        return Collections.unmodifiableMap(bytesByTeam);
    }

    /** {@code before} is the catalog that this usage describes. */
    public Change measureChange(Catalog before, Catalog after) {
        Change change = new Change();
        change.byteCount = StateSizes.measureChange(before, after, change::addEntry);
        change.tableCountsByUse.forEach((use, countChange) -> {
            int oldCount = groupUses.count(use);
            int sign = Integer.signum(oldCount + countChange) - Integer.signum(oldCount);
            change.addBytes(use.team(), sign * SHARD_BYTES * use.shardCount());
        });
        return change;
    }

    public void applyChange(Change change) {
        byteCount += change.byteCount;
        change.bytesByTeam.forEach((team, changeBytes) -> {
            if (bytesByTeam.merge(team, changeBytes, Long::sum) == 0) {
                bytesByTeam.remove(team);
            }
        });
        change.tableCountsByUse.forEach(
                (use, countChange) -> groupUses.setCount(use, groupUses.count(use) + countChange));
    }

    /** A value without an owner counts only toward the total. */
    private static @Nullable String findOwner(@Nullable Object value) {
        return switch (value) {
            case Table table -> table.attributes().owner();
            case TableHistory history -> history.owner();
            case View view -> view.attributes().owner();
            case ObjectAttributes schema -> schema.owner();
            case NamedSnapshot snapshot -> snapshot.owner();
            case User user -> user.getDefaultTeam().isEmpty() ? User.ADMINISTRATOR_NAME : user.getDefaultTeam();
            case Team team -> team.name();
            case Location _ -> User.ADMINISTRATOR_NAME;
            case null, default -> null;
        };
    }

    private static List<Table> listTables(@Nullable Object value) {
        List<Table> tables = new ArrayList<>();
        if (value instanceof Table table) {
            tables.add(table);
        } else if (value instanceof TableHistory history) {
            for (Epoch epoch : history.epochs()) {
                if (epoch.table() != null) {
                    tables.add(epoch.table());
                }
            }
        }
        return tables;
    }
}
