package gangway.planner.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.planner.OutputColumn;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.analysis.FromAnalyzer.Source;
import gangway.planner.syntax.FromItem;
import gangway.planner.syntax.Query;
import gangway.planner.syntax.SqlParser;
import gangway.planner.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the names of tables, views and {@code WITH} items. */
final class TableAnalyzer {
    private static final String SYSTEM_SCHEMA = "pg_catalog";

    private final AnalysisContext context;
    private final Scope scope;

    TableAnalyzer(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Source analyzeReference(FromItem.TableReference reference) {
        String name = reference.name().getName();
        QueryResult commonTable = reference.name().getQualifier() == null
                ? context.commonTables.expandReference(name, reference.name().position(), scope)
                : null;
        if (commonTable != null) {
            return Source.ofQuery(context.allocator, commonTable, null, name, reference.alias());
        }
        return readRelation(resolveRelation(reference.name()), reference.alias());
    }

    Source readRelation(Relation relation, FromItem.@Nullable Alias alias) {
        // A view reads its tables with the privileges of its owner.
        if (!scope.isStoredText()) {
            context.readRelations.add(relation);
        }
        QueryResult result =
                relation instanceof ViewDefinition view ? expandView(view) : createScan(relation, relation.columns());
        // The column ids of a system table are not stable between releases.
        if (scope.view() != null && !(relation instanceof VirtualTableDefinition)) {
            result = restoreOriginalColumns(scope.view(), relation, result);
        }
        QualifiedName writtenName =
                scope.view() == null ? relation.name() : scope.view().getOriginalName(relation.name());
        return Source.ofQuery(context.allocator, result, writtenName.schema(), writtenName.name(), alias);
    }

    /** Gives {@code result} the fields that {@code relation} had when {@code view} was created. */
    private static QueryResult restoreOriginalColumns(ViewDefinition view, Relation relation, QueryResult result) {
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < result.fields().size(); index++) {
            String name = view.findOriginalColumnName(
                    relation.name(), relation.columns().get(index));
            if (name != null) {
                fields.add(new Field(name, result.fields().get(index).value()));
            }
        }
        return new QueryResult(result.node(), fields, result.ordering());
    }

    Relation resolveRelation(gangway.planner.syntax.QualifiedName name) {
        List<String> schemas = scope.searchPath();
        if (name.getQualifier() != null) {
            schemas = List.of(name.getQualifier());
        } else if (!schemas.contains(SYSTEM_SCHEMA)) {
            schemas = QueryNodes.concatenate(List.of(SYSTEM_SCHEMA), schemas);
        }
        for (String schema : schemas) {
            QualifiedName writtenName = new QualifiedName(schema, name.getName());
            QualifiedName currentName =
                    scope.view() == null ? writtenName : scope.view().findDependency(writtenName);
            Relation relation = currentName == null ? null : context.relations.apply(currentName);
            if (relation != null) {
                return relation;
            }
        }
        throw SqlText.createError(
                SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.position());
    }

    /** Returns the virtual table that implements a function without arguments, such as {@code pg_get_keywords}. */
    @Nullable
    Relation findFunctionTable(String functionName) {
        return context.relations.apply(new QualifiedName(SYSTEM_SCHEMA, functionName));
    }

    QueryResult createScan(Relation relation, List<ColumnDefinition> definitions) {
        List<ColumnReference> columns = new ArrayList<>();
        List<Field> fields = new ArrayList<>();
        for (ColumnDefinition definition : definitions) {
            ColumnReference column = context.allocator.createColumn(definition.type());
            columns.add(column);
            fields.add(new Field(definition.name(), column));
            if (relation instanceof TableDefinition table) {
                context.storedColumns.put(
                        column, new OutputColumn(definition.name(), definition.type(), table.id(), definition.id()));
            }
        }
        return new QueryResult(new QueryNode.Scan(relation, definitions, columns), fields, List.of());
    }

    private QueryResult expandView(ViewDefinition view) {
        QueryResult result;
        try {
            result = new QueryAnalyzer(context)
                    .analyzeTypedQuery((Query) SqlParser.parseStatement(view.querySql()), Scope.createRoot(view));
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0).withContext("view " + view.name()), exception);
        }
        List<Field> fields =
                result.fields().stream().limit(view.columns().size()).toList();
        return new QueryResult(
                result.node(),
                Field.renameFields(
                        fields,
                        view.columns().stream().map(ColumnDefinition::name).toList(),
                        view.name().name()),
                result.ordering());
    }
}
