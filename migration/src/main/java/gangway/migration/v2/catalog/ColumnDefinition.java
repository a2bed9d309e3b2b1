package gangway.migration.v2.catalog;

import gangway.columnar.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a relation.
 *
 * @param id identifies the column in segments; it survives renaming and is never reused within a table
 * @param defaultSql the text of the {@code DEFAULT} expression, or null if there is none
 * @param missingValue the boxed value of the rows that were written before the column was added
 */
public record ColumnDefinition(
        int id,
        String name,
        DataType type,
        boolean isNullable,
        @Nullable String defaultSql,
        @Nullable Object missingValue) {}
