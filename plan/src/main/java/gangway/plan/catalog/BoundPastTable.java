package gangway.plan.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The past table that a name of a statement or a view means.
 *
 * @param pastName the table's name at that time
 * @param columnIndexesByPresentId for the columns of the relation that has the name now, the indexes of the past columns that they
 *     mean. It omits those that mean none.
 */
public record BoundPastTable(PastTable table, QualifiedName pastName, Map<Integer, Integer> columnIndexesByPresentId) {
    public TableDefinition definition() {
        return table.definition();
    }

    public long tableId() {
        return table.tableId();
    }

    /** Returns the past column that the column {@code present} of the named relation means, or null if the table had none. */
    public @Nullable ColumnDefinition findColumn(ColumnDefinition present) {
        Integer index = columnIndexesByPresentId.get(present.id());
        return index == null ? null : definition().columns().get(index);
    }
}
