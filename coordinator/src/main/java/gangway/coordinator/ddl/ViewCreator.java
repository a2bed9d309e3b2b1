package gangway.coordinator.ddl;

import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.analysis.StoredTexts;
import gangway.sql.syntax.SchemaStatement;
import java.util.HashSet;
import java.util.List;

/** {@code CREATE VIEW}, and the stored query of a materialized view. One object runs one statement. */
final class ViewCreator {
    private final SessionState session;
    private final Transaction transaction;
    private final QueryRunner queries;
    private final CatalogView view;
    private final RelationCreator creator;

    /** A query whose names were resolved in {@code catalog}. */
    record StoredQuery(AnalyzedQuery analysis, StoredTexts.BoundText text, CatalogView catalog) {
        List<OutputColumn> columns() {
            return analysis.prepared().getColumns();
        }

        boolean readsTemporaryRelation() {
            return text.readRelations().stream()
                    .map(relation -> relation.name().schema())
                    .anyMatch(CatalogView::isTemporarySchema);
        }

        /** Returns the definition, with the id 0. */
        ViewDefinition defineView(QualifiedName name, List<ColumnDefinition> columns) {
            List<String> searchPath = analysis.searchPath().stream()
                    .filter(schema -> schema.equals(name.schema()) || !CatalogView.isTemporarySchema(schema))
                    .toList();
            return RegclassDependencies.setDependencies(
                    new ViewDefinition(0, name, columns, text.sql(), searchPath, List.of()),
                    text.readRelations(),
                    text.regclassRelations(),
                    catalog);
        }
    }

    ViewCreator(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        transaction = session.getTransaction();
        view = session.getCatalogView();
        creator = new RelationCreator(session, queries);
    }

    StoredQuery bindQuery(String sql) {
        AnalyzedQuery query = queries.analyzeViewQuery(sql);
        if (!query.prepared().getParameterTypes().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        CatalogView currentView = session.getCatalogView();
        // A view restricts the DDL of what it reads, so its creator needs the privileges now, not only when it is read.
        query.prepared().getReadRelations().forEach(currentView.getAccess()::requireReadable);
        return new StoredQuery(
                query,
                StoredTexts.bindQuery(
                        SequenceNames.qualifyNames(sql, currentView),
                        currentView,
                        query.searchPath(),
                        creator.getSessionValues()),
                currentView);
    }

    String createView(SchemaStatement.CreateView statement) {
        StoredQuery query = bindQuery(statement.query().text());
        QualifiedName name =
                creator.resolveNewName(statement.name(), statement.isTemporary() || query.readsTemporaryRelation());
        creator.addTemporarySchemaIfNeeded(name);
        ViewDefinition definition = query.defineView(
                name, TableDefinitions.deriveColumns(query.columns(), statement.columnNames(), type -> type));
        if (statement.orReplace()
                && view.findRelation(name) instanceof ViewDefinition oldView
                && oldView.function() == null) {
            replaceView(oldView, definition.withId(oldView.id()));
        } else {
            long viewId = creator.allocateRelationId();
            transaction.addChange(new CatalogChange.CreateView(
                    definition.withId(viewId), view.getAccess().identity().team()));
            creator.grantDefaultPrivileges(name, viewId);
        }
        return "CREATE VIEW";
    }

    private void replaceView(ViewDefinition oldView, ViewDefinition newView) {
        view.getAccess().requireOwner(oldView);
        if (newView.columns().size() < oldView.columns().size()) {
            throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
        }
        Streams.forEachPair(oldView.columns().stream(), newView.columns().stream(), (oldColumn, newColumn) -> {
            if (!oldColumn.name().equals(newColumn.name()) || !keepsType(oldView, oldColumn, newColumn.type())) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change name or data type of view column \"%s\"".formatted(oldColumn.name()));
            }
        });
        if (RegclassDependencies.dependsOn(view, newView, oldView.name(), new HashSet<>())) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "view \"%s\" would depend on itself"
                            .formatted(oldView.name().name()));
        }
        transaction.addChange(new CatalogChange.AlterView(newView));
    }

    /** A view from a release with other type rules can be replaced by its own text. */
    private boolean keepsType(ViewDefinition oldView, ColumnDefinition oldColumn, DataType newType) {
        return TableDefinitions.toStoredType(oldColumn.type()).equals(TableDefinitions.toStoredType(newType))
                || StoredTexts.deriveQueryTypes(oldView, view::findRelation)
                        .get(oldColumn.id())
                        .equals(newType);
    }
}
