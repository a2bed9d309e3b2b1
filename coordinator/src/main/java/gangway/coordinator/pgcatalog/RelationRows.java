package gangway.coordinator.pgcatalog;

import static gangway.coordinator.security.DefaultPrivileges.SCHEMA_PRIVILEGES;
import static gangway.coordinator.security.DefaultPrivileges.STANDARD_TABLE_PRIVILEGES;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.coordinator.pgcatalog.CatalogObjects.RelationEntry;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the {@code pg_catalog} tables about schemas, relations and columns. */
final class RelationRows {
    private static final String PRIVILEGE_LETTER_ORDER = "arwdDUC";

    private RelationRows() {}

    static Stream<CatalogRow> listNamespaces(CatalogObjects objects) {
        return objects.listSchemas()
                .map(schema -> new CatalogRow()
                        .set("oid", Oids.getSchemaOid(objects.getCatalog(), schema))
                        .set("nspname", schema)
                        .set(
                                "nspowner",
                                Oids.getRoleOid(
                                        objects.getCatalog(),
                                        objects.getSchemaAttributes(schema).owner()))
                        .set("nspacl", formatAccessList(objects.getSchemaAttributes(schema), SCHEMA_PRIVILEGES)));
    }

    static Stream<CatalogRow> listDefaultPrivileges(CatalogObjects objects) {
        return objects.listSchemas().flatMap(schema -> {
            ObjectAttributes attributes = objects.getSchemaAttributes(schema);
            return Stream.of(formatItems(
                            DefaultPrivileges.filterGrants(attributes, STANDARD_TABLE_PRIVILEGES), attributes.owner()))
                    .filter(accessList -> !accessList.isEmpty())
                    .map(accessList -> new CatalogRow()
                            .set("oid", Oids.getSchemaOid(objects.getCatalog(), schema))
                            .set("defaclrole", Oids.getRoleOid(objects.getCatalog(), attributes.owner()))
                            .set("defaclnamespace", Oids.getSchemaOid(objects.getCatalog(), schema))
                            .set("defaclobjtype", "r")
                            .set("defaclacl", accessList));
        });
    }

    static Stream<CatalogRow> listClasses(CatalogObjects objects) {
        Set<String> columnNames = objects.request().columnNames();
        return objects.listRelations("oid")
                .map(entry -> new CatalogRow()
                        .set("oid", entry.oid())
                        .set("relname", entry.getName())
                        .set("relnamespace", Oids.getSchemaOid(objects.getCatalog(), entry.getSchema()))
                        .set(
                                "relowner",
                                Oids.getRoleOid(
                                        objects.getCatalog(), entry.attributes().owner()))
                        .set("relam", entry.isView() ? 0 : Oids.ACCESS_METHOD)
                        .set(
                                "reltuples",
                                entry.isReadable() && entry.relation() instanceof TableDefinition table
                                        ? (double) objects.getCatalog().getRowCount(table.id())
                                        : -1.0)
                        .set("relpersistence", entry.isTemporary() ? "t" : "p")
                        .set("relkind", entry.isTable() ? "r" : entry.isView() ? "v" : "m")
                        .set("relnatts", entry.relation().columns().size())
                        .set("relhasindex", ConstraintRows.hasIndex(entry.relation()))
                        .set(
                                "relchecks",
                                ConstraintRows.countConstraints(entry.relation(), TableConstraint.Check.class))
                        // psql and pg_dump look for foreign keys only in tables that have triggers.
                        .set(
                                "relhastriggers",
                                ConstraintRows.countConstraints(entry.relation(), TableConstraint.ForeignKey.class) > 0)
                        .set("relispopulated", entry.isPopulated())
                        .set("relreplident", entry.isView() ? "n" : "d")
                        .set(
                                "relacl",
                                columnNames.contains("relacl")
                                        ? formatAccessList(entry.attributes(), STANDARD_TABLE_PRIVILEGES)
                                        : null)
                        .set(
                                "reloptions",
                                columnNames.contains("reloptions") && entry.relation() instanceof TableDefinition table
                                        ? formatOptions(entry, table)
                                        : null));
    }

