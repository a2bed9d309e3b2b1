package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.plan.catalog.QualifiedName;
import java.util.Arrays;
import java.util.Map;

/**
 * A time at which some tables stay readable until the snapshot is dropped.
 *
 * @param tableIds in ascending order
 * @param tableIdsByName the same tables, by the names that they had at {@code timeMicros}
 */
public record NamedSnapshot(
        String name, String owner, long timeMicros, long[] tableIds, Map<QualifiedName, Long> tableIdsByName) {
    public boolean hasTable(long tableId) {
        return Arrays.binarySearch(tableIds, tableId) >= 0;
    }

    /** Returns the name that the table {@code tableId}, which the snapshot has, had in it. */
    public QualifiedName getTableName(long tableId) {
        return Iterables.find(tableIdsByName.entrySet(), entry -> entry.getValue() == tableId)
                .getKey();
    }

    NamedSnapshot withOwner(String newOwner) {
        return new NamedSnapshot(name, newOwner, timeMicros, tableIds, tableIdsByName);
    }
}
