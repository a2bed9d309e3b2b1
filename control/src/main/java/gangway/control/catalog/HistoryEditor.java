package gangway.control.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.plan.catalog.QualifiedName;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Applies the changes of history and snapshots. */
record HistoryEditor(CatalogDraft draft) {
    private static final int MAX_SNAPSHOT_COUNT_PER_TEAM = 1000;

    /** Bounds the managers' heap: a table takes about 100 bytes in each snapshot. */
    private static final int MAX_SNAPSHOT_TABLE_COUNT_PER_TEAM = 500_000;

    void applyChange(CatalogChange.HistoryChange change) {
        HistoryDraft history = draft.history;
        switch (change) {
            case CatalogChange.ProposeCommitTime _ -> {}
            case CatalogChange.SetCommitTime(CommitClock clock, int clusterVersion) -> {
                draft.commitClusterVersion = clusterVersion;
                history.clock = clock;
                history.timeMicros = clock.timeMicros();
            }
            case CatalogChange.AppendHistory append -> new HistoryAppender(draft, append).appendHistory();
            case CatalogChange.SetHistoryRetention(long tableId, long retentionMillis) ->
                editTable(draft.requireTable(tableId).getId(), table -> table.retentionMillis = retentionMillis);
            case CatalogChange.ExpireHistory(Map<Long, Long> horizonsByTableId) ->
                horizonsByTableId.forEach((tableId, horizonMicros) -> editTable(tableId, table -> {
                    table.raiseHorizon(Math.min(horizonMicros, history.clock.timeMicros()));
                    draft.recordTableChange(tableId, /* removesFiles= */ false);
                }));
            case CatalogChange.EraseHistory(long tableId) ->
                editTable(tableId, table -> history.eraseRows(table, table.drop == null ? "vacuum" : "purge"));
            case CatalogChange.DiscardPastStatistics(List<Long> tableIds) ->
                tableIds.forEach(tableId -> editTable(
                        tableId, table -> PastStatistics.discardStatistics(table.epochs, draft.tables.get(tableId))));
            case CatalogChange.LinkColumn link ->
                editTable(link.tableId(), table -> table.linkColumn(link.columnId(), link.earlierColumnId()));
            case CatalogChange.UndropTable(CatalogChange.CreateTable creation) -> undropTable(creation);
            case CatalogChange.CreateSnapshot create -> createSnapshot(create);
            case CatalogChange.DropSnapshot(String name, String owner) -> dropSnapshot(name, owner);
        }
    }

    /** Gives the snapshots and dropped tables of a team that is being dropped to the administrator, and revokes its privileges. */
    void detachTeam(String team) {
        for (NamedSnapshot snapshot : draft.history.snapshots.asMap().values()) {
            if (snapshot.owner().equals(team)) {
                draft.history.snapshots.put(snapshot.name(), snapshot.withOwner(User.ADMINISTRATOR_NAME));
            }
        }
        Set<Long> tableIds = new TreeSet<>(draft.history.listChangedTableIds());
        draft.history.tables.asMap().forEach((tableId, history) -> {
            if (history.drop() != null) {
                tableIds.add(tableId);
            }
        });
        for (long tableId : tableIds) {
            editTable(tableId, table -> {
                TableHistory.Drop drop = table.drop;
                if (drop != null && drop.attributes().namesRole(team)) {
                    table.owner = table.owner.equals(team) ? User.ADMINISTRATOR_NAME : table.owner;
                    table.drop = new TableHistory.Drop(
                            drop.timeMicros(),
                            drop.name(),
                            drop.columns(),
                            drop.attributes()
                                    .applyChange(new AttributeChange.SetOwner(table.owner))
                                    .applyChange(new AttributeChange.RevokePrivileges(
                                            team, EnumSet.allOf(Privilege.class))));
                }
            });
        }
    }

    private void editTable(long tableId, Consumer<TableHistoryDraft> edit) {
        TableHistoryDraft table = draft.history.findTable(tableId);
        if (table != null) {
            edit.accept(table);
        }
    }

