package gangway.coordinator.cache;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.RewriteMarks;
import gangway.control.catalog.Table;

/**
 * The state of a stored table from which a result was computed. A compaction does not change it.
 *
 * @param epochId the managers' epoch, because managers that have lost commits use the same versions again for other rows
 */
public record TableVersion(ErasureMark mark, long epochId, long dataVersion) {
    private static final long PAST_VERSION = -1;

    /** Changes when a table is altered or vacuumed, which may erase values that a result holds. */
    public record ErasureMark(long tableId, int schemaVersion, RewriteMarks rewriteMarks) {
        static ErasureMark fromTable(Table table) {
            return new ErasureMark(table.getId(), table.definition().schemaVersion(), table.rewriteMarks());
        }

        boolean isCurrent(Catalog catalog) {
            Table table = catalog.tables().get(tableId);
            return table != null && equals(fromTable(table));
        }
    }

    public boolean isPast() {
        return dataVersion == PAST_VERSION;
    }

    /** Returns whether only the rows have changed since {@code earlier}. */
    public boolean follows(TableVersion earlier) {
        return mark.equals(earlier.mark) && epochId == earlier.epochId && dataVersion > earlier.dataVersion;
    }

    public static TableVersion fromTable(Table table, long epochId) {
        return new TableVersion(ErasureMark.fromTable(table), epochId, table.dataVersion());
    }

    /** The rows of a past time are in the key and never change, so only an erasure ends the entry. */
    public static TableVersion fromPastTable(Table presentTable, long epochId) {
        return new TableVersion(ErasureMark.fromTable(presentTable), epochId, PAST_VERSION);
    }
}
