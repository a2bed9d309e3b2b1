package gangway.coordinator.pgcatalog;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.coordinator.audit.AuditTables;
import gangway.coordinator.pgcatalog.CatalogObjects.ColumnEntry;
import gangway.coordinator.pgcatalog.CatalogObjects.RelationEntry;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.TypeNames;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.TypeName;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates the functions that look up catalog objects, for one statement. The function registry declares their signatures. */
public final class CatalogFunctions {

    private final CatalogView view;
    private final CatalogObjects objects;
    private final Supplier<Map<Integer, RelationEntry>> relationsByHashedOid;
    private final Supplier<Map<Integer, FunctionRows>> functionsByOid;
    private final Supplier<Map<Integer, ConstraintRows.ConstraintEntry>> constraintsByOid;
    private final Supplier<Map<Integer, ConstraintRows.ConstraintEntry>> keysByIndexOid;
    private final Supplier<Map<Integer, String>> schemasByOid;
    private final Supplier<Map<Integer, String>> rolesByOid;

    public CatalogFunctions(CatalogView view) {
        this.view = view;
        objects = new CatalogObjects(view.createScanRequest());
        relationsByHashedOid =
                createIndex(() -> objects.listRelations(oid -> Oids.unpackRelationId(oid) == null), RelationEntry::oid);
        functionsByOid = createIndex(() -> FunctionRows.listFunctions(objects), FunctionRows::getOid);
        constraintsByOid = createIndex(
                () -> ConstraintRows.listEntries(objects, objects.listRelations()),
                ConstraintRows.ConstraintEntry::getOid);
        keysByIndexOid = createIndex(
                () -> constraintsByOid.get().values().stream().filter(ConstraintRows.ConstraintEntry::isIndex),
                ConstraintRows.ConstraintEntry::getIndexOid);
        schemasByOid = createIndex(objects::listSchemas, name -> Oids.getSchemaOid(objects.getCatalog(), name));
        rolesByOid = createIndex(objects::listRoles, name -> Oids.getRoleOid(objects.getCatalog(), name));
    }

    private static <T> Supplier<Map<Integer, T>> createIndex(
            Supplier<Stream<T>> elements, Function<T, Integer> oidGetter) {
        return Suppliers.memoize(
                () -> elements.get().collect(Collectors.toMap(oidGetter, element -> element, (first, _) -> first)));
    }

    public @Nullable Object callFunction(String name, FunctionArguments arguments) {
        Object result = evaluateFunction(name, arguments).orElse(null);
        return result instanceof Integer number ? Long.valueOf(number) : result;
    }

