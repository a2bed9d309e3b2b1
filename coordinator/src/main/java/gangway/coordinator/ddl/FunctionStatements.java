package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.expression.Checkpoints;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.FunctionBodyAnalyzer;
import gangway.sql.analysis.StoredFunctions;
import gangway.sql.analysis.TypeNames;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SchemaStatement.FunctionName;
import gangway.sql.syntax.SchemaStatement.FunctionParameter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs one statement that defines a SQL function. */
public final class FunctionStatements {
    private static final int MAX_PARAMETER_COUNT = 100;

    private final SessionState session;
    private final QueryRunner queries;
    private final Transaction transaction;
    private final CatalogView view;

    FunctionStatements(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        transaction = session.getTransaction();
        view = session.getCatalogView();
    }

    /** Returns the command tag. */
    String executeStatement(SchemaStatement.FunctionStatement statement) {
        return switch (statement) {
            case SchemaStatement.CreateFunction create -> createFunction(create);
            case SchemaStatement.DropFunction drop -> dropFunctions(drop);
            case SchemaStatement.AlterFunction(FunctionName name, AlterAction action) ->
                alterFunction(requireOwnedFunction(name), action);
            case SchemaStatement.CommentOnFunction(FunctionName name, String text) -> {
                transaction.addChange(new CatalogChange.AlterRelationAttributes(
                        requireOwnedFunction(name).id(),
                        new AttributeChange.SetComment(ObjectAttributes.WHOLE_OBJECT, Strings.emptyToNull(text))));
                yield "COMMENT";
            }
        };
    }

    private String createFunction(SchemaStatement.CreateFunction statement) {
        RelationCreator creator = new RelationCreator(session, queries);
        QualifiedName name = creator.resolveNewName(statement.name(), /* isTemporary= */ false);
        if (CatalogView.isTemporarySchema(name.schema())) {
            throw SqlException.createUnsupported("a temporary function");
        }
        Relation resultRelation = findResultRelation(statement);
        FunctionHeader header = new FunctionHeader(
                resolveParameters(statement.parameters()),
                resultRelation == null ? statement.result() : FunctionHeader.Result.TABLE,
                statement.isStrict(),
                statement.hasStringBody() && statement.searchPath() == null,
                statement.volatility(),
                null);
        if (FunctionRegistry.acceptsCall(name.name(), header.getParameterTypes())) {
            throw new SqlException(
                    SqlState.DUPLICATE_FUNCTION,
                    "the built-in function %s already accepts these argument types".formatted(name.name()),
                    "Give the function another name.");
        }
        QualifiedName signature = FunctionHeader.formatSignature(name, header.getParameterTypes());
        ViewDefinition old = ViewDefinition.isFunction(view.findRelation(signature))
                ? (ViewDefinition) view.findRelation(signature)
                : null;
        List<String> pathSetting =
                statement.searchPath() == null ? null : removeTemporarySchemas(statement.searchPath());
        if (old == null) {
            new FunctionBinder(session).bindOldCallers(name.name());
        }
        ViewDefinition written = new ViewDefinition(
                old == null ? creator.allocateRelationId() : old.id(),
                signature,
                resolveColumns(statement.columns(), resultRelation),
                statement.querySql(),
                // As in PostgreSQL, the setting does not apply to the names of a RETURN body. Cluster version 1 can
                // store only one path.
                pathSetting != null && (statement.hasStringBody() || !ClusterVersion.isActive(2))
                        ? pathSetting
                        : removeTemporarySchemas(view.getExplicitSearchPath()),
                List.of(),
                List.of(),
                List.of(),
                null,
                header);
        ViewDefinition function = new FunctionBinder(session)
                .bindFunction(written, !statement.hasStringBody(), pathSetting, resultRelation);
        if (old == null) {
            transaction.addChange(new CatalogChange.CreateView(
                    function, view.getAccess().identity().team()));
            transaction.addChange(new CatalogChange.AlterRelationAttributes(
                    function.id(),
                    new AttributeChange.GrantPrivileges(ObjectAttributes.PUBLIC, Set.of(Privilege.SELECT))));
        } else {
            checkReplacement(old, function, statement.orReplace());
            transaction.addChange(new CatalogChange.AlterView(function));
        }
        if (view.checksFunctionBodies()) {
            CatalogView newView = session.getCatalogView();
            Checkpoints.runWithContext(
                    queries.createContext(newView),
                    () -> FunctionBodyAnalyzer.validateFunction(function, newView, view.getSearchPath()));
        }
        return "CREATE FUNCTION";
    }

