package gangway.plan.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.expression.value.ValueErrors;
import java.util.List;

/**
 * A stored table.
 *
 * @param id is never reused
 * @param schemaVersion increases with each change of the definition
 * @param nextColumnId the id of the next column to be added
 */
public record TableDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        Distribution distribution,
        int schemaVersion,
        int nextColumnId)
        implements Relation {
    /** Creates the first version of a table whose column ids are their indexes. */
    public TableDefinition(long id, QualifiedName name, List<ColumnDefinition> columns, Distribution distribution) {
        this(id, name, columns, distribution, 0, columns.size());
    }

    public int getShardCount() {
        return distribution.shardCount();
    }

    public boolean isReplicated() {
        return distribution instanceof Distribution.Replicated;
    }

    /** Returns the indexes in {@link #columns} of the distribution key, which is empty unless the table is hashed. */
    public List<Integer> getDistributionColumnIndexes() {
        if (!(distribution instanceof Distribution.Hashed hashed)) {
            return List.of();
        }
        return hashed.columnIds().stream()
                .map(columnId -> Iterables.indexOf(columns, column -> column.id() == columnId))
                .toList();
    }

    /** Throws 23502 if a {@code NOT NULL} column has a NULL in {@code rows}, which starts with this table's columns. */
    public void checkNotNullConstraints(Batch rows) {
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            ColumnDefinition column = columns.get(columnIndex);
            boolean[] nulls =
                    column.isNullable() ? null : rows.getColumn(columnIndex).nulls();
            for (int rowIndex = 0; nulls != null && rowIndex < rows.rowCount(); rowIndex++) {
                if (nulls[rowIndex]) {
                    throw ValueErrors.createNotNullViolation(name.name(), column.name());
                }
            }
        }
    }
}
