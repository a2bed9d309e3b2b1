package gangway.coordinator.pgcatalog;

import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.system.SystemTables;
import java.util.stream.Stream;

/** Lists Gangway's system tables and their schema as members of a built-in extension, which pg_dump does not export. */
final class ExtensionRows {
    private ExtensionRows() {}

    static Stream<CatalogRow> listExtensions() {
        return Stream.of(new CatalogRow()
                .set("oid", Oids.SYSTEM_EXTENSION)
                .set("extname", SystemTables.SCHEMA_NAME)
                .set("extowner", Oids.getAdministratorOid())
                .set("extnamespace", Oids.getBuiltInSchemaOid(CatalogView.SYSTEM_SCHEMA))
                .set("extversion", "1.0"));
    }

    static Stream<CatalogRow> listMembers(CatalogObjects objects) {
        return Stream.concat(
                Stream.of(describeMember(objects, "pg_namespace", Oids.getBuiltInSchemaOid(SystemTables.SCHEMA_NAME))),
                Stream.concat(
                                objects.request().virtualTables().getDefinitions().stream()
                                        .filter(table -> table.name().schema().equals(SystemTables.SCHEMA_NAME))
                                        .map(table -> Oids.getVirtualTableOid(table.name())),
                                objects.getCatalog().getRelationIdsInSchema(SystemTables.SCHEMA_NAME).values().stream()
                                        .map(Oids::getRelationOid))
                        .map(oid -> describeMember(objects, "pg_class", oid)));
    }

    /** pg_dump exports a member's privileges unless they equal these, even for a dump of one other table. */
    static Stream<CatalogRow> listInitialPrivileges(CatalogObjects objects) {
        return objects.getCatalog().getRelationIdsInSchema(SystemTables.SCHEMA_NAME).values().stream()
                .flatMap(relationId -> Stream.ofNullable(objects.findPackedRelation(Oids.getRelationOid(relationId))))
                .flatMap(entry -> Stream.ofNullable(RelationRows.formatAccessList(
                                entry.attributes(), DefaultPrivileges.STANDARD_TABLE_PRIVILEGES))
                        .map(accessList -> new CatalogRow()
                                .set("objoid", entry.oid())
                                .set("classoid", objects.getSystemTableOid("pg_class"))
                                .set("privtype", "e")
                                .set("initprivs", accessList)));
    }

    private static CatalogRow describeMember(CatalogObjects objects, String catalogName, int oid) {
        return new CatalogRow()
                .set("classid", objects.getSystemTableOid(catalogName))
                .set("objid", oid)
                .set("refclassid", objects.getSystemTableOid("pg_extension"))
                .set("refobjid", Oids.SYSTEM_EXTENSION)
                .set("deptype", "e");
    }
}