    private static List<String> removeTemporarySchemas(List<String> path) {
        return path.stream()
                .filter(schema -> !schema.isEmpty() && !CatalogView.isTemporarySchema(schema))
                .toList();
    }

    /** Returns the relation of {@code RETURNS SETOF relation}. */
    private @Nullable Relation findResultRelation(SchemaStatement.CreateFunction statement) {
        if (statement.resultRelation() != null) {
            return view.requireRelation(statement.resultRelation());
        }
        var type = statement.columns().getFirst().type();
        return statement.result() == FunctionHeader.Result.SET_OF_VALUES && !TypeNames.isBuiltIn(type)
                ? view.searchRelation(new ObjectName(List.of(type.name()), type.position()))
                : null;
    }

    private static List<ColumnDefinition> resolveColumns(
            List<FunctionParameter> declared, @Nullable Relation relation) {
        List<ColumnDefinition> columns = new ArrayList<>();
        if (relation == null) {
            declared.forEach(column ->
                    columns.add(new ColumnDefinition(columns.size(), column.name(), resolveType(column), true)));
        } else {
            for (ColumnDefinition column : StoredFunctions.deriveColumns(relation)) {
                columns.add(
                        ClusterVersion.isActive(2)
                                ? column
                                : new ColumnDefinition(columns.size(), column.name(), column.type(), true));
            }
        }
        TableDefinitions.checkColumns(columns);
        return List.copyOf(columns);
    }

    private static List<FunctionHeader.Parameter> resolveParameters(List<FunctionParameter> declared) {
        if (declared.size() > MAX_PARAMETER_COUNT) {
            throw createDefinitionError("a function can have at most %s parameters".formatted(MAX_PARAMETER_COUNT));
        }
        Set<String> names = new HashSet<>();
        boolean hasDefault = false;
        for (FunctionParameter parameter : declared) {
            if (!parameter.name().isEmpty() && !names.add(parameter.name())) {
                throw createDefinitionError("parameter name \"%s\" used more than once".formatted(parameter.name()));
            }
            if (hasDefault && parameter.defaultText() == null) {
                throw createDefinitionError("each parameter after one with a default value also needs a default");
            }
            hasDefault = parameter.defaultText() != null;
        }
        return declared.stream()
                .map(parameter ->
                        new FunctionHeader.Parameter(parameter.name(), resolveType(parameter), parameter.defaultText()))
                .toList();
    }

    /** As in PostgreSQL, a function ignores the length, precision and scale of its types. */
    private static DataType resolveType(FunctionParameter parameter) {
        return TypeCoercion.removeModifiers(TypeNames.resolveType(parameter.type()));
    }

    /** The views that call the function must stay valid. */
    private void checkReplacement(ViewDefinition old, ViewDefinition function, boolean orReplace) {
        if (!orReplace) {
            throw new SqlException(
                    SqlState.DUPLICATE_FUNCTION,
                    "function %s already exists".formatted(old.name().name()));
        }
        view.getAccess().requireOwner(old);
        FunctionHeader oldHeader = requireNonNull(old.function());
        FunctionHeader header = requireNonNull(function.function());
        if (oldHeader.result() != header.result() || !keepsColumns(old, function)) {
            throw createDefinitionError("cannot change return type of existing function");
        }
        Streams.forEachPair(
                oldHeader.parameters().stream(), header.parameters().stream(), (oldParameter, parameter) -> {
                    if (!oldParameter.name().isEmpty() && !oldParameter.name().equals(parameter.name())) {
                        throw createDefinitionError(
                                "cannot change name of input parameter \"%s\"".formatted(oldParameter.name()));
                    }
                    if (oldParameter.defaultSql() != null && parameter.defaultSql() == null) {
                        throw createDefinitionError("cannot remove parameter defaults from existing function");
                    }
                });
    }

