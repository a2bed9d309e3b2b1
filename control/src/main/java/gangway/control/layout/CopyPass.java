package gangway.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.Table;
import gangway.plan.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Map;

/**
 * The work of one ticket: it inserts rows of the old layout into the new one, or deletes rows that an earlier pass has inserted.
 * A copied row gets its id from its source file and its position there, so a later pass can name it without a map.
 *
 * @param source the table's definition when the files were chosen
 * @param staging creates an empty table with the target layout, which only the plan of this pass sees
 * @param isDeletion false to insert the live rows of {@code newWriteIdsByShard}; true to delete the rows of
 *     {@code copiedWriteIdsByShard} that those writes delete
 * @param rowCount an upper bound of the number of rows
 */
public record CopyPass(
        TableDefinition source,
        CatalogChange.CreateTable staging,
        boolean isDeletion,
        Map<Integer, long[]> newWriteIdsByShard,
        Map<Integer, long[]> copiedWriteIdsByShard,
        long rowCount) {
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
