package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.coordinator.activity.SnapshotHolders;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SchemaStatement.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs one statement that defines schemas, tables or views. */
public final class SchemaStatements {
    private final SessionState session;
    private final Transaction transaction;
    private final QueryRunner queries;

    public SchemaStatements(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        transaction = session.getTransaction();
    }

    /** Returns the command tag. Only the query of {@code CREATE TABLE AS} can have parameters. */
    public String executeStatement(
            SchemaStatement statement, List<DataType> parameterTypes, List<@Nullable Object> parameters) {
        transaction.requireWritable("a schema change");
        return session.executeOnFixedCatalog(() -> dispatchStatement(statement, parameterTypes, parameters));
    }

    private String dispatchStatement(
            SchemaStatement statement, List<DataType> parameterTypes, List<@Nullable Object> parameters) {
        RelationCreator creator = new RelationCreator(session, queries);
        return switch (statement) {
            case SchemaStatement.CreateTable create ->
                SequenceDependents.executeWithDependents(
                        session, /* isCascade= */ false, () -> creator.createTable(create));
            case SchemaStatement.CreateTableAs create -> creator.createTableAs(create, parameterTypes, parameters);
            case SchemaStatement.CreateView create -> new ViewCreator(session, queries).createView(create);
            case SchemaStatement.CreateMaterializedView create ->
                new MaterializedViews(session, queries).createView(create.definition());
            case SchemaStatement.RefreshMaterializedView refresh ->
                new MaterializedViews(session, queries).refreshView(refresh);
            case SchemaStatement.FunctionStatement function ->
                new FunctionStatements(session, queries).executeStatement(function);
            case SchemaStatement.CreateSchema create -> createSchema(create);
            case SchemaStatement.CreateIndex create -> createIndex(create);
            case SchemaStatement.Drop drop ->
                SequenceDependents.executeWithDependents(session, drop.isCascade(), () -> dropObjects(drop));
            case SchemaStatement.Alter alter ->
                SequenceDependents.executeWithDependents(
                        session,
                        Iterables.any(
                                alter.actions(),
                                action -> action instanceof AlterAction.DropColumn drop && drop.isCascade()),
                        () -> alterObject(alter));
            case SchemaStatement.Truncate truncate -> truncateTables(truncate);
            case SchemaStatement.HistoryStatement history ->
                SequenceDependents.executeWithDependents(
                        session,
                        /* isCascade= */ false,
                        () -> new HistoryStatements(session).executeStatement(history, queries));
            case SchemaStatement.Comment comment -> setComment(comment);
            case SchemaStatement.Maintain maintain -> new TableMaintenance(session, queries).maintainTables(maintain);
        };
    }

    private String createSchema(SchemaStatement.CreateSchema statement) {
        CatalogView view = session.getCatalogView();
        AccessControl access = view.getAccess();
        if (statement.ifNotExists() && view.hasSchema(statement.name())) {
            session.sendNotice("schema \"%s\" already exists, skipping".formatted(statement.name()));
        } else {
            checkNewSchemaName(view, statement.name());
            String owner =
                    requireNonNullElse(statement.owner(), access.identity().team());
            access.requireMembership(owner);
            transaction.addChange(new CatalogChange.CreateSchema(statement.name(), owner));
        }
        return "CREATE SCHEMA";
    }

    private static void checkNewSchemaName(CatalogView view, String name) {
        AccessControl access = view.getAccess();
        // A schema with a team's name comes first in that team's search path, so no other team may create it.
        boolean isAllowed =
                access.canCreateAnySchema() && !view.getCatalog().teams().containsKey(name);
        if (!isAllowed
                && !access.isLocalCluster()
                && !name.equals(access.identity().team())) {
            access.requireAdministrator("create a schema that is not named after the team");
        }
        if (name.startsWith("pg_")) {
            throw new SqlException(
                    SqlState.RESERVED_NAME,
                    "unacceptable schema name \"%s\"".formatted(name),
                    "The prefix \"pg_\" is reserved for system schemas.");
        }
        if (view.hasSchema(name)) {
            throw new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
        }
    }

