package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogHistory;
import gangway.control.catalog.CommitClock;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.PastNames;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.View;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ReadPoint;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of one statement, including those that it reads in the past. Each execution repeats the lookups of its analysis,
 * at its binding and at its grant, so they also check the privileges of past reads. Thread-safe.
 *
 * @param parameters null until the statement is bound. A time with a parameter then means the present.
 */
public record PastResolver(
        SessionState session,
        CatalogView view,
        EvaluationContext context,
        @Nullable List<@Nullable Object> parameters,
        boolean usesSnapshotSetting)
        implements RelationResolver {
    public PastResolver(
            SessionState session,
            CatalogView view,
            EvaluationContext context,
            @Nullable List<@Nullable Object> parameters) {
        this(session, view, context, parameters, /* usesSnapshotSetting= */ true);
    }

    @Override
    public boolean hasSchema(String schema) {
        return view.hasSchema(schema);
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        return view.findRelation(name);
    }

    @Override
    public List<ViewDefinition> listFunctions(QualifiedName name) {
        return view.listFunctions(name);
    }

    @Override
    public @Nullable ViewDefinition findMaterializedQuery(Relation relation) {
        return view.getCatalog().findMaterializedQuery(relation);
    }

    @Override
    public List<String> resolveSearchPath(List<String> elements) {
        return view.resolveSearchPath(elements);
    }

    @Override
    public @Nullable ReadPoint findDefaultPoint() {
        String name = usesSnapshotSetting ? view.findSnapshotName() : null;
        return name == null ? null : new ReadPoint.Snapshot(name, /* isRequired= */ false);
    }

    @Override
    public @Nullable BoundPastTable findPastTable(
            QualifiedName name, ReadPoint point, @Nullable ViewDefinition reader) {
        try {
            return resolvePastTable(
                    name,
                    point,
                    reader == null ? null : view.getCatalog().views().get(reader.id()));
        } catch (SqlException exception) {
            // The denial ends the analysis, which would have listed the table.
            if (exception.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
                session.getRecorder().noteReadRelation(name);
            }
            throw exception;
        }
    }

    @Override
    public boolean isWrittenFor(ViewDefinition reader, QualifiedName name, PastTable past) {
        View stored = view.getCatalog().views().get(reader.id());
        return stored != null && PastTables.isWrittenFor(view.getCatalog(), stored, name, past);
    }

    private @Nullable BoundPastTable resolvePastTable(QualifiedName name, ReadPoint point, @Nullable View reader) {
        Relation relation = view.findRelation(name);
        if (relation instanceof VirtualTableDefinition
                && !(point instanceof ReadPoint.Snapshot snapshot && !snapshot.isRequired())) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "system table \"%s\" has no history".formatted(relation.name()));
        }
        return switch (point) {
            case ReadPoint.Snapshot snapshot -> findInSnapshot(name, relation, snapshot, reader);
            case ReadPoint.Time(Expression time) ->
                relation instanceof TableDefinition table
                                && (parameters != null
                                        || !Expressions.containsNode(time, Expression.Parameter.class::isInstance))
                        ? findAtTime(table, new PastNames(reader, evaluateTime(time)))
                        : null;
        };
    }

    private @Nullable BoundPastTable findInSnapshot(
            QualifiedName name, @Nullable Relation relation, ReadPoint.Snapshot point, @Nullable View reader) {
        // A session whose snapshot was dropped can still read the system tables.
        if (relation instanceof VirtualTableDefinition
                || (relation == null
                        && (CatalogView.isTemporarySchema(name.schema())
                                || session.getServices()
                                        .virtualTables()
                                        .getSchemaNames()
                                        .contains(name.schema())))) {
            return null;
        }
        Catalog catalog = view.getCatalog();
        NamedSnapshot snapshot = view.requireSnapshot(point.name());
        if (!hasTime(catalog, snapshot.timeMicros())) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "snapshot \"%s\" can be read once its transaction has committed".formatted(snapshot.name()));
        }
        PastNames names = new PastNames(reader, snapshot.timeMicros());
        Long presentId = relation instanceof TableDefinition table ? table.id() : null;
        PastTables.Version presentVersion =
                presentId == null ? null : PastTables.findEpochVersion(catalog, presentId, snapshot.timeMicros());
        Long tableId = names.findSnapshotTableId(
                name,
                presentId,
                presentVersion == null ? null : presentVersion.findName(snapshot.timeMicros()),
                snapshot);
        if (tableId == null) {
            if (point.isRequired() && relation instanceof TableDefinition) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "snapshot \"%s\" does not include table %s".formatted(snapshot.name(), name.name()));
            }
            return null;
        }
        QualifiedName pastName =
                tableId.equals(snapshot.tableIdsByName().get(name)) ? name : snapshot.getTableName(tableId);
        if (!pastName.equals(name) && relation instanceof TableDefinition present && present.id() == tableId) {
            // A table outside the snapshot may have had the name.
            requireSameTable(catalog, name, tableId, pastName, names);
        }
        Table table = catalog.tables().get(tableId);
        if (table == null) {
            requireDroppedTable(tableId, name, relation);
        } else {
            view.getAccess().requireHistory(table.definition());
            if (!table.definition().equals(relation)) {
                view.getAccess().requirePrivilege(table.definition(), Privilege.SELECT);
            }
        }
        return PastTables.describeVersion(
                PastTables.findVersion(catalog, tableId, name, snapshot.timeMicros()),
                pastName,
                names,
                relation,
                catalog);
    }

    /** No privilege on a dropped table can be revoked, so a reader other than its owner also needs them on its successor. */
    private void requireDroppedTable(long tableId, QualifiedName name, @Nullable Relation successor) {
        AccessControl access = view.getAccess();
        TableHistory history = getControlPlane().getCatalog().history().tables().get(tableId);
        if (history != null && access.identity().canActFor(history.owner())) {
            return;
        }
        if (history == null
                || history.drop() == null
                || !(successor instanceof TableDefinition table)
                || !access.canReadHistory(
                        history.drop().name().schema(), history.drop().attributes())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for the dropped table " + name.name());
        }
        access.requirePrivilege(table, Privilege.SELECT);
        access.requireHistory(table);
    }

    private BoundPastTable findAtTime(TableDefinition definition, PastNames names) {
        long timeMicros = names.timeMicros();
        view.getAccess().requireHistory(definition);
        Catalog catalog = view.getCatalog();
        Table table = catalog.getTable(definition.id());
        if (CatalogHistory.isTemporary(table)) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "temporary table %s has no history"
                            .formatted(definition.name().name()));
        }
        long nowMicros = context.getSession().statementTimeMicros();
        long retentionMillis = catalog.history().getHistory(table).retentionMillis();
        if (timeMicros < catalog.history().clock().subtractRetention(nowMicros, retentionMillis)
                && !catalog.history().hasSnapshotAt(table.getId(), timeMicros)
                // Only a commit shows the managers that the clocks have stepped forward.
                && timeMicros < commitNothing().history().clock().subtractRetention(nowMicros, retentionMillis)) {
            throw PastTables.createError(definition.name(), timeMicros, "that time is before its history_retention");
        }
        if (!catalog.history().hasSnapshotAt(table.getId(), timeMicros)
                && readLatestClock().isAmbiguous(timeMicros)) {
            throw PastTables.createError(
                    definition.name(), timeMicros, "that time passed twice, because the cluster's clocks stepped back");
        }
        Catalog source = hasTime(catalog, timeMicros) ? catalog : closeTime(timeMicros);
        PastTables.Version version = PastTables.findVersion(source, table.getId(), definition.name(), timeMicros);
        QualifiedName pastName = version.findName(timeMicros);
        requireSameTable(source, definition.name(), table.getId(), pastName, names);
        return PastTables.describeVersion(version, pastName, names, definition, catalog);
    }

    /** Throws 72000 if the history knows that {@code name}, which the table {@code tableId} has now, meant another table. */
    private static void requireSameTable(
            Catalog catalog, QualifiedName name, long tableId, QualifiedName pastName, PastNames names) {
        Long namedId = names.findTableId(
                name, tableId, written -> PastTables.findTableId(catalog, written, names.timeMicros()));
        if (!Objects.equals(namedId, tableId)) {
            throw PastTables.createError(
                    name, names.timeMicros(), "another table had its name then, and this one was " + pastName);
        }
    }

    /** Only a commit shows the managers that the clocks have stepped back. */
    private CommitClock readLatestClock() {
        CommitClock clock = getControlPlane().getCatalog().history().clock();
        long wallTimeMicros = SessionState.readClockMicros();
        return clock.isAheadOf(wallTimeMicros) && !clock.isAmbiguous(wallTimeMicros)
                ? commitNothing().history().clock()
                : clock;
    }

    /**
     * Returns a version in which every later commit has a later timestamp than {@code timeMicros}, unless that is in the future. An
     * empty commit advances the clock.
     */
    private Catalog closeTime(long timeMicros) {
        Catalog latest = getControlPlane().getCatalog();
        return hasTime(latest, timeMicros) ? latest : commitNothing();
    }

    private Catalog commitNothing() {
        return TeamCarriers.callBlocking(
                () -> session.getCancellation().awaitFuture(getControlPlane().commitUnderAnyLease(List.of())));
    }

    private long evaluateTime(Expression time) {
        Object value = Evaluator.evaluateConstant(
                Expressions.rewriteBottomUp(
                        time,
                        node -> node instanceof Expression.Parameter(int index, DataType type)
                                ? new Expression.Constant(
                                        requireNonNull(parameters).get(index), type)
                                : node),
                context);
        if (value == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the time of AS OF must not be null");
        }
        return (Long) value;
    }

    private ControlPlane getControlPlane() {
        return session.getServices().getControlPlane();
    }

    private static boolean hasTime(Catalog catalog, long timeMicros) {
        return timeMicros <= catalog.history().clock().timeMicros();
    }
}
