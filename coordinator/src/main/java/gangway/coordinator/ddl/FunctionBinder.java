package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.View;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.sql.analysis.StoredFunctions;
import gangway.sql.analysis.StoredTexts;
import gangway.sql.syntax.SqlEditor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the defaults, the {@code RETURN} body and the result relation of a function, as {@link ViewCreator} binds a view. */
final class FunctionBinder {
    private final SessionState session;
    private final CatalogView view;
    private final SessionValues sessionValues;

    FunctionBinder(SessionState session) {
        this.session = session;
        view = session.getCatalogView();
        sessionValues = session.getValues(view.getExplicitSearchPath());
    }

    /** Returns the form in which the catalog stores {@code written}, which has no binding yet. */
    ViewDefinition bindFunction(
            ViewDefinition written,
            boolean hasReturnBody,
            @Nullable List<String> pathSetting,
            @Nullable Relation resultRelation) {
        FunctionHeader writtenHeader = requireNonNull(written.function());
        FunctionHeader header = writtenHeader.withParameters(
                writtenHeader.parameters().stream().map(this::bindDefault).toList());
        StoredTexts.BoundText body =
                hasReturnBody ? bindBody(written) : new StoredTexts.BoundText(written.querySql(), List.of(), List.of());
        ViewDefinition function = written.withFunction(header).withQuerySql(body.sql());
        if (!ClusterVersion.isActive(2)) {
            // Without a binding, only its text tells a string body from a RETURN body.
            return hasReturnBody || !StoredFunctions.hasReturnBody(function)
                    ? function
                    : function.withQuerySql(body.sql() + ";");
        }
        List<Relation> namedRelations = new ArrayList<>(body.regclassRelations());
        if (resultRelation != null) {
            namedRelations.add(resultRelation);
        }
        FunctionHeader.Binding binding = new FunctionHeader.Binding(
                hasReturnBody, pathSetting, resultRelation == null ? null : resultRelation.name());
        return RegclassDependencies.setDependencies(
                function.withFunction(header.withBinding(binding)),
                selectDependencies(function, body.readRelations()),
                namedRelations,
                view);
    }

    private FunctionHeader.Parameter bindDefault(FunctionHeader.Parameter parameter) {
        if (parameter.defaultSql() == null) {
            return parameter;
        }
        ColumnDefinition column = new ColumnDefinition(0, parameter.name(), parameter.type(), true)
                .withDefault(SequenceNames.qualifyNames(parameter.defaultSql(), view));
        try {
            return new FunctionHeader.Parameter(
                    parameter.name(),
                    parameter.type(),
                    StoredTexts.bindDefault(column, view::findRelation, view.getSearchPath(), sessionValues)
                            .defaultSql());
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0), exception);
        }
    }

    private StoredTexts.BoundText bindBody(ViewDefinition function) {
        try {
            return StoredTexts.bindReturnBody(
                    function.withQuerySql(SequenceNames.qualifyNames(function.querySql(), view)), view, sessionValues);
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0), exception);
        }
    }

    /**
     * A dependency restricts the DDL of its relation, so it needs the creator's privilege. If a table cannot be one, all tables resolve
     * by name, because its name could otherwise mean a dependency in a later schema of the path.
     */
    private List<Relation> selectDependencies(ViewDefinition function, List<Relation> readRelations) {
        List<Relation> callees =
                readRelations.stream().filter(ViewDefinition::isFunction).toList();
        for (Relation callee : callees) {
            view.getAccess().requirePrivilege(callee, Privilege.SELECT);
            if (!RegclassDependencies.canDependOn(function.name(), callee, view)) {
                throw SqlException.createUnsupported("the recursive SQL function " + function.name());
            }
        }
        return readRelations.stream()
                        .allMatch(relation -> relation instanceof VirtualTableDefinition
                                || (RegclassDependencies.canDependOn(function.name(), relation, view)
                                        && view.getAccess().hasPrivilege(relation, Privilege.SELECT)))
                ? readRelations
                : callees;
    }

    /** Before {@code name} gets another overload, binds the calls in the {@code RETURN} bodies that have no binding and may call it. */
    void bindOldCallers(String name) {
        if (!ClusterVersion.isActive(2)) {
            return;
        }
        for (View stored : view.getCatalog().views().values()) {
            ViewDefinition function = stored.definition();
            FunctionHeader header = function.function();
            if (header != null
                    && header.binding() == null
                    && StoredFunctions.hasReturnBody(function)
                    && new SqlEditor(function.querySql()).countTokens(name) > 0) {
                bindCalls(function, header);
            }
        }
    }

    /** The text stays, because this session's settings are not those of its creation. */
    private void bindCalls(ViewDefinition function, FunctionHeader header) {
        CatalogView current = session.getCatalogView();
        List<Relation> callees;
        try {
            callees = StoredTexts.listCallees(function, current);
        } catch (SqlException _) {
            // An invalid body has no meaning to keep.
            return;
        }
        if (!callees.isEmpty()
                && callees.stream()
                        .allMatch(callee -> RegclassDependencies.canDependOn(function.name(), callee, current))) {
            FunctionHeader.Binding binding =
                    new FunctionHeader.Binding(/* hasReturnBody= */ true, function.searchPath(), null);
            session.getTransaction()
                    .addChange(new CatalogChange.AlterView(RegclassDependencies.setDependencies(
                            function.withFunction(header.withBinding(binding)), callees, List.of(), current)));
        }
    }
}