    static Stream<CatalogRow> listAttributes(CatalogObjects objects) {
        return objects.listRelations("attrelid")
                .flatMap(RelationEntry::listColumns)
                .map(column -> {
                    DataType type = column.definition().type();
                    return new CatalogRow()
                            .set("attrelid", column.owner().oid())
                            .set("attname", column.definition().name())
                            .set("atttypid", type.getOid())
                            .set("attlen", PostgresTypes.getLength(type))
                            .set("attnum", column.number())
                            .set("atttypmod", PostgresTypes.getModifier(type))
                            .set("attndims", type.elementType() == null ? 0 : 1)
                            .set("attstorage", "p")
                            .set("attnotnull", !column.definition().isNullable())
                            .set("atthasdef", column.findDefaultText() != null)
                            .set(
                                    "attidentity",
                                    switch (column.findIdentityKind()) {
                                        case null -> "";
                                        case "ALWAYS" -> "a";
                                        default -> "d";
                                    })
                            .set("attislocal", true)
                            .set("attcollation", PostgresTypes.getCollationOid(type));
                });
    }

    /** {@code adbin} holds SQL text, which {@code pg_get_expr} returns unchanged. */
    static Stream<CatalogRow> listDefaults(CatalogObjects objects) {
        return objects.listRelations("adrelid")
                .filter(entry -> Iterables.any(
                        entry.relation().columns(),
                        column -> SequenceRows.findDefaultText(entry.relation(), column) != null))
                .flatMap(RelationEntry::listColumns)
                .filter(column -> column.findDefaultText() != null)
                .map(column -> new CatalogRow()
                        .set(
                                "oid",
                                Oids.getPartOid(
                                        objects.getCatalog(), column.owner().oid(), column.number()))
                        .set("adrelid", column.owner().oid())
                        .set("adnum", column.number())
                        .set(
                                "adbin",
                                SequenceRows.findQualifiedDefault(
                                        objects, column.owner().relation(), column.definition())));
    }

    static Stream<CatalogRow> listNotNullConstraints(CatalogObjects objects) {
        return objects.listRelations("conrelid")
                .flatMap(RelationEntry::listColumns)
                .filter(column -> !column.definition().isNullable())
                .map(column -> new CatalogRow()
                        .set(
                                "oid",
                                Oids.getPartOid(
                                        objects.getCatalog(), column.owner().oid(), column.number()))
                        .set(
                                "conname",
                                column.owner().getName() + "_"
                                        + column.definition().name() + "_not_null")
                        .set(
                                "connamespace",
                                Oids.getSchemaOid(
                                        objects.getCatalog(), column.owner().getSchema()))
                        .set("contype", "n")
                        .set("conenforced", true)
                        .set("convalidated", true)
                        .set("conislocal", true)
                        .set("conrelid", column.owner().oid())
                        .set("conkey", List.of((long) column.number())));
    }

    static Stream<CatalogRow> listDescriptions(CatalogObjects objects) {
        int relationClass = objects.getSystemTableOid("pg_class");
        int schemaClass = objects.getSystemTableOid("pg_namespace");
        List<RelationEntry> commented = objects.listRelations("objoid")
                .filter(entry -> !entry.attributes().comments().isEmpty())
                .toList();
        return Streams.concat(
                objects.listSchemas()
                        .flatMap(schema -> describeObject(
                                schemaClass,
                                Oids.getSchemaOid(objects.getCatalog(), schema),
                                0,
                                findComment(objects.getSchemaAttributes(schema)))),
                FunctionRows.listFunctions(objects)
                        .flatMap(function -> describeObject(
                                objects.getSystemTableOid("pg_proc"),
                                function.getOid(),
                                0,
                                findComment(function.stored().attributes()))),
                commented.stream()
                        .flatMap(entry ->
                                describeObject(relationClass, entry.oid(), 0, findComment(entry.attributes()))),
                commented.stream()
                        .flatMap(RelationEntry::listColumns)
                        .flatMap(column -> describeObject(
                                relationClass, column.owner().oid(), column.number(), column.findComment())));
    }

