package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.execution.ReadSet;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The preconditions that stand in for the exclusive lock of {@code ALTER TABLE}, {@code TRUNCATE} and {@code DROP}. A
 * transaction that did one of those commits only if no other has changed the table since, or since it first read the
 * table. It therefore never removes a confirmed write that it has not seen.
 */
final class TableGuards {
    /** The committed versions of a table when the transaction first read it. */
    private record Read(int schemaVersion, long catalogVersion) {}

    /** A rollback to a savepoint keeps these, because the client may have kept the rows. */
    private final Map<Long, Read> readsByTableId = new HashMap<>();

    private final SetMultimap<QualifiedName, Long> readTableIdsByName = LinkedHashMultimap.create();
    private final Set<Long> createdTableIds = new HashSet<>();

    private final SequencedMap<Long, CatalogChange.RequireUnchanged> guardsByTableId = new LinkedHashMap<>();

    void recordRead(ReadSet reads) {
        for (TableDefinition table : reads.tables()) {
            if (!createdTableIds.contains(table.id()) && !PastTable.isPastTableId(table.id())) {
                // A table that the transaction has altered has an uncommitted schemaVersion, and a guard.
                CatalogChange.RequireUnchanged guard = guardsByTableId.get(table.id());
                int schemaVersion = guard == null ? table.schemaVersion() : guard.schemaVersion();
                readsByTableId.putIfAbsent(table.id(), new Read(schemaVersion, reads.catalogVersion()));
                readTableIdsByName.put(table.name(), table.id());
            }
        }
    }

    /** Guards the tables of {@code committed} that {@code change} alters or removes when applied to {@code overlay}. */
    void recordChange(CatalogChange change, Catalog committed, Catalog overlay) {
        if (change instanceof CatalogChange.CreateTable creation) {
            createdTableIds.add(creation.definition().id());
        }
        for (long tableId : listAffectedIds(change, overlay)) {
            TableDefinition table = committed.findTable(tableId);
            if (table != null) {
                addGuard(tableId, table.schemaVersion(), committed.version());
                // If the name meant another table when the transaction copied it, a concurrent swap is a conflict too.
                for (long readTableId : readTableIdsByName.get(
                        overlay.getTable(tableId).definition().name())) {
                    addGuard(
                            readTableId,
                            requireNonNull(readsByTableId.get(readTableId)).schemaVersion(),
                            committed.version());
                }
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
            Read read = readsByTableId.get(tableId);
            long readVersion = read == null ? Long.MAX_VALUE : read.catalogVersion();
            preconditions.add(new CatalogChange.RequireUnchanged(
                    tableId,
                    read == null ? guard.schemaVersion() : Math.min(guard.schemaVersion(), read.schemaVersion()),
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
        readsByTableId.clear();
        readTableIdsByName.clear();
        createdTableIds.clear();
        guardsByTableId.clear();
    }

    private void addGuard(long tableId, int schemaVersion, long catalogVersion) {
        guardsByTableId.putIfAbsent(
                tableId, new CatalogChange.RequireUnchanged(tableId, schemaVersion, catalogVersion));
    }

    /** The switch has no default, so that a new kind of change to a table does not compile until it is decided here. */
    static Collection<Long> listAffectedIds(CatalogChange change, Catalog catalog) {
        return switch (change) {
            case CatalogChange.AlterTable alter -> List.of(alter.definition().id());
            case CatalogChange.TruncateTable truncate -> List.of(truncate.tableId());
            case CatalogChange.DropRelation drop -> List.of(drop.relationId());
            case CatalogChange.RenameSchema rename ->
                catalog.getRelationIdsInSchema(rename.name()).values();
            // These remove no current row, and leave the definitions of tables as they are.
            case CatalogChange.CreateSchema _,
                    CatalogChange.DropSchema _,
                    CatalogChange.AlterSchemaAttributes _,
                    CatalogChange.CreateTable _,
                    CatalogChange.CreateView _,
                    CatalogChange.AlterView _,
                    CatalogChange.AlterRelationAttributes _,
                    CatalogChange.RequireUnchanged _,
                    CatalogChange.SetStatistics _,
                    CatalogChange.RequestRewrite _,
                    CatalogChange.DiscardMissingValues _,
                    CatalogChange.TrimHistory _,
                    CatalogChange.CoarsenHistory _,
                    CatalogChange.RetainFiles _,
                    CatalogChange.ReleaseFiles _,
                    CatalogChange.AssignShard _,
                    CatalogChange.ReportFiles _,
                    CatalogChange.HistoryChange _,
                    CatalogChange.ExternalChange _,
                    CatalogChange.MembershipChange _,
                    CatalogChange.AuditChange _,
                    CatalogChange.Precondition _ -> List.of();
            // These carry the versions that they have read.
            case CatalogChange.AppendWrite _, CatalogChange.LayoutStep _ -> List.of();
        };
    }
}
