package gangway.plan.catalog;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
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
        List<ClusterKey> clusterKeys,
        List<TableConstraint> constraints,
        List<ColumnSequence> sequences)
        implements Relation {
    private static final long CONSTRAINT_BYTES = 256;

    public TableDefinition {
        // A definition that was stored without these components decodes them as null.
        constraints = requireNonNullElse(constraints, List.of());
        sequences = requireNonNullElse(sequences, List.of());
    }

    /** Creates a table without constraints and sequences. */
    public TableDefinition(
            long id,
            QualifiedName name,
            List<ColumnDefinition> columns,
            Distribution distribution,
            int schemaVersion,
            int nextColumnId,
            List<ClusterKey> clusterKeys) {
        this(id, name, columns, distribution, schemaVersion, nextColumnId, clusterKeys, List.of(), List.of());
    }

    /** Creates the first version of a table whose column ids are their indexes. */
    public TableDefinition(long id, QualifiedName name, List<ColumnDefinition> columns, Distribution distribution) {
        this(id, name, columns, distribution, 0, columns.size(), List.of());
    }

    /** Returns the next version, which has {@code newName}. */
    public TableDefinition applyRename(QualifiedName newName) {
        return new TableDefinition(
                id,
                newName,
                columns,
                distribution,
                schemaVersion + 1,
                nextColumnId,
                clusterKeys,
                constraints,
                sequences);
    }

    /**
     * Returns the next version, in which a sequence is restarted. It skips a column id, so that it differs from this one in more
     * than its layout, and rows that were computed for this one are not stored in it.
     */
    public TableDefinition applySequenceRestart() {
        return new TableDefinition(
                id,
                name,
                columns,
                distribution,
                schemaVersion + 1,
                nextColumnId + 1,
                clusterKeys,
                constraints,
                sequences);
    }

    /** Returns the next version, which has {@code newColumns} and {@code newClusterKeys}. */
    public TableDefinition applyLayout(List<ColumnDefinition> newColumns, List<ClusterKey> newClusterKeys) {
        int newNextColumnId =
                newColumns.stream().mapToInt(column -> column.id() + 1).reduce(nextColumnId, Math::max);
        return new TableDefinition(
                id,
                name,
                List.copyOf(newColumns),
                distribution,
                schemaVersion + 1,
                newNextColumnId,
                newClusterKeys,
                constraints,
                sequences);
    }

    /** Returns the same version, without the missing values of the columns whose ids match {@code isUnused}. */
    public TableDefinition discardMissingValues(IntPredicate isUnused) {
        List<ColumnDefinition> newColumns = columns.stream()
                .map(column -> isUnused.test(column.id()) ? column.withoutMissingValue() : column)
                .toList();
        return new TableDefinition(
                id, name, newColumns, distribution, schemaVersion, nextColumnId, clusterKeys, constraints, sequences);
    }

    /** Returns this version without the missing values that {@code later} has discarded. Both read the same rows from its files. */
    public TableDefinition followDiscards(TableDefinition later) {
        return columns.stream().allMatch(column -> column.missingValue() == null)
                ? this
                : discardMissingValues(columnId -> later.getColumnIndex(columnId) >= 0
                        && later.getColumn(columnId).missingValue() == null);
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
                && !hashed.columnIds().contains(columnId)
                && listEnforcedKeys().stream().allMatch(key -> key.columnIds().contains(columnId));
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
        return new TableDefinition(
                id,
                name,
                columns,
                newDistribution,
                schemaVersion + 1,
                nextColumnId,
                clusterKeys,
                constraints,
                sequences);
    }

    /** Returns this definition under another id and name. */
    public TableDefinition withIdentity(long newId, QualifiedName newName) {
        return new TableDefinition(
                newId,
                newName,
                columns,
                distribution,
                schemaVersion,
                nextColumnId,
                clusterKeys,
                constraints,
                sequences);
    }

    /** Returns this version with other constraints and sequences. */
    public TableDefinition withConstraints(List<TableConstraint> newConstraints, List<ColumnSequence> newSequences) {
        return new TableDefinition(
                id,
                name,
                columns,
                distribution,
                schemaVersion,
                nextColumnId,
                clusterKeys,
                List.copyOf(newConstraints),
                List.copyOf(newSequences));
    }

    /** Returns this version with each foreign key's table id replaced. A key whose table {@code newIds} lacks is dropped. */
    public TableDefinition mapReferencedTables(Map<Long, Long> newIds) {
        List<TableConstraint> mapped = new ArrayList<>();
        for (TableConstraint constraint : constraints) {
            if (!(constraint instanceof TableConstraint.ForeignKey key)) {
                mapped.add(constraint);
            } else if (newIds.containsKey(key.referencedTableId())) {
                long newId = newIds.get(key.referencedTableId());
                mapped.add(
                        new TableConstraint.ForeignKey(key.name(), key.columnIds(), newId, key.referencedColumnIds()));
            }
        }
        return withConstraints(mapped, sequences);
    }

    public List<TableConstraint.Key> listEnforcedKeys() {
        List<TableConstraint.Key> keys = new ArrayList<>(0);
        for (TableConstraint constraint : constraints) {
            if (constraint instanceof TableConstraint.Key key && key.isEnforced()) {
                keys.add(key);
            }
        }
        return keys;
    }

    public boolean hasEnforcedKey() {
        return !listEnforcedKeys().isEmpty();
    }

    public ColumnDefinition getColumn(int columnId) {
        return columns.get(getColumnIndex(columnId));
    }

    public @Nullable ColumnSequence findSequence(int columnId) {
        return Iterables.find(sequences, sequence -> sequence.columnId() == columnId, null);
    }

    /** Returns about the memory of the constraints and sequences. */
    public long estimateConstraintBytes() {
        long byteCount = CONSTRAINT_BYTES * (constraints.size() + sequences.size());
        for (TableConstraint constraint : constraints) {
            byteCount += constraint instanceof TableConstraint.Check check
                    ? 2L * check.sql().length()
                    : 0;
        }
        return byteCount;
    }
}
