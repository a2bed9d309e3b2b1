package gangway.coordinator.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.Epoch;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.activity.SnapshotHolders;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.compaction.RewriteWait;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.Preconditions;
import gangway.coordinator.state.SessionState;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.Analyzer;
import gangway.sql.syntax.SchemaStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** {@code VACUUM} and {@code ANALYZE}. Neither blocks another statement. */
final class TableMaintenance {
    private static final int MAX_ANALYSIS_COUNT = 16;

    private final SessionState session;
    private final QueryRunner queries;
    private final ControlPlane controlPlane;

    TableMaintenance(SessionState session, QueryRunner queries) {
        this.queries = queries;
        this.session = session;
        controlPlane = session.getServices().getControlPlane();
    }

    /** Returns the command tag. */
    String maintainTables(SchemaStatement.Maintain statement) {
        if (!statement.options().contains("analyze")
                && statement.tables().stream()
                        .anyMatch(target -> !target.columnNames().isEmpty())) {
            throw SqlException.createUnsupported("a column list without the ANALYZE option");
        }
        List<TableDefinition> tables = selectTables(statement);
        AccessControl access = session.getCatalogView().getAccess();
        tables.forEach(access::requireOwner);
        if (statement.tables().isEmpty()) {
            access.requireWriteAccess();
        }
        requireColumns(statement, tables);
        if (statement.options().contains("vacuum")) {
            vacuumTables(
                    access,
                    tables,
                    listDroppedTableIds(statement, tables),
                    statement.options().contains("full"));
        }
        if (statement.options().contains("analyze")) {
            tables.forEach(table -> analyzeTable(
                    table, /* skipsDroppedTable= */ statement.tables().isEmpty()));
        }
        return statement.commandTag();
    }