    private boolean keepsColumns(ViewDefinition old, ViewDefinition function) {
        FunctionHeader header = requireNonNull(function.function());
        if (header.result() != FunctionHeader.Result.TABLE) {
            return old.getColumnTypes().equals(function.getColumnTypes());
        }
        ViewDefinition current = StoredFunctions.withCurrentColumns(old, view::findRelation);
        if (!DropPlanner.findDependentViews(view.getCatalog(), old.name()).isEmpty()) {
            // The dependents find the columns by their ids.
            return current.columns().equals(function.columns());
        }
        // Without a binding, the old function may have the earlier columns of the relation that both return.
        return (requireNonNull(old.function()).binding() == null
                        && header.binding() != null
                        && header.binding().resultRelation() != null)
                || (current.getColumnTypes().equals(function.getColumnTypes())
                        && Lists.transform(current.columns(), ColumnDefinition::name)
                                .equals(Lists.transform(function.columns(), ColumnDefinition::name)));
    }

    private String dropFunctions(SchemaStatement.DropFunction statement) {
        Set<QualifiedName> signatures = new LinkedHashSet<>();
        for (FunctionName name : statement.names()) {
            if (statement.ifExists() && findFunction(view, name) == null) {
                session.sendNotice("function %s does not exist, skipping".formatted(name.name()));
            } else {
                signatures.add(requireOwnedFunction(name).name());
            }
        }
        DropPlanner.planRelationDrops(view.getCatalog(), signatures, statement.isCascade())
                .forEach(transaction::addChange);
        return "DROP FUNCTION";
    }

    private String alterFunction(ViewDefinition function, AlterAction action) {
        AlterAction step = action;
        if (action instanceof AlterAction.Rename(String newName)) {
            // The function's name is also that of a result column in the text of a view.
            List<ViewDefinition> dependents =
                    DropPlanner.findDependentViews(view.getCatalog(), function.name()).stream()
                            .filter(dependent -> dependent.function() == null)
                            .toList();
            if (!dependents.isEmpty()) {
                throw SqlException.createUnsupported("renaming a function that the view %s calls"
                        .formatted(dependents.getFirst().name()));
            }
            step = new AlterAction.Rename(FunctionHeader.formatSignature(
                            new QualifiedName(function.name().schema(), newName),
                            requireNonNull(function.function()).getParameterTypes())
                    .name());
        }
        if (!(action instanceof AlterAction.SetOwner)) {
            new FunctionBinder(session)
                    .bindOldCallers(
                            action instanceof AlterAction.Rename(String newName)
                                    ? newName
                                    : FunctionHeader.removeParameterTypes(function.name())
                                            .name());
        }
        CatalogView newView = session.getCatalogView();
        new RelationEditor(session, queries)
                .applyStep(newView, requireNonNull(newView.findRelation(function.name())), List.of(step));
        return "ALTER FUNCTION";
    }

    private ViewDefinition requireOwnedFunction(FunctionName name) {
        ViewDefinition function = requireFunction(view, name);
        view.getAccess().requireOwner(function);
        return function;
    }

    public static ViewDefinition requireFunction(CatalogView view, FunctionName name) {
        ViewDefinition function = findFunction(view, name);
        if (function == null) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function %s does not exist".formatted(name.name()));
        }
        return function;
    }

    private static @Nullable ViewDefinition findFunction(CatalogView view, FunctionName name) {
        String qualifier = CatalogView.getSchemaQualifier(name.name());
        for (String schema : qualifier == null ? view.getSearchPath() : List.of(qualifier)) {
            List<ViewDefinition> matches = view
                    .listFunctions(new QualifiedName(schema, name.name().getName()))
                    .stream()
                    .filter(function -> name.parameters() == null
                            || requireNonNull(function.function())
                                    .getParameterTypes()
                                    .equals(Lists.transform(name.parameters(), FunctionStatements::resolveType)))
                    .toList();
            if (matches.size() > 1) {
                throw new SqlException(
                        SqlState.AMBIGUOUS_FUNCTION,
                        "function name \"%s\" is not unique".formatted(name.name()),
                        "Add the list of its parameter types.");
            }
            if (!matches.isEmpty()) {
                return matches.getFirst();
            }
        }
        return null;
    }

    private static SqlException createDefinitionError(String message) {
        return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
    }
}
