package gangway.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.Table;
import gangway.plan.catalog.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * The work of one ticket: it inserts rows of the old layout into the new one, or deletes rows that an earlier pass has inserted.
 * A copy stores the file and the position of its source row, by which a later pass finds it.
 *
 * @param source the table's definition when the files were chosen
 * @param staging creates an empty table with the target layout, which only the plan of this pass sees
 * @param earlierInsertions for a deletion, the writes to the staging table that hold the copies; otherwise empty
 * @param isDeletion false to insert the live rows of {@code newWriteIdsByShard}; true to delete the rows of
 *     {@code copiedWriteIdsByShard} that those writes delete
 * @param rowCount an upper bound of the number of rows
 */
public record CopyPass(
        TableDefinition source,
        CatalogChange.CreateTable staging,
        List<CatalogChange.AppendWrite> earlierInsertions,
        boolean isDeletion,
        Map<Integer, long[]> newWriteIdsByShard,
        Map<Integer, long[]> copiedWriteIdsByShard,
        long rowCount) {
    /** Returns the changes that the ticket sees. They make its writers replicas that have the copies. */
    public List<CatalogChange> listStagingChanges() {
        return ImmutableList.<CatalogChange>builder()
                .add(staging)
                .addAll(earlierInsertions)
                .build();
    }

    /** Returns the writes of {@code shard} whose rows the pass reads. */
    public long[] getScannedWriteIds(int shard) {
        return requireNonNull((isDeletion ? copiedWriteIdsByShard : newWriteIdsByShard).get(shard));
    }

    /** Throws 40001 unless {@code catalog} has all files of the pass. */
    public void checkFiles(Catalog catalog) {
        Table table = catalog.tables().get(source.id());
        if (table == null
                || !table.definition().distribution().equals(source.distribution())
                || !hasWrites(table, newWriteIdsByShard)
                || !hasWrites(table, copiedWriteIdsByShard)) {
            throw LayoutRules.createRemovedFilesError(source);
        }
    }

    private static boolean hasWrites(Table table, Map<Integer, long[]> writeIdsByShard) {
        return writeIdsByShard.entrySet().stream()
                .allMatch(shard -> new HashSet<>(Longs.asList(table.writes().getWriteIds(shard.getKey())))
                        .containsAll(Longs.asList(shard.getValue())));
    }
}
