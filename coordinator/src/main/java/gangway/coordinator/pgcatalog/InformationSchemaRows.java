package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.coordinator.pgcatalog.CatalogObjects.RelationEntry;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.VirtualTableDefinition;
import java.util.stream.Stream;

/** The rows of {@code information_schema}, which lists only what the user may use. */
final class InformationSchemaRows {
    private static final int DEFAULT_FRACTION_DIGITS = 6;

    private InformationSchemaRows() {}

    static Stream<CatalogRow> listCharacterSets() {
        return Stream.of(new CatalogRow()
                .set("character_set_name", "UTF8")
                .set("character_repertoire", "UCS")
                .set("form_of_use", "UTF8")
                .set("default_collate_catalog", CatalogView.DATABASE_NAME));
    }

    static Stream<CatalogRow> listSchemata(CatalogObjects objects) {
        return objects.listSchemas()
                .filter(schema -> objects.request().access().hasSchemaPrivilege(schema, Privilege.USAGE))
                .map(schema -> new CatalogRow()
                        .set("catalog_name", CatalogView.DATABASE_NAME)
                        .set("schema_name", schema)
                        .set("schema_owner", objects.getSchemaAttributes(schema).owner()));
    }

    static Stream<CatalogRow> listTables(CatalogObjects objects) {
        return listReadableRelations(objects)
                .map(entry -> identifyRelation(entry)
                        .set("table_type", getTableType(entry))
                        .set("is_insertable_into", formatFlag(entry.isTable()))
                        .set("is_typed", "NO"));
    }

    static Stream<CatalogRow> listViews(CatalogObjects objects) {
        return listReadableRelations(objects)
                .filter(entry -> !entry.isTable())
                .map(entry -> identifyRelation(entry)
                        .set(
                                "view_definition",
                                objects.request().columnNames().contains("view_definition")
                                        ? entry.findViewSql(objects.request())
                                        : null)
                        .set("check_option", "NONE")
                        .set("is_updatable", "NO")
                        .set("is_insertable_into", "NO"));
    }

    static Stream<CatalogRow> listColumns(CatalogObjects objects) {
        return listReadableRelations(objects)
                .flatMap(RelationEntry::listColumns)
                .map(column -> {
                    DataType type = column.definition().type();
                    return describeTypeSize(identifyRelation(column.owner()), type)
                            .set("column_name", column.definition().name())
                            .set("ordinal_position", column.number())
                            .set("column_default", column.findDefaultText())
                            .set("is_nullable", formatFlag(column.definition().isNullable()))
                            .set(
                                    "data_type",
                                    type.kind() == TypeKind.ARRAY
                                            ? "ARRAY"
                                            : type.kind().getSqlName())
                            .set("udt_catalog", CatalogView.DATABASE_NAME)
                            .set("udt_schema", CatalogView.SYSTEM_SCHEMA)
                            .set("udt_name", PostgresTypes.getCatalogName(type))
                            .set("is_identity", formatFlag(column.findIdentityKind() != null))
                            .set("identity_generation", column.findIdentityKind())
                            .set(
                                    "identity_start",
                                    SequenceRows.findIdentityProperty(
                                            column.owner().relation(), column.definition(), ColumnSequence::start))
                            .set(
                                    "identity_increment",
                                    SequenceRows.findIdentityProperty(
                                            column.owner().relation(), column.definition(), ColumnSequence::increment))
                            .set("is_generated", "NEVER")
                            .set("is_updatable", formatFlag(column.owner().isTable()));
                });
    }

    static Stream<CatalogRow> listGrants(CatalogObjects objects) {
        return listReadableRelations(objects)
                .filter(entry -> !(entry.relation() instanceof VirtualTableDefinition))
                .flatMap(entry ->
                        DefaultPrivileges.listHolders(entry.attributes(), DefaultPrivileges.TABLE_PRIVILEGES)
                                .entrySet()
                                .stream()
                                .flatMap(grant -> grant.getValue().stream()
                                        // PostgreSQL lists no such privilege for an owner.
                                        .filter(privilege -> privilege != Privilege.HISTORY
                                                || !grant.getKey()
                                                        .equals(entry.attributes()
                                                                .owner()))
                                        .map(privilege -> identifyRelation(entry)
                                                .set(
                                                        "grantor",
                                                        entry.attributes().owner())
                                                .set(
                                                        "grantee",
                                                        grant.getKey().equals(ObjectAttributes.PUBLIC)
                                                                ? "PUBLIC"
                                                                : Grantees.getName(grant.getKey()))
                                                .set("privilege_type", privilege.name())
                                                .set(
                                                        "is_grantable",
                                                        formatFlag(grant.getKey()
                                                                .equals(entry.attributes()
                                                                        .owner()))))));
    }

    private static CatalogRow describeTypeSize(CatalogRow row, DataType type) {
        Integer precision = type.precision() == DataType.UNSPECIFIED ? null : type.precision();
        return switch (type.kind()) {
            case VARCHAR, CHAR -> row.set("character_maximum_length", precision);
            case NUMERIC ->
                row.set("numeric_precision", precision)
                        .set("numeric_precision_radix", 10)
                        .set("numeric_scale", precision == null ? null : type.scale());
            case SMALLINT, INTEGER, BIGINT ->
                row.set("numeric_precision", PostgresTypes.getLength(type) * Byte.SIZE)
                        .set("numeric_precision_radix", 2)
                        .set("numeric_scale", 0);
            case REAL, DOUBLE ->
                row.set("numeric_precision", type.kind() == TypeKind.REAL ? Float.PRECISION : Double.PRECISION)
                        .set("numeric_precision_radix", 2);
            case DATE -> row.set("datetime_precision", 0);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                row.set("datetime_precision", requireNonNullElse(precision, DEFAULT_FRACTION_DIGITS));
            default -> row;
        };
    }

    private static Stream<RelationEntry> listReadableRelations(CatalogObjects objects) {
        return objects.listRelations()
                .filter(entry -> entry.isReadable()
                        && !entry.isMaterialized()
                        && objects.mayMatch("table_schema", entry.getSchema())
                        && objects.mayMatch("table_name", entry.getName()));
    }

    private static CatalogRow identifyRelation(RelationEntry entry) {
        return new CatalogRow()
                .set("table_catalog", CatalogView.DATABASE_NAME)
                .set("table_schema", entry.getSchema())
                .set("table_name", entry.getName());
    }

    private static String getTableType(RelationEntry entry) {
        if (!entry.isTable()) {
            return "VIEW";
        }
        return entry.isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE";
    }

    private static String formatFlag(boolean flag) {
        return flag ? "YES" : "NO";
    }
}
