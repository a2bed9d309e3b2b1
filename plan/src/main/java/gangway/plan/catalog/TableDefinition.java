package gangway.plan.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.expression.value.ValueErrors;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored table.
 *
 * @param id is never reused
 * @param schemaVersion increases with each change of the definition
 * @param nextColumnId the id of the next column to be added
 * @param clusterKeys the order of stored rows; empty for the default order
 */
public record TableDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        Distribution distribution,
        int schemaVersion,
        int nextColumnId,
        List<ClusterKey> clusterKeys)
        implements Relation {
    /** Creates the first version of a table whose column ids are their indexes. */
    public TableDefinition(long id, QualifiedName name, List<ColumnDefinition> columns, Distribution distribution) {
        this(id, name, columns, distribution, 0, columns.size(), List.of());
    }

    /** Returns the next version, which has {@code newName}. */
    public TableDefinition applyRename(QualifiedName newName) {
        return new TableDefinition(id, newName, columns, distribution, schemaVersion + 1, nextColumnId, clusterKeys);
    }

    /** Returns the next version, which has {@code newColumns} and {@code newClusterKeys}. */
    public TableDefinition applyLayout(List<ColumnDefinition> newColumns, List<ClusterKey> newClusterKeys) {
        int newNextColumnId =
                newColumns.stream().mapToInt(column -> column.id() + 1).reduce(nextColumnId, Math::max);
        return new TableDefinition(
                id, name, List.copyOf(newColumns), distribution, schemaVersion + 1, newNextColumnId, newClusterKeys);
    }

    public int getColumnIndex(int columnId) {
        // Ids start as indexes, and each dropped column lowers the later indexes by one.
        for (int index = Math.min(columnId, columns.size() - 1); index >= 0; index--) {
            if (columns.get(index).id() == columnId) {
                return index;
            }
        }
        return Iterables.indexOf(columns, column -> column.id() == columnId);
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
        return hashed.columnIds().stream().map(this::getColumnIndex).toList();
    }

    /** Returns the column that divides the hot keys, or null if there are none or it has been dropped. */
    public @Nullable ColumnDefinition findSpreadColumn() {
        int index = distribution.getHotKeys().isEmpty()
                ? -1
                : getColumnIndex(distribution.spread().columnId());
        return index < 0 ? null : columns.get(index);
    }

    /** Returns the table's spread, without its hot keys if their spread column has been dropped. */
    public Spread getValidSpread() {
        return findSpreadColumn() == null ? distribution.spread().withoutHotKeys() : distribution.spread();
    }

    /** Returns whether the column may divide hot keys. Every rule that restricts the spread column belongs here. */
    public boolean canSpreadBy(int columnId) {
        return distribution instanceof Distribution.Hashed hashed
                && !hashed.columnIds().contains(columnId);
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

    public Map<Integer, DataType> getTypesByColumnId() {
        return columns.stream().collect(ImmutableMap.toImmutableMap(ColumnDefinition::id, ColumnDefinition::type));
    }

    /** Returns whether the table has at least the columns of {@code typesByColumnId}, with those types. */
    public boolean hasColumnTypes(Map<Integer, DataType> typesByColumnId) {
        return getTypesByColumnId().entrySet().containsAll(typesByColumnId.entrySet());
    }

    /** Returns the next version, which has {@code newDistribution}. */
    public TableDefinition applyDistribution(Distribution newDistribution) {
        return new TableDefinition(id, name, columns, newDistribution, schemaVersion + 1, nextColumnId, clusterKeys);
    }

    /** Returns this definition under another id and name. */
    public TableDefinition withIdentity(long newId, QualifiedName newName) {
        return new TableDefinition(newId, newName, columns, distribution, schemaVersion, nextColumnId, clusterKeys);
    }
}