    /** An index that is not unique changes no answer, and clients such as pandas create one with every table. */
    private String createIndex(SchemaStatement.CreateIndex statement) {

        CatalogView view = session.getCatalogView();
        TableDefinition table = view.requireTable(statement.table());
        view.getAccess().requireOwner(table);
        statement.columnNames().forEach(name -> CatalogView.requireColumnIndex(table, name));
        // dbt refreshes a materialized view only if the catalog lists all indexes of its model.
        boolean isListed = view.getCatalog().findMaterializedQuery(table) != null
                && statement.hasOnlyColumns()
                && ClusterVersion.isActive(2);
        if (statement.isUnique() || isListed) {
            new ConstraintEditor(session, queries).createIndex(table, statement);
        }
        if (!statement.isUnique()) {
            session.sendNotice("no index is created, because every column has a zone map");
        }
        return "CREATE INDEX";
    }

    private String dropObjects(SchemaStatement.Drop statement) {
        if (statement.kind() == ObjectKind.SCHEMA) {
            statement.names().forEach(name -> dropSchema(name.getName(), statement));
        } else {
            CatalogView view = session.getCatalogView();
            HistoryStatements history = new HistoryStatements(session);
            Set<Long> purgedIds = new TreeSet<>();
            List<ObjectName> existingNames = new ArrayList<>();
            for (ObjectName name : statement.names()) {
                if (statement.kind() == ObjectKind.INDEX && new ConstraintEditor(session, queries).tryDropIndex(name)) {
                    continue;
                }
                Relation relation = view.searchRelation(name);
                if (statement.isPurge() && relation instanceof TableDefinition table) {
                    purgedIds.add(table.id());
                }
                List<Long> droppedIds = statement.isPurge()
                        ? history.listDroppedTableIds(
                                relation == null
                                        ? name
                                        : new ObjectName(
                                                List.of(relation.name().schema(), name.getName()), name.position()))
                        : List.of();
                purgedIds.addAll(droppedIds);
                if (relation != null || droppedIds.isEmpty()) {
                    existingNames.add(name);
                }
            }
            var names = existingNames.stream()
                    .filter(name -> !skipIfMissing(view, statement.kind(), name, statement.ifExists()))
                    .map(name ->
                            requireOwnedRelation(view, statement.kind(), name).name())
                    .collect(ImmutableSet.toImmutableSet());
            DropPlanner.planRelationDrops(view.getCatalog(), names, statement.isCascade())
                    .forEach(transaction::addChange);
            purgedIds.forEach(tableId -> transaction.addChange(new CatalogChange.EraseHistory(tableId)));
            if (!purgedIds.isEmpty()) {
                new SnapshotHolders(session, queries.getDirectory()).reportHolders(Long.MAX_VALUE);
            }
        }
        return "DROP " + statement.kind();
    }

    private void dropSchema(String name, SchemaStatement.Drop statement) {
        CatalogView view = session.getCatalogView();
        if (statement.ifExists() && !view.hasSchema(name)) {
            session.sendNotice("schema \"%s\" does not exist, skipping".formatted(name));
            return;
        }
        requireOwnedSchema(view, name);
        if (statement.isCascade()) {
            DropPlanner.planSchemaDrop(view.getCatalog(), name).forEach(transaction::addChange);
        } else {
            transaction.addChange(new CatalogChange.DropSchema(name));
        }
    }

    private String alterObject(SchemaStatement.Alter statement) {
        if (statement.kind() == ObjectKind.INDEX
                && statement.actions().getFirst() instanceof AlterAction.Rename(String newName)
                && new ConstraintEditor(session, queries).tryRenameIndex(statement.name(), newName)) {
            return "ALTER INDEX";
        }
        if ((statement.kind() == ObjectKind.TABLE || statement.kind() == ObjectKind.MATERIALIZED_VIEW)
                && statement.actions().stream().anyMatch(LayoutStatement::changesLayout)) {
            CatalogView view = session.getCatalogView();
            if (!skipIfMissing(view, statement.kind(), statement.name(), statement.ifExists())) {
                requireAlteredRelation(view, statement);
                new LayoutStatement(session).changeLayout(view.requireTable(statement.name()), statement.actions());
            }
            return "ALTER " + statement.kind();
        }
        for (List<AlterAction> step : RelationEditor.planSteps(statement.actions())) {
            CatalogView view = session.getCatalogView();
            if (statement.kind() == ObjectKind.SCHEMA) {
                alterSchema(view, statement.name().getName(), step.getFirst());
            } else if (!skipIfMissing(view, statement.kind(), statement.name(), statement.ifExists())) {
                Relation relation = requireAlteredRelation(view, statement);
                if (getKind(view, relation) == ObjectKind.MATERIALIZED_VIEW) {
                    step.forEach(action -> MaterializedViews.checkAction(relation, action));
                }
                new RelationEditor(session, queries).applyStep(view, relation, step);
            }
        }
        return "ALTER " + statement.kind();
    }