    private void undropTable(CatalogChange.CreateTable creation) {
        long tableId = creation.definition().id();
        TableHistory stored = draft.history.tables.get(tableId);
        Table dropped = stored == null ? null : stored.findDroppedTable();
        TableHistoryDraft history = draft.history.findTable(tableId);
        if (dropped == null
                || history == null
                || history.drop == null
                || history.drop.timeMicros() == draft.history.timeMicros
                || history.horizonMicros == draft.history.timeMicros
                || !history.owner.equals(creation.owner())
                || dropped.definition().schemaVersion() + 1
                        != creation.definition().schemaVersion()) {
            throw WriteValidator.createConflict(
                    "change of the dropped table " + creation.definition().name());
        }
        new DefinitionEditor(draft).addName(creation.definition().name(), tableId);
        long groupId = dropped.writes().isEmpty() ? creation.groupId() : dropped.groupId();
        if (dropped.writes().isEmpty()) {
            draft.groups.addTable(creation, draft);
        } else {
            draft.groups.countTable(groupId);
        }
        Table table = Table.createEmpty(creation.definition(), history.drop.attributes(), groupId)
                .withData(dropped.writes(), dropped.statistics(), draft.version)
                .withHistory(WriteHistory.startAfter(draft.version));
        RewriteMarks marks = dropped.rewriteMarks();
        history.drop = null;
        history.changesFiles = true;
        history.epochs.add(Epoch.createCurrent(draft.history.timeMicros, table));
        draft.putTable(table.markForRewrite(marks.segmentVersion(), /* includesAllSegments= */ true)
                .markForRewrite(marks.deletionVersion(), /* includesAllSegments= */ false));
        draft.recordTableChange(tableId, /* removesFiles= */ false);
    }

    private void createSnapshot(CatalogChange.CreateSnapshot create) {
        if (draft.history.snapshots.get(create.name()) != null) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT, "snapshot \"%s\" already exists".formatted(create.name()));
        }
        Map<QualifiedName, Long> tableIdsByName = new TreeMap<>();
        for (Table table : selectTables(create)) {
            if (!create.isAdministrator() && !table.attributes().owner().equals(create.owner())) {
                throw new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "must be owner of table " + table.definition().name().name());
            }
            tableIdsByName.put(table.definition().name(), table.getId());
        }
        List<NamedSnapshot> owned = draft.history.snapshots.asMap().values().stream()
                .filter(snapshot -> snapshot.owner().equals(create.owner()))
                .toList();
        long tableCount = tableIdsByName.size()
                + owned.stream()
                        .mapToLong(snapshot -> snapshot.tableIds().length)
                        .sum();
        if (owned.size() >= MAX_SNAPSHOT_COUNT_PER_TEAM || tableCount > MAX_SNAPSHOT_TABLE_COUNT_PER_TEAM) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "team \"%s\" would have %s snapshots with %s tables in all, but the limits are %s and %s"
                            .formatted(
                                    create.owner(),
                                    owned.size() + 1,
                                    tableCount,
                                    MAX_SNAPSHOT_COUNT_PER_TEAM,
                                    MAX_SNAPSHOT_TABLE_COUNT_PER_TEAM),
                    "Drop older snapshots.");
        }
        draft.history.snapshots.put(
                create.name(),
                new NamedSnapshot(
                        create.name(),
                        create.owner(),
                        draft.history.timeMicros,
                        tableIdsByName.values().stream()
                                .mapToLong(id -> id)
                                .sorted()
                                .toArray(),
                        ImmutableMap.copyOf(tableIdsByName)));
    }

    private Iterable<Table> selectTables(CatalogChange.CreateSnapshot create) {
        if (create.schemas().isEmpty() && create.tableIds().isEmpty()) {
            return Iterables.filter(
                    draft.tables.asMap().values(),
                    table -> !CatalogHistory.isTemporary(table)
                            && !AuditSchema.containsRelation(table.definition().name()));
        }
        List<Table> tables = new ArrayList<>(Lists.transform(create.tableIds(), draft::requireTable));
        for (String schema : create.schemas()) {
            new DefinitionEditor(draft).requireSchema(schema);
            for (long relationId : draft.getRelationIdsInSchema(schema).values()) {
                Table table = draft.tables.get(relationId);
                if (table != null) {
                    tables.add(table);
                }
            }
        }
        return tables;
    }

    private void dropSnapshot(String name, String owner) {
        NamedSnapshot snapshot = draft.history.snapshots.get(name);
        if (snapshot == null || !snapshot.owner().equals(owner)) {
            throw WriteValidator.createConflict("drop of snapshot " + name);
        }
        draft.history.snapshots.remove(name);
        for (long tableId : snapshot.tableIds()) {
            TableHistory history = draft.history.tables.get(tableId);
            if (history != null && history.lastDeletionMicros() > snapshot.timeMicros()) {
                editTable(tableId, table -> {
                    table.losesTimes = true;
                    draft.recordTableChange(tableId, /* removesFiles= */ false);
                });
            }
        }
    }
}