    static @Nullable String findComment(ObjectAttributes attributes) {
        return attributes.comments().get(ObjectAttributes.WHOLE_OBJECT);
    }

    private static Stream<CatalogRow> describeObject(
            int classOid, int objectOid, int columnNumber, @Nullable String comment) {
        return comment == null
                ? Stream.empty()
                : Stream.of(new CatalogRow()
                        .set("objoid", objectOid)
                        .set("classoid", classOid)
                        .set("objsubid", columnNumber)
                        .set("description", comment));
    }

    static Stream<CatalogRow> listViewRules(CatalogObjects objects) {
        return objects.listRelations()
                .filter(entry -> entry.findQuery() != null)
                .map(entry -> new CatalogRow()
                        .set("oid", Oids.getPartOid(objects.getCatalog(), entry.oid(), 0))
                        .set("rulename", "_RETURN")
                        .set("ev_class", entry.oid())
                        .set("ev_type", "1")
                        .set("ev_enabled", "O")
                        .set("is_instead", true));
    }

    /** In PostgreSQL a view's rule depends on the view itself and on each relation that it reads. */
    static Stream<CatalogRow> listDependencies(CatalogObjects objects) {
        return objects.listRelations()
                .flatMap(entry -> Stream.ofNullable(entry.findQuery())
                        .flatMap(view -> Stream.concat(Stream.of(view.name()), view.dependencies().stream())
                                .map(name -> createDependency(
                                        objects,
                                        "pg_rewrite",
                                        Oids.getPartOid(objects.getCatalog(), entry.oid(), 0),
                                        name,
                                        name.equals(view.name()) ? "i" : "n"))));
    }

    /** Returns the row of {@code pg_depend} for the object {@code oid} of {@code catalogName}, which depends on the relation or function {@code name}. */
    static CatalogRow createDependency(
            CatalogObjects objects, String catalogName, int oid, QualifiedName name, String type) {
        return new CatalogRow()
                .set("classid", objects.getSystemTableOid(catalogName))
                .set("objid", oid)
                .set(
                        "refclassid",
                        objects.getSystemTableOid(
                                ViewDefinition.isFunction(objects.getCatalog().findRelation(name))
                                        ? "pg_proc"
                                        : "pg_class"))
                .set("refobjid", Oids.getRelationOid(objects.getCatalog(), name))
                .set("deptype", type);
    }

    static Stream<CatalogRow> listTables(CatalogObjects objects) {
        return objects.listRelations()
                .filter(RelationEntry::isTable)
                .map(entry -> new CatalogRow()
                        .set("schemaname", entry.getSchema())
                        .set("tablename", entry.getName())
                        .set("tableowner", entry.attributes().owner())
                        .set("hasindexes", ConstraintRows.hasIndex(entry.relation()))
                        .set("hasrules", false)
                        .set("hastriggers", false)
                        .set("rowsecurity", false));
    }

    /** Counters that are not kept are NULL. */
    static Stream<CatalogRow> listTableStatistics(CatalogObjects objects) {
        return objects.listRelations()
                .filter(RelationEntry::isTable)
                .map(entry -> new CatalogRow()
                        .set("relid", entry.oid())
                        .set("schemaname", entry.getSchema())
                        .set("relname", entry.getName())
                        .set(
                                "n_live_tup",
                                entry.isReadable()
                                        ? objects.getCatalog().getRowCount(((TableDefinition) entry.relation()).id())
                                        : null));
    }

    static Stream<CatalogRow> listViews(CatalogObjects objects) {
        return objects.listRelations()
                .filter(RelationEntry::isView)
                .map(entry -> new CatalogRow()
                        .set("schemaname", entry.getSchema())
                        .set("viewname", entry.getName())
                        .set("viewowner", entry.attributes().owner())
                        .set(
                                "definition",
                                objects.request().columnNames().contains("definition")
                                        ? entry.findViewSql(objects.request())
                                        : null));
    }

