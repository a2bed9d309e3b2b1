package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.View;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.StoredFunctions;
import gangway.sql.analysis.StoredTexts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes one SQL function for the system catalogs. Its body is shown only to those who may call it. */
record FunctionRows(CatalogObjects objects, View stored) {
    private static final int RECORD_TYPE_OID = 2249;

    static Stream<FunctionRows> listFunctions(CatalogObjects objects) {
        return objects.getCatalog().views().values().stream()
                .filter(view -> view.definition().function() != null)
                .map(view -> new FunctionRows(objects, view));
    }

    int getOid() {
        return Oids.getRelationOid(stored.definition().id());
    }

    QualifiedName getName() {
        return FunctionHeader.removeParameterTypes(stored.definition().name());
    }

    CatalogRow createProcedureRow() {
        FunctionHeader header = getHeader();
        List<String> names = Lists.transform(header.parameters(), FunctionHeader.Parameter::name);
        return new CatalogRow()
                .set("oid", getOid())
                .set("proname", getName().name())
                .set(
                        "pronamespace",
                        Oids.getSchemaOid(objects.getCatalog(), getName().schema()))
                .set(
                        "proowner",
                        Oids.getRoleOid(
                                objects.getCatalog(), stored.attributes().owner()))
                .set("prolang", Oids.SQL_LANGUAGE)
                .set("procost", 100.0)
                .set("prorows", header.result() == FunctionHeader.Result.VALUE ? 0.0 : 1000.0)
                .set("prokind", "f")
                .set("proisstrict", header.isStrict())
                .set("proretset", header.result() != FunctionHeader.Result.VALUE)
                .set("provolatile", Ascii.toLowerCase(header.volatility().name().substring(0, 1)))
                .set("proparallel", "u")
                .set("pronargs", names.size())
                .set(
                        "pronargdefaults",
                        header.parameters().stream()
                                .filter(parameter -> parameter.defaultSql() != null)
                                .count())
                .set(
                        "prorettype",
                        header.result() == FunctionHeader.Result.TABLE
                                ? RECORD_TYPE_OID
                                : getResultType().getOid())
                .set(
                        "proargtypes",
                        header.getParameterTypes().stream()
                                .map(type -> (long) type.getOid())
                                .toList())
                .set("proargnames", names.stream().allMatch(String::isEmpty) ? null : List.copyOf(names))
                .set("proacl", formatAccessList())
                .set("prosrc", findBody().orElse(""))
                .set(
                        "proconfig",
                        formatSearchPath()
                                .map(path -> List.of("search_path=" + path))
                                .orElse(null));
    }

    CatalogRow createRoutineRow() {
        return new CatalogRow()
                .set("specific_catalog", CatalogView.DATABASE_NAME)
                .set("specific_schema", getName().schema())
                .set("specific_name", getName().name() + "_" + getOid())
                .set("routine_catalog", CatalogView.DATABASE_NAME)
                .set("routine_schema", getName().schema())
                .set("routine_name", getName().name())
                .set("routine_type", "FUNCTION")
                .set(
                        "data_type",
                        getHeader().result() == FunctionHeader.Result.TABLE
                                ? "record"
                                : getResultType().toString())
                .set("routine_body", "SQL")
                .set("routine_definition", findBody().orElse(null))
                .set("external_language", "SQL");
    }

    String formatArguments(boolean includesDefaults) {
        return getHeader().parameters().stream()
                .map(parameter -> (parameter.name().isEmpty() ? "" : Identifiers.quoteIfNeeded(parameter.name()) + " ")
                        + parameter.type()
                        + (includesDefaults
                                        && parameter.defaultSql() != null
                                        && findBody().isPresent()
                                ? " DEFAULT " + parameter.defaultSql()
                                : ""))
                .collect(Collectors.joining(", "));
    }