    private Optional<?> evaluateFunction(String name, FunctionArguments arguments) {
        return switch (name) {
            case "format_type" ->
                arguments.isNull(0)
                        ? Optional.empty()
                        : Optional.of(formatType(arguments.getInt(0), arguments.isNull(1) ? -1 : arguments.getInt(1)));
            case "to_regclass", "to_regtype", "to_regnamespace", "to_regrole" ->
                findOid(name.substring("to_".length()), arguments.getString(0));
            case "regclassin", "regtypein", "regnamespacein", "regrolein", "regprocin" ->
                Optional.of(requireOid(name.substring(0, name.length() - "in".length()), arguments.getString(0)));
            case "regclassout", "regtypeout", "regnamespaceout", "regroleout", "regprocout" ->
                findName(name.substring(0, name.length() - "out".length()), arguments.getInt(0))
                        .or(() -> Optional.of(arguments.getLong(0) == 0 ? "-" : Long.toString(arguments.getLong(0))));
            case "pg_get_userbyid" ->
                Optional.of(rolesByOid
                        .get()
                        .getOrDefault(arguments.getInt(0), "unknown (OID=%s)".formatted(arguments.getLong(0))));
            case "gangway_is_administrator" ->
                Optional.of(view.getAccess().identity().isAdministrator());
            case "gangway_team_key" ->
                Optional.ofNullable(view.getCatalog()
                                .teams()
                                .get(view.getAccess().identity().team()))
                        .map(team -> AuditTables.formatTeamKey(team.name(), team.creationVersion()));
            case "gangway_user_key" ->
                Optional.of(AuditTables.formatUserKey(
                        view.getAccess().identity().userName(),
                        view.getAccess().identity().userId()));
            case "pg_table_is_visible" -> findRelation(arguments).map(this::isVisible);
            case "pg_type_is_visible" ->
                PostgresTypes.findType(arguments.getInt(0)).map(_ -> true);
            case "pg_collation_is_visible" ->
                Optional.of(true).filter(_ -> arguments.getInt(0) == Oids.DEFAULT_COLLATION);
            case "pg_my_temp_schema" ->
                Optional.of(
                        view.hasSchema(view.getTemporarySchema())
                                ? Oids.getSchemaOid(objects.getCatalog(), view.getTemporarySchema())
                                : 0);
            case "pg_is_other_temp_schema" ->
                findSchema(arguments)
                        .map(schema ->
                                CatalogView.isTemporarySchema(schema) && !schema.equals(view.getTemporarySchema()));
            case "pg_function_is_visible" ->
                FunctionEntry.findEntry(arguments.getInt(0))
                        .map(_ -> true)
                        .or(() -> findFunction(arguments)
                                .map(function -> view.getSearchPath()
                                        .contains(function.getName().schema())));
            case "pg_get_function_arguments", "pg_get_function_identity_arguments" ->
                FunctionEntry.findEntry(arguments.getInt(0))
                        .map(FunctionEntry::formatArguments)
                        .or(() -> findFunction(arguments)
                                .map(function -> function.formatArguments(!name.contains("identity"))));
            case "pg_get_function_result" ->
                FunctionEntry.findEntry(arguments.getInt(0))
                        .map(FunctionEntry::formatResult)
                        .or(() -> findFunction(arguments).map(FunctionRows::formatResult));
            case "pg_get_functiondef" -> findFunction(arguments).flatMap(FunctionRows::formatDefinition);
            case "pg_get_function_sqlbody" -> findFunction(arguments).flatMap(FunctionRows::formatSqlBody);
            case "pg_get_constraintdef" ->
                Optional.ofNullable(constraintsByOid.get().get(arguments.getInt(0)))
                        .map(entry ->
                                entry.formatDefinition(table -> findName("regclass", Oids.getRelationOid(table.id()))
                                        .orElseThrow()));
            case "pg_get_indexdef" ->
                Optional.ofNullable(keysByIndexOid.get().get(arguments.getInt(0)))
                        .map(entry -> entry.formatIndex(arguments.getCount() > 1 ? arguments.getInt(1) : 0));
            case "pg_get_serial_sequence" ->
                findRelation(arguments)
                        .map(RelationEntry::relation)
                        .map(relation -> SequenceRows.findSequence(
                                relation,
                                relation.columns()
                                        .get(CatalogView.requireColumnIndex(relation, arguments.getString(1)))))
                        .map(SequenceRows.SequenceEntry::formatName);
            case "pg_get_expr" -> Optional.of(arguments.getString(0));
            // pg_dump removes the last character, which is a semicolon in PostgreSQL.
            case "pg_get_viewdef" ->
                findRelation(arguments)
                        .map(entry -> entry.findViewSql(view.createScanRequest()))
                        .map(sql -> sql + ";");
            case "pg_relation_is_publishable" -> findRelation(arguments).map(_ -> false);
            case "pg_encoding_to_char" -> Optional.of(arguments.getInt(0) == ServerRows.UTF8_ENCODING ? "UTF8" : "");
            case "obj_description" ->
                findRelation(arguments)
                        .map(RelationEntry::attributes)
                        .or(() -> findFunction(arguments)
                                .map(function -> function.stored().attributes()))
                        .or(() -> findSchema(arguments).map(objects::getSchemaAttributes))
                        .map(RelationRows::findComment);
            case "col_description" ->
                findRelation(arguments)
                        .flatMap(entry -> entry.listColumns()
                                .filter(column -> column.number() == arguments.getInt(1))
                                .findFirst())
                        .map(ColumnEntry::findComment);
            case "has_table_privilege", "has_any_column_privilege" ->
                checkTablePrivilege(PrivilegeQuestion.parseArguments(view.getAccess(), arguments, 2));
            case "has_column_privilege" -> {
                PrivilegeQuestion question = PrivilegeQuestion.parseArguments(view.getAccess(), arguments, 3);
                if (question.arguments().isString(1)) {
                    findRelation(question.arguments())
                            .ifPresent(entry -> CatalogView.requireColumnIndex(
                                    entry.relation(), question.arguments().getString(1)));
                }
                yield checkTablePrivilege(question);
            }
            case "has_schema_privilege" -> {
                PrivilegeQuestion question = PrivilegeQuestion.parseArguments(view.getAccess(), arguments, 2);
                yield findSchema(question.arguments())
                        .map(schema -> question.hasAnyPrivilege(
                                (access, privilege) -> access.hasSchemaPrivilege(schema, privilege)));
            }
            case "has_database_privilege" -> {
                PrivilegeQuestion question = PrivilegeQuestion.parseArguments(view.getAccess(), arguments, 2);
                yield Optional.of(!Ascii.equalsIgnoreCase(question.arguments().getString(1), "create")
                        || question.access().canCreateAnySchema());
            }
            case "pg_has_role" -> {
                PrivilegeQuestion question = PrivilegeQuestion.parseArguments(view.getAccess(), arguments, 2);
                FunctionArguments role = question.arguments();
                yield Optional.ofNullable(
                                role.isString(0)
                                        ? role.getString(0)
                                        : rolesByOid.get().get(role.getInt(0)))
                        .map(question.access()::hasRole);
            }
            case "txid_current" -> Optional.of(view.getCatalog().version());
            case "age" -> Optional.of(Ints.saturatedCast(view.getCatalog().version() - arguments.getLong(0)));
            case "pg_is_in_recovery" -> Optional.of(false);
            case "pg_postmaster_start_time" ->
                Optional.of(TimeUnit.MILLISECONDS.toMicros(
                        ManagementFactory.getRuntimeMXBean().getStartTime()));
            // An access list holds only explicit grants, so the default list is empty. Only a function starts with one.
            case "acldefault" ->
                Optional.of(
                        arguments.getString(0).equals("f")
                                ? FunctionRows.formatDefaultAccessList(
                                        rolesByOid.get().getOrDefault(arguments.getInt(1), ""))
                                : List.of());
            case "pg_indexes_size" -> findRelation(arguments).map(_ -> 0);
            case "pg_tablespace_location" -> Optional.of("");
            case "pg_database_size" ->
                Optional.of(objects.listRelations()
                        .filter(RelationEntry::isReadable)
                        .mapToLong(this::countStoredBytes)
                        .sum());
            case "pg_relation_size" ->
                findRelation(arguments).filter(RelationEntry::isReadable).map(this::countStoredBytes);
            // No object of these kinds exists, and PostgreSQL returns NULL for an identifier that names none.
            case "pg_get_partkeydef",
                    "pg_get_ruledef",
                    "pg_get_statisticsobjdef_columns",
                    "pg_get_triggerdef",
                    "pg_partition_ancestors",
                    "shobj_description" -> Optional.empty();
            default -> throw SqlException.createUnsupported("function " + name);
        };
    }

