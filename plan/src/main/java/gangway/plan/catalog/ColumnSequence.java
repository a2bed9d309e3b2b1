package gangway.plan.catalog;

/**
 * The generator of a {@code serial} or identity column. Its last value is among the attributes of the table.
 *
 * @param id identifies the sequence within its table, also after the column's id has changed
 * @param name the name in the table's schema by which functions such as {@code setval} find it
 */
public record ColumnSequence(int id, int columnId, String name, Kind kind, long start, long increment) {
    /** How the column was declared. */
    public enum Kind {
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public ColumnSequence withColumn(int newColumnId, Kind newKind) {
        return new ColumnSequence(id, newColumnId, name, newKind, start, increment);
    }
}
