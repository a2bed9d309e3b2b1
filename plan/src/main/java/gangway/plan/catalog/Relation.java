package gangway.plan.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import java.util.List;

/** Anything that a FROM clause can name. */
public sealed interface Relation permits TableDefinition, ViewDefinition, VirtualTableDefinition {
    QualifiedName name();

    List<ColumnDefinition> columns();

    default List<DataType> getColumnTypes() {
        return columns().stream().map(ColumnDefinition::type).toList();
    }

    /** Returns the index in {@link #columns} of the column named {@code columnName}, or -1 if there is none. */
    default int findColumnIndex(String columnName) {
        return Iterables.indexOf(columns(), column -> column.name().equals(columnName));
    }

    /** Returns whether {@code column} is one that PostgreSQL adds to each table, and that only {@code pg_catalog} has here. */
    default boolean isSystemColumn(ColumnDefinition column) {
        return this instanceof VirtualTableDefinition
                && (column.name().equals("tableoid") || column.name().equals("xmin"));
    }
}
