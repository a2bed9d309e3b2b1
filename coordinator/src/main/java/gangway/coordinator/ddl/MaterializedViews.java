package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.User;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.ViewDefinition.Materialization;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.SchemaStatement;
import java.util.List;
import java.util.function.Supplier;

/** Creates and refreshes materialized views. A refresh is a {@code TRUNCATE} and an insertion of the transaction. */
public record MaterializedViews(SessionState session, QueryRunner queries) {
    /** Returns the command tag. */
    String createView(SchemaStatement.CreateTableAs statement) {
        RelationCreator creator = new RelationCreator(session, queries);
        QualifiedName name = creator.resolveNewName(statement.name(), /* isTemporary= */ false);
        if (creator.skipIfPresent(name, statement.ifNotExists())) {
            return "CREATE MATERIALIZED VIEW";
        }
        ViewCreator.StoredQuery query =
                new ViewCreator(session, queries).bindQuery(statement.query().text());
        if (query.readsTemporaryRelation() || CatalogView.isTemporarySchema(name.schema())) {
            throw SqlException.createUnsupported("a materialized view that is temporary or reads a temporary relation");
        }
        List<ColumnDefinition> columns = TableDefinitions.deriveColumns(
                query.columns(), statement.columnNames(), TableDefinitions::toStoredType);
        ViewDefinition definition = query.defineView(name, columns);
        TableDefinition table = creator.addTable(name, columns, statement.layout());
        session.getTransaction()
                .addChange(new CatalogChange.CreateView(
                        definition.withId(table.id()).withMaterialization(getMaterialization(statement.withData())),
                        session.getCatalogView().getAccess().identity().team()));
        return statement.withData()
                ? "SELECT " + executeAsOwner(table, () -> queries.runWrite(queries.analyzeRefresh(table), List.of()))
                : "CREATE MATERIALIZED VIEW";
    }

    String refreshView(SchemaStatement.RefreshMaterializedView statement) {
        TableDefinition table = requireOwnedView(statement);
        var _ = executeAsOwner(table, () -> {
            removeRows(table, statement.withData());
            return statement.withData() ? queries.runWrite(queries.analyzeRefresh(table), List.of()) : 0L;
        });
        return "REFRESH MATERIALIZED VIEW";
    }

    /** Puts the tickets of {@code action} in the queue of the owning team. */
    private long executeAsOwner(TableDefinition table, Supplier<Long> action) {
        String owner = getOwner(table);
        if (owner.equals(User.ADMINISTRATOR_NAME)) {
            return action.get();
        }
        if (session.getCatalogView().getAccess().identity().isAdministrator()) {
            session.requireConnection();
        }
        return session.executeAsTeam(owner, action);
    }

    private String getOwner(TableDefinition table) {
        return session.getCatalogView()
                .getCatalog()
                .getRelationAttributes(table.id())
                .owner();
    }

    /** Removes the rows in the transaction of a statement without a connection, and returns the {@code INSERT} of the new ones. */
    public AnalyzedQuery prepareRefresh(SchemaStatement.RefreshMaterializedView statement) {
        CatalogView view = session.getCatalogView();
        TableDefinition table = requireOwnedView(statement);
        String owner = getOwner(table);
        if (!owner.equals(User.ADMINISTRATOR_NAME)) {
            if (view.getAccess().identity().isAdministrator()) {
                throw SessionState.createConnectionRequired("an administrator's refresh of a team's materialized view");
            }
            session.getSettingEditor().changeSetting(Setting.ROLE.getSqlName(), owner, /* isLocal= */ true);
        }
        removeRows(table, /* willPopulate= */ true);
        return queries.analyzeRefresh(table);
    }

    /** Throws 42809 unless {@code action} leaves the columns of the materialized view {@code relation} to its query. */
    static void checkAction(Relation relation, AlterAction action) {
        if (!(action instanceof AlterAction.Rename
                || action instanceof AlterAction.RenameColumn
                || action instanceof AlterAction.SetSchema
                || action instanceof AlterAction.SetOwner
                || action instanceof AlterAction.ClusterBy
                || action instanceof AlterAction.SetOptions)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "this action cannot be performed on the materialized view \"%s\""
                            .formatted(relation.name().name()));
        }
    }

    private TableDefinition requireOwnedView(SchemaStatement.RefreshMaterializedView statement) {
        return (TableDefinition) SchemaStatements.requireOwnedRelation(
                session.getCatalogView(), SchemaStatement.ObjectKind.MATERIALIZED_VIEW, statement.name());
    }

    private void removeRows(TableDefinition table, boolean willPopulate) {
        CatalogView view = session.getCatalogView();
        view.requireOutsideSnapshot(table);
        ViewDefinition query = requireNonNull(view.getCatalog().findMaterializedQuery(table));
        session.getTransaction().addChange(new CatalogChange.TruncateTable(table.id()));
        session.getTransaction()
                .addChange(new CatalogChange.AlterView(query.withMaterialization(getMaterialization(willPopulate))));
    }

    private static Materialization getMaterialization(boolean isPopulated) {
        return isPopulated ? Materialization.POPULATED : Materialization.UNPOPULATED;
    }
}
