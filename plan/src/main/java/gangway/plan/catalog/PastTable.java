package gangway.plan.catalog;

import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;

/**
 * The rows that the stored table {@code tableId} had at {@code timeMicros}.
 *
 * @param definition has the columns of that time, and the table's present name unless it was dropped. It has a negative id of its own,
 *     under which a statement's {@link DataLayout} describes those rows.
 */
public record PastTable(TableDefinition definition, long tableId, long timeMicros) {
    /** {@code definition} has the id of the stored table. */
    public static PastTable create(TableDefinition definition, long timeMicros) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(definition.id())
                .putLong(timeMicros)
                .hash()
                .asLong();
        return new PastTable(copyDefinition(definition, hash | Long.MIN_VALUE), definition.id(), timeMicros);
    }

    /** Stands for a column that the table lacked. A view may list it, as long as the statement does not need its values. */
    public static ColumnDefinition createAbsentColumn(ColumnDefinition present) {
        return new ColumnDefinition(Integer.MAX_VALUE - present.id(), present.name(), present.type(), true);
    }

    /** Throws 42703 if one of {@code columns}, which a plan reads from {@code table}, is an {@linkplain #createAbsentColumn absent} one. */
    public static void rejectAbsentColumns(Relation table, List<ColumnDefinition> columns) {
        for (ColumnDefinition column : columns) {
            if (table instanceof TableDefinition past
                    && isPastTableId(past.id())
                    && column.id() >= 0
                    && past.getColumnIndex(column.id()) < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of table %s did not exist at the time that is read"
                                .formatted(column.name(), table.name()));
            }
        }
    }

    public static boolean isPastTableId(long tableId) {
        return tableId < 0;
    }

    public static TableDefinition copyDefinition(TableDefinition definition, long tableId) {
        return new TableDefinition(tableId, definition.name(), definition.columns(), definition.distribution());
    }
}
