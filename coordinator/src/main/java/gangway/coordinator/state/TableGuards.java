package gangway.coordinator.state;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.execution.ReadSet;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The preconditions that stand in for the exclusive lock of {@code ALTER TABLE}, {@code TRUNCATE} and {@code DROP}. A
 * transaction that did one of those commits only if no other has changed the table since, or since it first read the
 * table. It therefore never removes a confirmed write that it has not seen.
 */
final class TableGuards {
    /** A rollback to a savepoint keeps these, because the client may have kept the rows. */
    private final Map<Long, Long> readVersionsByTableId = new HashMap<>();

    private final SequencedMap<Long, CatalogChange.RequireUnchanged> guardsByTableId = new LinkedHashMap<>();

    void recordRead(ReadSet reads) {
        reads.tables().forEach(table -> readVersionsByTableId.putIfAbsent(table.id(), reads.catalogVersion()));
    }

    /** Guards the tables of {@code committed} that {@code change} alters or removes when applied to {@code overlay}. */
    void recordChange(CatalogChange change, Catalog committed, Catalog overlay) {
        for (long tableId : listAffectedIds(change, overlay)) {
            TableDefinition table = committed.findTable(tableId);
            if (table != null) {
                guardsByTableId.putIfAbsent(
                        tableId,
                        new CatalogChange.RequireUnchanged(tableId, table.schemaVersion(), committed.version()));
            }
        }
    }

    /**
     * Returns the changes that must precede those of the transaction.
     *
     * @param isSingleStatement whether the transaction is one statement. That takes effect at its commit, so it need not
     *     exclude earlier writes to a table that it has not read.
     */
    List<CatalogChange> listPreconditions(boolean isSingleStatement) {
        List<CatalogChange> preconditions = new ArrayList<>();
        guardsByTableId.forEach((tableId, guard) -> {
            long readVersion = readVersionsByTableId.getOrDefault(tableId, Long.MAX_VALUE);
            preconditions.add(new CatalogChange.RequireUnchanged(
                    tableId,
                    guard.schemaVersion(),
                    isSingleStatement ? readVersion : Math.min(readVersion, guard.catalogVersion())));
        });
        return preconditions;
    }

    int getGuardCount() {
        return guardsByTableId.size();
    }

    void truncateGuards(int guardCount) {
        while (guardsByTableId.size() > guardCount) {
            guardsByTableId.pollLastEntry();
        }
    }

    void clear() {
        readVersionsByTableId.clear();
        guardsByTableId.clear();
    }

    private static Collection<Long> listAffectedIds(CatalogChange change, Catalog catalog) {
        return switch (change) {
            case CatalogChange.AlterTable alter -> List.of(alter.definition().id());
            case CatalogChange.TruncateTable truncate -> List.of(truncate.tableId());
            case CatalogChange.DropRelation drop -> List.of(drop.relationId());
            case CatalogChange.RenameSchema rename ->
                catalog.getRelationIdsInSchema(rename.name()).values();
            default -> List.of();
        };
    }
}
