package gangway.planner.spread;

/**
 * Two columns that a plan equates besides the distribution keys of their tables, so that it would need no exchange if both
 * were spread columns. For a window they are the same column.
 */
public record KeyUse(Column first, Column second) {
    public record Column(long tableId, int columnId) {}

    /** Returns the same value for either order of the columns. */
    public static KeyUse of(Column column, Column other) {
        boolean isOrdered =
                column.tableId == other.tableId ? column.columnId <= other.columnId : column.tableId < other.tableId;
        return isOrdered ? new KeyUse(column, other) : new KeyUse(other, column);
    }

    public boolean involvesTable(long tableId) {
        return first.tableId == tableId || second.tableId == tableId;
    }
}