    /** Finds the relation that the first argument identifies, by name or by identifier. */
    private Optional<RelationEntry> findRelation(FunctionArguments arguments) {
        return findRelation(
                arguments.isString(0) ? requireOid("regclass", arguments.getString(0)) : arguments.getInt(0));
    }

    private Optional<RelationEntry> findRelation(int oid) {
        return Optional.ofNullable(objects.findPackedRelation(oid))
                .or(() -> Optional.ofNullable(relationsByHashedOid.get().get(oid)));
    }

    private Optional<FunctionRows> findFunction(FunctionArguments arguments) {
        return arguments.isString(0)
                ? Optional.empty()
                : Optional.ofNullable(functionsByOid.get().get(arguments.getInt(0)));
    }

    private Optional<String> findSchema(FunctionArguments arguments) {
        return Optional.ofNullable(schemasByOid
                .get()
                .get(arguments.isString(0) ? requireOid("regnamespace", arguments.getString(0)) : arguments.getInt(0)));
    }

    private int requireOid(String identifierType, String text) {
        return Optional.ofNullable(Ints.tryParse(text))
                .or(() -> findOid(identifierType, text))
                .orElseThrow(() -> switch (identifierType) {
                    case "regclass" ->
                        new SqlException(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(text));
                    case "regnamespace" ->
                        new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(text));
                    default ->
                        new SqlException(
                                SqlState.UNDEFINED_OBJECT,
                                "%s \"%s\" does not exist".formatted(identifierType.substring("reg".length()), text));
                });
    }

    private Optional<Integer> findIndexOid(ObjectName name) {
        return Optional.ofNullable(view.searchTable(
                        name,
                        table -> Iterables.any(
                                table.constraints(),
                                constraint -> constraint.name().equals(name.getName())
                                        && (constraint instanceof TableConstraint.Key
                                                || constraint instanceof TableConstraint.Index))))
                .map(table -> Oids.getNamedPartOid(
                        view.getCatalog(), Oids.getRelationOid(table.id()), "index", name.getName()));
    }

    private Optional<Integer> findOid(String identifierType, String text) {
        if (identifierType.equals("regtype")) {
            return findType(SqlParser.parseTypeName(text)).map(DataType::getOid);
        }
        ObjectName name = SqlParser.parseQualifiedName(text);
        return switch (identifierType) {
            case "regclass" ->
                Optional.ofNullable(view.searchRelation(name))
                        .map(relation -> Oids.getRelationOid(view.getCatalog(), relation.name()))
                        .or(() -> SequenceRows.findSequence(view, name).map(entry -> entry.getOid(view.getCatalog())))
                        .or(() -> findIndexOid(name));
            case "regnamespace" ->
                Optional.of(Oids.getSchemaOid(objects.getCatalog(), name.getName()))
                        .filter(schemasByOid.get()::containsKey);
            case "regrole" ->
                Optional.of(Oids.getRoleOid(objects.getCatalog(), name.getName()))
                        .filter(rolesByOid.get()::containsKey);
            default ->
                (name.getQualifier() == null ? view.getSearchPath() : List.of(name.getQualifier()))
                        .stream()
                                .flatMap(schema ->
                                        view.listFunctions(new QualifiedName(schema, name.getName())).stream())
                                .map(function -> Oids.getRelationOid(function.id()))
                                .findFirst()
                                .or(() -> Optional.of(Oids.getFunctionOid(name.getName())));
        };
    }

    private static Optional<DataType> findType(TypeName name) {
        try {
            return Optional.of(TypeNames.resolveType(name));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private Optional<String> findName(String identifierType, int oid) {
        return switch (identifierType) {
            case "regclass" ->
                findRelation(oid)
                        .map(entry -> (isVisible(entry) ? "" : Identifiers.quoteIfNeeded(entry.getSchema()) + ".")
                                + Identifiers.quoteIfNeeded(entry.getName()))
                        .or(() -> Optional.ofNullable(keysByIndexOid.get().get(oid))
                                .map(key -> Identifiers.quoteIfNeeded(
                                        key.constraint().name())))
                        .or(() -> SequenceRows.findSequence(view.getCatalog(), oid)
                                .map(SequenceRows.SequenceEntry::formatName));
            case "regtype" -> PostgresTypes.findType(oid).map(DataType::toString);
            case "regnamespace" ->
                Optional.ofNullable(schemasByOid.get().get(oid)).map(Identifiers::quoteIfNeeded);
            case "regrole" -> Optional.ofNullable(rolesByOid.get().get(oid)).map(Identifiers::quoteIfNeeded);
            default ->
                FunctionEntry.findName(oid)
                        .or(() -> Optional.ofNullable(functionsByOid.get().get(oid))
                                .map(function -> function.getName().name()))
                        .map(Identifiers::quoteIfNeeded);
        };
    }

    private boolean isVisible(RelationEntry entry) {
        return entry.relation().equals(view.searchRelation(new ObjectName(List.of(entry.getName()), 0)));
    }

    /** Returns the size of one replica of each shard. */
    private long countStoredBytes(RelationEntry entry) {
        return entry.relation() instanceof TableDefinition table
                ? view.getCatalog().getTable(table.id()).writes().getByteCount()
                : 0;
    }

    /** Privileges apply to whole tables, so this also answers for a column. */
    private Optional<Boolean> checkTablePrivilege(PrivilegeQuestion question) {
        return findRelation(question.arguments())
                .map(entry -> question.hasAnyPrivilege(
                        (access, privilege) -> access.hasPrivilege(entry.relation(), privilege)));
    }

    private static String formatType(int oid, int modifier) {
        if (oid == TypeKind.CHAR.getOid() && modifier == -1) {
            return TypeKind.CHAR.getCatalogName(); // As a type name, "character" means character(1).
        }
        return PostgresTypes.findType(oid)
                // The precision of a time precedes the words about its zone.
                .map(type -> PostgresTypes.applyModifier(type, modifier)
                        .toString()
                        .replaceFirst("( with(?:out)? time zone)(\\(\\d+\\))", "$2$1"))
                .or(() -> FunctionEntry.findPseudoTypeName(oid))
                .orElse(oid == 0 ? "-" : "???");
    }
}