    /** As in PostgreSQL, {@code ALTER TABLE} accepts every kind of relation. */
    private static Relation requireAlteredRelation(CatalogView view, SchemaStatement.Alter statement) {
        return requireOwnedRelation(
                view,
                statement.kind() == ObjectKind.TABLE
                        ? getKind(view, view.requireRelation(statement.name()))
                        : statement.kind(),
                statement.name());
    }

    private static ObjectKind getKind(CatalogView view, Relation relation) {
        if (relation instanceof ViewDefinition) {
            return ObjectKind.VIEW;
        }
        return view.getCatalog().findMaterializedQuery(relation) == null
                ? ObjectKind.TABLE
                : ObjectKind.MATERIALIZED_VIEW;
    }

    private void alterSchema(CatalogView view, String name, AlterAction action) {
        requireOwnedSchema(view, name);
        switch (action) {
            case AlterAction.Rename(String newName)
            when !CatalogView.isTemporarySchema(name) -> {
                checkNewSchemaName(view, newName);
                RegclassDependencies.bindLiterals(
                        session, view.getCatalog().getRelationIdsInSchema(name).keySet());
                transaction.addChange(new CatalogChange.RenameSchema(name, newName));
            }
            case AlterAction.SetOwner(String owner) -> {
                view.getAccess().requireMembership(owner);
                transaction.addChange(new CatalogChange.AlterSchemaAttributes(
                        name, new AttributeChange.SetOwner(owner, DefaultPrivileges.SCHEMA_PRIVILEGES)));
            }
            default -> throw SqlException.createUnsupported("this form of ALTER SCHEMA");
        }
    }

    private String truncateTables(SchemaStatement.Truncate statement) {
        CatalogView view = session.getCatalogView();
        for (ObjectName name : statement.tables()) {
            TableDefinition table = view.requireWritableTable(name);
            view.getAccess().requirePrivilege(table, Privilege.TRUNCATE);
            transaction.addChange(new CatalogChange.TruncateTable(table.id()));
            if (statement.restartsSequences() && !table.sequences().isEmpty()) {
                view.getAccess().requireOwner(table);
                table.sequences()
                        .forEach(sequence ->
                                session.getSequences().restartSequence(table.id(), sequence, sequence.start()));
            }
        }
        return "TRUNCATE TABLE";
    }

    private String setComment(SchemaStatement.Comment statement) {
        CatalogView view = session.getCatalogView();
        String text = Strings.emptyToNull(statement.text());
        String columnName = statement.columnName();
        if (statement.kind() == ObjectKind.SCHEMA) {
            String schema = statement.name().getName();
            requireOwnedSchema(view, schema);
            transaction.addChange(new CatalogChange.AlterSchemaAttributes(
                    schema, new AttributeChange.SetComment(ObjectAttributes.WHOLE_OBJECT, text)));
        } else {
            Relation relation = columnName == null
                    ? requireOwnedRelation(view, statement.kind(), statement.name())
                    : view.requireRelation(statement.name());
            view.getAccess().requireOwner(relation);
            int columnId = columnName == null
                    ? ObjectAttributes.WHOLE_OBJECT
                    : relation.columns()
                            .get(CatalogView.requireColumnIndex(relation, columnName))
                            .id();
            transaction.addChange(new CatalogChange.AlterRelationAttributes(
                    view.getRelationId(relation), new AttributeChange.SetComment(columnId, text)));
        }
        return "COMMENT";
    }

    /** Applies {@code IF EXISTS}, and returns whether the statement skips {@code name}. */
    private boolean skipIfMissing(CatalogView view, ObjectKind kind, ObjectName name, boolean ifExists) {
        if (!ifExists || view.searchRelation(name) != null) {
            return false;
        }
        session.sendNotice("%s \"%s\" does not exist, skipping".formatted(Ascii.toLowerCase(kind.toString()), name));
        return true;
    }

    static Relation requireOwnedRelation(CatalogView view, ObjectKind kind, ObjectName name) {
        if (kind == ObjectKind.INDEX) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "index \"%s\" does not exist".formatted(name));
        }
        Relation relation = view.requireRelation(name);
        if (kind != getKind(view, relation)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a %s".formatted(name, Ascii.toLowerCase(kind.toString())));
        }
        view.getAccess().requireOwner(relation);
        return relation;
    }

    private static void requireOwnedSchema(CatalogView view, String name) {
        view.requireSchema(name);
        view.getAccess().requireSchemaOwner(name);
    }
}
