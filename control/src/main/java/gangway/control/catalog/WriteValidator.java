package gangway.control.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.ErrorKind;
import gangway.columnar.RowIdSet;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableConstraint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether a write conflicts with one that was committed meanwhile. A compaction causes no conflict. */
public final class WriteValidator {
    private static final ImmutableSet<TypeKind> FINITE_KINDS =
            Sets.immutableEnumSet(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private WriteValidator() {}

    static SqlException createConflict(String cause) {
        return new SqlException(
                new SqlError(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to a concurrent " + cause)
                        .withKind(ErrorKind.WRITE_CONFLICT));
    }

    static void checkSchemaVersion(Table table, int expectedVersion) {
        if (table.definition().schemaVersion() != expectedVersion) {
            throw createConflict(
                    "change of the definition of table " + table.definition().name());
        }
    }

    /** Commits of {@code commitVersion} are earlier statements of the same transaction. */
    static void checkWrite(Table table, CatalogChange.AppendWrite write, long commitVersion) {
        checkSchemaVersion(table, write.schemaVersion());
        WriteFootprint footprint = write.footprint();
        List<Integer> keyColumnIds = footprint.hasInsertions() ? footprint.mergeKeyColumnIds() : null;
        long historyVersion = table.history().completeAfterVersion();
        if ((keyColumnIds != null || !footprint.deletedIdsByShard().isEmpty())
                && footprint.readVersion() < historyVersion
                && historyVersion < commitVersion) {
            throw createConflict("truncation or very large change of table "
                    + table.definition().name());
        }
        if (!footprint.deletedIdsByShard().isEmpty()
                && hasDeletionConflict(table.history(), footprint, commitVersion)) {
            throw createConflict(
                    "update or deletion of a row of table " + table.definition().name());
        }
        if (keyColumnIds == null) {
            return;
        }
        for (WriteHistory.Insertion insertion : table.history().listInsertionsAfter(footprint.readVersion())) {
            if (insertion.commitVersion() < commitVersion) {
                checkInsertion(table, write, keyColumnIds, insertion);
            }
        }
    }

    /** In a table with enforced keys, the hashes of a write are those of all these keys, and not those of its {@code MERGE}. */
    private static void checkInsertion(
            Table table,
            CatalogChange.AppendWrite write,
            List<Integer> mergeKeyColumnIds,
            WriteHistory.Insertion insertion) {
        KeyHashes hashes = write.footprint().mergeKeys();
        boolean hasOtherHashes =
                hashes != null && insertion.mergeKeys() != null && hashes.isDisjoint(insertion.mergeKeys());
        List<TableConstraint.Key> keys = table.definition().listEnforcedKeys();
        for (TableConstraint.Key key : keys) {
            if (!hasOtherHashes && mayShareKey(table, write, key.columnIds(), insertion)) {
                throw createConflict("write to table %s that may have the same key of constraint \"%s\""
                        .formatted(table.definition().name(), key.name()));
            }
        }
        boolean hasOtherMergeKeys = keys.isEmpty()
                ? hasOtherHashes
                : Iterables.any(keys, key -> mergeKeyColumnIds.containsAll(key.columnIds()));
        if (!hasOtherMergeKeys && mayShareKey(table, write, mergeKeyColumnIds, insertion)) {
            throw createConflict("insert into table %s that may have a key of this MERGE"
                    .formatted(table.definition().name()));
        }
    }

    /** Returns whether a compaction's file still stands for rows of its shard. */
    static boolean canReplaceInputs(Table table, CatalogChange.AppendWrite compaction, ShardWrite file) {
        WriteFootprint footprint = compaction.footprint();
        return (footprint.inheritsRewriteMarks()
                        || footprint.readVersion() >= table.rewriteMarks().deletionVersion())
                && CompactionPolicy.canReplaceWrites(table, file.shard(), file.replacedWriteIds());
    }

    /** Returns the error for one file of {@code write} if {@code catalog} would accept none as durable, or else null. */
    public static @Nullable SqlException findDurabilityViolation(Catalog catalog, CatalogChange.AppendWrite write) {
        Table table = catalog.tables().get(write.tableId());
        if (table == null || table.definition().schemaVersion() != write.schemaVersion()) {
            return null;
        }
        DurabilityRule durability = new DurabilityRule(table, write.writeId(), catalog.workers());
        SqlException violation = null;
        for (ShardWrite file : write.shards()) {
            ShardPlacement placement = catalog.getPlacement(table).get(file.shard());
            violation =
                    durability.findViolation(file.shard(), placement, durability.findMissingWorkers(file, placement));
            if (violation == null) {
                return null;
            }
        }
        return violation;
    }

    private static boolean hasDeletionConflict(WriteHistory history, WriteFootprint footprint, long commitVersion) {

        Map<Integer, RowIdSet> decodedIdsByShard = new HashMap<>();
        for (WriteHistory.Deletion deletion : history.listDeletionsAfter(footprint.readVersion())) {
            for (Map.Entry<Integer, byte[]> other : deletion.idsByShard().entrySet()) {
                byte[] ids = footprint.deletedIdsByShard().get(other.getKey());
                if (ids != null
                        && deletion.commitVersion() < commitVersion
                        && RowIdSet.decodeBytes(other.getValue())
                                .intersects(decodedIdsByShard.computeIfAbsent(
                                        other.getKey(), _ -> RowIdSet.decodeBytes(ids)))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean mayShareKey(
            Table table,
            CatalogChange.AppendWrite write,
            List<Integer> keyColumnIds,
            WriteHistory.Insertion insertion) {
        for (ColumnDefinition column : table.definition().columns()) {
            ColumnStatistics values = write.statistics().get(column.id());
            KeySummary otherValues = insertion.keysByColumnId().get(column.id());
            if (keyColumnIds.contains(column.id())
                    && values != null
                    && otherValues != null
                    && !KeySummary.fromStatistics(values)
                            .mayOverlap(
                                    otherValues,
                                    FINITE_KINDS.contains(column.type().kind()))) {
                return false;
            }
        }
        return true;
    }
}
