package gangway.plan.catalog;

import gangway.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a relation.
 *
 * @param id identifies the column in segments; it survives renaming and is never reused within a table
 * @param defaultSql the text of the {@code DEFAULT} expression, or null if there is none
 * @param missingValue the boxed value of the rows that were written before the column was added
 * @param isInterim whether the {@code UPDATE} of a type change is filling the column, so that no expression may read it
 */
public record ColumnDefinition(
        int id,
        String name,
        DataType type,
        boolean isNullable,
        @Nullable String defaultSql,
        @Nullable Object missingValue,
        boolean isInterim) {
    /** The pseudo-columns that together identify a stored row: its shard, its write and its index in that write. */
    public static final List<ColumnDefinition> ROW_ID = List.of(
            new ColumnDefinition(-1, "$shard", DataType.BIGINT, false),
            new ColumnDefinition(-2, "$write_id", DataType.BIGINT, false),
            new ColumnDefinition(-3, "$row_index", DataType.BIGINT, false));

    /** The pseudo-columns that name a row's segment and its position there. A layout change stores them with the row's copy. */
    public static final List<ColumnDefinition> ROW_LOCATION = List.of(
            new ColumnDefinition(-8, "$file_id", DataType.BIGINT, false),
            new ColumnDefinition(-9, "$file_position", DataType.BIGINT, false));

    /** The pseudo-columns with the timestamps of the commits that added and deleted a row. Only compaction reads them. */
    public static final List<ColumnDefinition> COMMIT_TIMES = List.of(
            new ColumnDefinition(-4, "$inserted_at", DataType.BIGINT, false, null, 0L),
            new ColumnDefinition(-5, "$deleted_at", DataType.BIGINT, false, null, Long.MAX_VALUE));

    public ColumnDefinition(
            int id,
            String name,
            DataType type,
            boolean isNullable,
            @Nullable String defaultSql,
            @Nullable Object missingValue) {
        this(id, name, type, isNullable, defaultSql, missingValue, false);
    }

    public ColumnDefinition(int id, String name, DataType type, boolean isNullable) {
        this(id, name, type, isNullable, null, null);
    }

    public ColumnDefinition toInterimColumn(String interimName) {
        return new ColumnDefinition(id, interimName, type, isNullable, null, null, true);
    }

    public ColumnDefinition withName(String newName) {
        return new ColumnDefinition(id, newName, type, isNullable, defaultSql, missingValue, isInterim);
    }

    public ColumnDefinition withDefault(@Nullable String newDefaultSql) {
        return new ColumnDefinition(id, name, type, isNullable, newDefaultSql, missingValue, isInterim);
    }

    ColumnDefinition withoutMissingValue() {
        return new ColumnDefinition(id, name, type, isNullable, defaultSql, null, isInterim);
    }

    public ColumnDefinition withNullable(boolean acceptsNull) {
        return new ColumnDefinition(id, name, type, acceptsNull, defaultSql, missingValue, isInterim);
    }
}