    static Stream<CatalogRow> listMaterializedViews(CatalogObjects objects) {
        return objects.listRelations()
                .filter(RelationEntry::isMaterialized)
                .map(entry -> new CatalogRow()
                        .set("schemaname", entry.getSchema())
                        .set("matviewname", entry.getName())
                        .set("matviewowner", entry.attributes().owner())
                        .set("hasindexes", false)
                        .set("ispopulated", entry.isPopulated())
                        .set(
                                "definition",
                                objects.request().columnNames().contains("definition")
                                        ? entry.findViewSql(objects.request())
                                        : null));
    }

    private static List<String> formatOptions(RelationEntry entry, TableDefinition table) {
        List<String> options = new ArrayList<>(formatDistribution(table));
        if (!table.clusterKeys().isEmpty()) {
            options.add(table.clusterKeys().stream()
                    .map(key -> {
                        String name = Identifiers.quoteIfNeeded(table.columns()
                                .get(table.getColumnIndex(key.columnId()))
                                .name());
                        return key.truncationUnit() == null
                                ? name
                                : "date_trunc('%s',%s)".formatted(key.truncationUnit(), name);
                    })
                    .collect(Collectors.joining(",", "cluster_by=", "")));
        }
        List<String> keys = ConstraintRows.formatUnenforcedKeys(entry, table);
        if (!keys.isEmpty()) {
            options.add("constraints=" + String.join(", ", keys));
        }
        return options;
    }

    private static List<String> formatDistribution(TableDefinition table) {
        String key = table.getDistributionColumnIndexes().stream()
                .map(index ->
                        Identifiers.quoteIfNeeded(table.columns().get(index).name()))
                .collect(Collectors.joining(","));
        return switch (table.distribution()) {
            case Distribution.Replicated _ -> List.of("distribution=replicated");
            case Distribution.Unkeyed _ -> List.of("shards=" + table.getShardCount());
            case Distribution.Hashed _ ->
                Stream.concat(
                                Stream.of("shards=" + table.getShardCount(), "distributed_by=" + key),
                                formatSpread(table))
                        .toList();
        };
    }

    private static Stream<String> formatSpread(TableDefinition table) {
        Spread spread = table.distribution().spread();
        return switch (spread.mode()) {
            case AUTOMATIC -> Stream.of();
            case DISABLED -> Stream.of("spread_by=none");
            case FIXED_COLUMN ->
                table.columns().stream()
                        .filter(column -> column.id() == spread.columnId())
                        .map(column -> "spread_by=" + Identifiers.quoteIfNeeded(column.name()));
        };
    }

    /** Returns null if the owner has all of {@code privileges}, and no other team has any. */
    static @Nullable List<String> formatAccessList(ObjectAttributes attributes, Set<Privilege> privileges) {
        Map<String, Set<Privilege>> holders = DefaultPrivileges.listHolders(attributes, privileges);
        return holders.equals(Map.of(attributes.owner(), privileges)) ? null : formatItems(holders, attributes.owner());
    }

    /** Returns the items {@code grantee=privileges/grantor}. */
    static List<String> formatItems(Map<String, Set<Privilege>> privilegesByGrantee, String grantor) {
        return privilegesByGrantee.entrySet().stream()
                .map(grant -> "%s=%s/%s"
                        .formatted(
                                grant.getKey().equals(ObjectAttributes.PUBLIC)
                                        ? ""
                                        : Identifiers.quoteIfNeeded(Grantees.getName(grant.getKey())),
                                grant.getValue().stream()
                                        .map(RelationRows::getPrivilegeLetter)
                                        .sorted(Comparator.comparingInt(PRIVILEGE_LETTER_ORDER::indexOf))
                                        .collect(Collectors.joining()),
                                Identifiers.quoteIfNeeded(grantor)))
                .toList();
    }

    private static String getPrivilegeLetter(Privilege privilege) {
        return switch (privilege) {
            case SELECT -> "r";
            case INSERT -> "a";
            case UPDATE -> "w";
            case DELETE -> "d";
            case TRUNCATE -> "D";
            case HISTORY, READ, WRITE ->
                throw new IllegalArgumentException("PostgreSQL has no letter for " + privilege);
            case USAGE -> "U";
            case CREATE -> "C";
        };
    }
}