    /** Checks the column lists of the selected {@code tables}. All columns are analyzed regardless. */
    private void requireColumns(SchemaStatement.Maintain statement, List<TableDefinition> tables) {
        CatalogView view = session.getCatalogView();
        for (SchemaStatement.Maintain.Target target : statement.tables()) {
            if (view.requireRelation(target.name()) instanceof TableDefinition table && tables.contains(table)) {
                Set<String> seenNames = new HashSet<>();
                for (String name : target.columnNames()) {
                    CatalogView.requireColumnIndex(table, name);
                    if (!seenNames.add(name)) {
                        throw new SqlException(
                                SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
                    }
                }
            }
        }
    }

    private void analyzeTable(TableDefinition table, boolean skipsDroppedTable) {
        session.getCatalogView().requireOutsideSnapshot(table);
        TableDefinition current = table;
        for (int attempt = 1; current != null; attempt++) {
            try {
                new TableAnalysis(session, queries).analyzeTable(current);
                return;
            } catch (SqlException exception) {
                if (skipsDroppedTable && exception.getState() == SqlState.UNDEFINED_TABLE) {
                    return;
                }
                if (exception.getState() != SqlState.UNDEFINED_COLUMN || attempt == MAX_ANALYSIS_COUNT) {
                    throw exception;
                }
                // The query may have failed at its grant, whose catalog can be ahead of the replica.
                session.synchronizeCatalog();
                current = session.getCatalogView().getCatalog().findTable(table.id());
            }
        }
    }

    /** Without names, a statement applies to all tables that the user owns. */
    private List<TableDefinition> selectTables(SchemaStatement.Maintain statement) {
        CatalogView view = session.getCatalogView();
        List<? extends Relation> relations = statement.tables().isEmpty()
                ? view.getCatalog().tables().values().stream()
                        .filter(table -> mayHoldValues(view.getCatalog(), table))
                        .map(Table::definition)
                        .filter(table ->
                                !CatalogView.isTemporarySchema(table.name().schema())
                                        && !AuditSchema.containsRelation(table.name()))
                        .toList()
                : statement.tables().stream()
                        .map(target -> view.requireRelation(target.name()))
                        .toList();
        List<TableDefinition> tables = new ArrayList<>();
        for (Relation relation : relations) {
            if (relation instanceof TableDefinition table && view.getAccess().isOwner(table)) {
                tables.add(table);
            } else if (!statement.tables().isEmpty()) {
                session.sendNotice("skipping \"%s\", because only a table's owner can %s it"
                        .formatted(relation.name().name(), Ascii.toLowerCase(statement.commandTag())));
            }
        }
        return tables;
    }

    /** An empty table can still have values in its history, its statistics and its layout. */
    private static boolean mayHoldValues(Catalog catalog, Table table) {
        TableHistory history = catalog.history().getHistory(table);
        return !table.writes().isEmpty()
                || history.byteCount() > 0
                || history.epochs().size() > 1
                || !table.statistics().isEmpty()
                || HotKeyErasure.hasKeys(table);
    }

    /** Returns the user's dropped tables that had the name of one of {@code tables} or, if the statement names none, all of them. */
    private List<Long> listDroppedTableIds(SchemaStatement.Maintain statement, List<TableDefinition> tables) {
        CatalogView view = session.getCatalogView();
        Set<QualifiedName> names = Set.copyOf(Lists.transform(tables, TableDefinition::name));
        return List.copyOf(Maps.filterValues(
                        view.getCatalog().history().tables(),
                        history -> history.drop() != null
                                && view.getAccess().identity().canActFor(history.owner())
                                && (statement.tables().isEmpty()
                                        || names.contains(history.drop().name())))
                .keySet());
    }

    /** Erases the history, marks the shards that have deleted rows or, if {@code isFull}, all shards, and waits for their compaction. */
    private void vacuumTables(
            AccessControl plannedAccess, List<TableDefinition> tables, List<Long> droppedTableIds, boolean isFull) {
        session.requireConnection();
        session.getTransaction().requireSingleStatement("VACUUM");
        tables.forEach(table -> new HotKeyErasure(session, queries).eraseKeys(table.id()));
        Map<Long, Table> markedTables = new TreeMap<>();
        Map<Long, List<Integer>> obsoleteIdsByTableId = new TreeMap<>();
        tables.forEach(table ->
                obsoleteIdsByTableId.put(table.id(), listObsoleteMissingValues(plannedAccess.catalog(), table)));
        obsoleteIdsByTableId.values().removeIf(List::isEmpty);
        LongPredicate isFullRewrite = tableId -> isFull || obsoleteIdsByTableId.containsKey(tableId);
        List<Long> copiedIds = rewriteTables(
                plannedAccess,
                Lists.transform(tables, TableDefinition::id),
                droppedTableIds,
                isFullRewrite,
                markedTables);
        // A copy that starts later has none of the deleted rows, so one repetition suffices.
        if (!copiedIds.isEmpty()) {
            rewriteTables(plannedAccess, copiedIds, List.of(), isFullRewrite, markedTables);
        }
        AccessControl access = session.createCatalogView(controlPlane.getCatalog(), session.getSettings())
                .getAccess();
        List<CatalogChange> erasures = markedTables.values().stream()
                .filter(table -> hasMarkedHistory(table, access))
                .<CatalogChange>map(table -> new CatalogChange.EraseHistory(table.getId()))
                .collect(Collectors.toCollection(ArrayList::new));
        obsoleteIdsByTableId.forEach((tableId, columnIds) -> {
            Table marked = markedTables.get(tableId);
            if (marked != null && access.catalog().hasRelation(tableId)) {
                erasures.add(new CatalogChange.DiscardMissingValues(
                        tableId, columnIds, marked.rewriteMarks().segmentVersion()));
            }
        });
        if (!erasures.isEmpty()) {
            var _ = commitChanges(access, erasures);
        }
        new SnapshotHolders(session, queries.getDirectory())
                .reportHolders(controlPlane.getCatalog().version());
    }

    /**
     * Returns the ids of the added columns whose definition keeps, for the rows that preceded them, a value that is no longer their default.
     * It omits those that a snapshot precedes, because {@code RESTORE TABLE} gives that value to the snapshot's rows.
     */
    private List<Integer> listObsoleteMissingValues(Catalog catalog, TableDefinition table) {
        return table.columns().stream()
                .filter(column ->
                        ClusterVersion.isActive(2) && column.missingValue() != null && !isMissingValueDefault(column))
                .map(ColumnDefinition::id)
                .filter(columnId -> !PastTables.hasSnapshotWithoutColumn(catalog, table.id(), columnId))
                .toList();
    }

    private boolean isMissingValueDefault(ColumnDefinition column) {
        try {
            Expression defaultValue = Analyzer.analyzeDefault(column);
            return !FunctionRegistry.isVolatile(defaultValue)
                    && Objects.deepEquals(
                            column.missingValue(),
                            Evaluator.evaluateConstant(defaultValue, queries.createContext(session.getCatalogView())));
        } catch (SqlException _) {
            // A default that fails has no value.
            return false;
        }
    }

    private Catalog commitChanges(AccessControl access, List<CatalogChange> changes) {
        return session.getCancellation()
                .awaitFuture(controlPlane.commitTransaction(Preconditions.guardChanges(access, changes), List.of()));
    }

    /**
     * Adds each marked table to {@code markedTables}. Returns those that a layout change has meanwhile replaced by a copy, which has the
     * rows that were deleted while it ran.
     */
    private List<Long> rewriteTables(
            AccessControl access,
            List<Long> tableIds,
            List<Long> droppedTableIds,
            LongPredicate isFullRewrite,
            Map<Long, Table> markedTables) {
        List<CatalogChange> marks = new ArrayList<>(Lists.transform(droppedTableIds, CatalogChange.EraseHistory::new));
        for (long tableId : tableIds) {
            marks.add(new CatalogChange.EraseHistory(tableId));
            marks.add(new CatalogChange.RequestRewrite(tableId, isFullRewrite.test(tableId)));
        }
        Catalog catalog = commitChanges(access, marks);
        for (long tableId : tableIds) {
            Table marked = catalog.tables().get(tableId);
            if (marked != null) {
                markedTables.put(tableId, marked);
                new RewriteWait(controlPlane, session.getCancellation(), tableId, marked.rewriteMarks()).awaitRewrite();
            }
        }
        Catalog latest = controlPlane.getCatalog();
        return tableIds.stream()
                .filter(tableId -> {
                    Table marked = catalog.tables().get(tableId);
                    Table current = latest.tables().get(tableId);
                    return marked != null
                            && current != null
                            && !Objects.equals(current.layoutChange(), marked.layoutChange())
                            && latest.history()
                                            .getHistory(current)
                                            .epochs()
                                            .getLast()
                                            .startMicros()
                                    > catalog.history().clock().timeMicros();
                })
                .toList();
    }

    /** Returns whether an epoch has ended during the rewrite of {@code marked}, and keeps files that it had not yet replaced. */
    private boolean hasMarkedHistory(Table marked, AccessControl access) {
        TableHistory history = access.catalog().history().tables().get(marked.getId());
        return history != null
                && access.identity().canActFor(history.owner())
                && history.epochs().stream()
                        .map(Epoch::table)
                        .anyMatch(ended -> ended != null
                                && CompactionPolicy.listMarkedShards(ended, marked.rewriteMarks()).length > 0);
    }
}