    String formatResult() {
        return switch (getHeader().result()) {
            case VALUE -> getResultType().toString();
            case SET_OF_VALUES -> "SETOF " + getResultType();
            case TABLE -> {
                Relation relation =
                        StoredFunctions.findResultRelation(stored.definition(), objects.request()::findRelation);
                yield relation != null
                        ? "SETOF " + Identifiers.quoteIfNeeded(relation.name().schema()) + "."
                                + Identifiers.quoteIfNeeded(relation.name().name())
                        : stored.definition().columns().stream()
                                .map(column -> Identifiers.quoteIfNeeded(column.name()) + " " + column.type())
                                .collect(Collectors.joining(", ", "TABLE(", ")"));
            }
        };
    }

    Optional<String> formatDefinition() {
        FunctionHeader header = getHeader();
        return findBody()
                .map(body -> "CREATE OR REPLACE FUNCTION %s(%s)\n RETURNS %s\n LANGUAGE sql\n %s%s%s\n%s\n"
                        .formatted(
                                Identifiers.quoteName(getName()),
                                formatArguments(/* includesDefaults= */ true),
                                formatResult(),
                                header.volatility(),
                                header.isStrict() ? " STRICT" : "",
                                formatSearchPath()
                                        .map(path -> "\n SET search_path TO " + path)
                                        .orElse(""),
                                formatSqlBody().orElse("AS '%s'".formatted(body.replace("'", "''")))));
    }

    /** Returns the {@code RETURN} clause, unless the function can be shown only with a string body. */
    Optional<String> formatSqlBody() {
        return findBody().flatMap(_ -> formatReturnExpression()).map(expression -> "RETURN " + expression);
    }

    private Optional<String> formatReturnExpression() {
        return Optional.ofNullable(StoredTexts.formatReturnBody(
                stored.definition(), objects.request()::findRelation, Identifiers::quoteIfNeeded));
    }

    /** {@code pg_dump} creates a function after its dependencies. */
    static Stream<CatalogRow> listDependencies(CatalogObjects objects) {
        return listFunctions(objects)
                .flatMap(function -> function.stored.definition().dependencies().stream()
                        .map(name -> RelationRows.createDependency(objects, "pg_proc", function.getOid(), name, "n")));
    }

    /** Returns null for the default, which lets everyone call the function. The catalog stores {@code EXECUTE} as {@code SELECT}. */
    private @Nullable List<String> formatAccessList() {
        ObjectAttributes attributes = stored.attributes();
        Map<String, Set<Privilege>> holders = DefaultPrivileges.listHolders(attributes, Set.of(Privilege.SELECT));
        return holders.keySet().equals(Set.of(attributes.owner(), ObjectAttributes.PUBLIC))
                ? null
                : formatGrants(holders, attributes.owner());
    }

    static List<String> formatDefaultAccessList(String owner) {
        return formatGrants(Maps.toMap(List.of(ObjectAttributes.PUBLIC, owner), _ -> Set.of(Privilege.SELECT)), owner);
    }

    private static List<String> formatGrants(Map<String, Set<Privilege>> holders, String owner) {
        return RelationRows.formatItems(holders, owner).stream()
                .map(item -> item.replace("=r/", "=X/"))
                .toList();
    }

    /** A {@code RETURN} body that is shown as a string needs the path of its creation. */
    private Optional<String> formatSearchPath() {
        ViewDefinition function = stored.definition();
        List<String> schemas =
                getHeader().usesCallerPath() || formatReturnExpression().isPresent()
                        ? StoredFunctions.findPathSetting(function)
                        : function.searchPath();
        return Optional.ofNullable(schemas)
                .map(path -> path.isEmpty()
                        ? CatalogView.SYSTEM_SCHEMA
                        : path.stream().map(Identifiers::quoteIfNeeded).collect(Collectors.joining(", ")));
    }

    private Optional<String> findBody() {
        ViewDefinition function = stored.definition();
        return Optional.of(function.querySql())
                .filter(_ -> objects.request().access().hasPrivilege(function, Privilege.SELECT));
    }

    private FunctionHeader getHeader() {
        return requireNonNull(stored.definition().function());
    }

    private DataType getResultType() {
        return stored.definition().columns().getFirst().type();
    }
}
