package gangway.control.catalog;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.Set;

/** Decides whether a write conflicts with one that was committed meanwhile. */
final class WriteValidator {

    private final Table table;
    private final CatalogChange.AppendWrite write;

    WriteValidator(Table table, CatalogChange.AppendWrite write) {
        checkSchemaVersion(table, write.schemaVersion());
        this.table = table;
        this.write = write;
    }

    static void checkSchemaVersion(Table table, int expectedVersion) {
        if (table.definition().schemaVersion() != expectedVersion) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "table %s was altered by a concurrent transaction"
                            .formatted(table.definition().name()));
        }
    }

    void validateFile(ShardWrite file) {
        if ((write.isCompaction() || file.deletedRowCount() > 0)
                && hasConflict(table.writes().listSegments(file.shard()), ImmutableSet.copyOf(file.readWriteIds()))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent update of " + describeShard(file));
        }
    }

    /**
     * Deletions name rows by their write and index. A statement that deletes or replaces rows therefore conflicts with
     * any replacement of a write that it read, and with any deletion that it did not see and that may name those rows.
     */
    private static boolean hasConflict(List<Segment> segments, Set<Long> readWriteIds) {
        int foundCount = 0;
        for (Segment segment : segments) {
            if (readWriteIds.contains(segment.writeId())) {
                foundCount++;
            } else if (foundCount > 0 && segment.deletedRowCount() > 0) {
                return true;
            }
        }
        return foundCount < readWriteIds.size();
    }

    private String describeShard(ShardWrite file) {
        return "shard %s of table %s".formatted(file.shard(), table.definition().name());
    }
}
