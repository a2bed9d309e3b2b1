package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.User;
import gangway.coordinator.activity.SessionActivity;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.SettingValue;
import gangway.expression.value.TimeZones;
import gangway.sql.syntax.SqlText;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the {@code pg_catalog} tables about types, roles, sessions and the server itself. */
final class ServerRows {
    static final int UTF8_ENCODING = 6;

    private static final int SYSTEM_SCHEMA_OID = Oids.getBuiltInSchemaOid(CatalogView.SYSTEM_SCHEMA);
    private static final int ADMINISTRATOR_OID = Oids.getAdministratorOid();
    private static final int UNLIMITED = -1;

    private ServerRows() {}

    static Stream<CatalogRow> listTypes() {
        return PostgresTypes.listTypes().stream().map(type -> {
            DataType elementType = type.elementType();
            CatalogRow row = new CatalogRow();
            PostgresTypes.CONVERSION_SUFFIXES.forEach((column, suffix) ->
                    row.set(column, Oids.getFunctionOid(PostgresTypes.getFunctionName(type, suffix))));
            return row.set("oid", type.getOid())
                    .set("typname", PostgresTypes.getCatalogName(type))
                    .set("typnamespace", SYSTEM_SCHEMA_OID)
                    .set("typowner", ADMINISTRATOR_OID)
                    .set("typlen", PostgresTypes.getLength(type))
                    .set("typtype", type.kind() == TypeKind.VOID || type.kind() == TypeKind.UNKNOWN ? "p" : "b")
                    .set("typcategory", PostgresTypes.getCategory(type))
                    .set("typisdefined", true)
                    .set("typdelim", ",")
                    .set("typelem", elementType == null ? 0 : elementType.getOid())
                    .set("typarray", type.kind().getArrayOid())
                    .set("typalign", "i")
                    .set("typstorage", "p")
                    .set("typtypmod", PostgresTypes.getModifier(type))
                    .set("typcollation", PostgresTypes.getCollationOid(type));
        });
    }

    static Stream<CatalogRow> listDatabases() {
        return Stream.of(new CatalogRow()
                .set("oid", Oids.DATABASE)
                .set("datname", CatalogView.DATABASE_NAME)
                .set("datdba", ADMINISTRATOR_OID)
                .set("encoding", UTF8_ENCODING)
                .set("datlocprovider", "c")
                .set("datallowconn", true)
                .set("datconnlimit", UNLIMITED)
                .set("dattablespace", Oids.DEFAULT_TABLESPACE)
                .set("datcollate", "C")
                .set("datctype", "C.UTF-8"));
    }

    /** Counters that are not kept are NULL. */
    static Stream<CatalogRow> listDatabaseStatistics() {
        return Stream.of(new CatalogRow().set("datid", Oids.DATABASE).set("datname", CatalogView.DATABASE_NAME));
    }

    static Stream<CatalogRow> listLanguages() {
        return ImmutableMap.of(Oids.INTERNAL_LANGUAGE, "internal", Oids.SQL_LANGUAGE, "sql").entrySet().stream()
                .map(language -> new CatalogRow()
                        .set("oid", language.getKey())
                        .set("lanname", language.getValue())
                        .set("lanowner", ADMINISTRATOR_OID));
    }

    static Stream<CatalogRow> listTimeZones() {
        return TimeZones.listRegions().stream()
                .map(name -> describeZone(TimeZones.getCommonName(name, Instant.now()), TimeZones.parseSetting(name))
                        .set("name", name));
    }

    static Stream<CatalogRow> listZoneAbbreviations() {
        return TimeZones.listAbbreviations().stream()
                .map(name -> describeZone(Ascii.toUpperCase(name), TimeZones.parseZone(name, "UTC")));
    }

    private static CatalogRow describeZone(String abbreviation, ZoneId zone) {
        Instant now = Instant.now();
        return new CatalogRow()
                .set("abbrev", abbreviation)
                .set(
                        "utc_offset",
                        new Interval(
                                0,
                                0,
                                TimeUnit.SECONDS.toMicros(
                                        zone.getRules().getOffset(now).getTotalSeconds())))
                .set("is_dst", TimeZones.isDaylightSaving(zone, now));
    }

    static Stream<CatalogRow> listAccessMethods() {
        return Stream.concat(
                Stream.of(new CatalogRow()
                        .set("oid", Oids.ACCESS_METHOD)
                        .set("amname", Setting.DEFAULT_TABLE_ACCESS_METHOD.getDefaultValue())
                        .set("amtype", "t")),
                Oids.INDEX_METHODS.entrySet().stream()
                        .map(method -> new CatalogRow()
                                .set("oid", method.getValue())
                                .set("amname", method.getKey())
                                .set("amtype", "i")));
    }

    static Stream<CatalogRow> listCollations() {
        return Stream.of(new CatalogRow()
                .set("oid", Oids.DEFAULT_COLLATION)
                .set("collname", "default")
                .set("collnamespace", SYSTEM_SCHEMA_OID)
                .set("collowner", ADMINISTRATOR_OID)
                .set("collprovider", "d")
                .set("collisdeterministic", true)
                .set("collencoding", UTF8_ENCODING));
    }

    static Stream<CatalogRow> listTablespaces() {
        return Stream.of(new CatalogRow()
                .set("oid", Oids.DEFAULT_TABLESPACE)
                .set("spcname", "pg_default")
                .set("spcowner", ADMINISTRATOR_OID));
    }

    static Stream<CatalogRow> listKeywords() {
        return SqlText.getReservedWords().stream()
                .map(word ->
                        new CatalogRow().set("word", word).set("catcode", "R").set("catdesc", "reserved"));
    }

    static Stream<CatalogRow> listSettings(CatalogObjects objects) {
        return Stream.of(Setting.values()).map(setting -> {
            String name = setting.getSqlName();
            String value = requireNonNull(objects.request().settings().apply(name));
            boolean isDuration = Setting.DURATIONS.contains(setting);
            return new CatalogRow()
                    .set("name", name)
                    .set("setting", isDuration ? Long.toString(new SettingValue(name, value).parseMillis()) : value)
                    .set("unit", isDuration ? "ms" : null)
                    .set("boot_val", setting.getDefaultValue());
        });
    }

    static Stream<CatalogRow> listRoles(CatalogObjects objects) {
        Catalog catalog = objects.getCatalog();
        return objects.listRoles()
                .map(name -> new CatalogRow()
                        .set("oid", Oids.getRoleOid(catalog, name))
                        .set("rolname", name)
                        .set("rolsuper", isAdministrator(catalog, name))
                        .set("rolinherit", true)
                        .set("rolcreaterole", isAdministrator(catalog, name))
                        .set("rolcreatedb", false)
                        .set("rolcanlogin", isUser(catalog, name))
                        .set("rolvaliduntil", findValidUntilMicros(catalog, name))
                        .set("rolreplication", false)
                        .set("rolconnlimit", UNLIMITED)
                        .set("rolpassword", "********")
                        .set("rolbypassrls", false));
    }

    static Stream<CatalogRow> listUsers(CatalogObjects objects) {
        Catalog catalog = objects.getCatalog();
        return objects.listRoles()
                .filter(name -> isUser(catalog, name))
                .map(name -> new CatalogRow()
                        .set("usename", name)
                        .set("valuntil", findValidUntilMicros(catalog, name))
                        .set("usesysid", Oids.getRoleOid(catalog, name))
                        .set("usecreatedb", false)
                        .set("usesuper", isAdministrator(catalog, name))
                        .set("userepl", false)
                        .set("usebypassrls", false)
                        .set("passwd", "********"));
    }

    static Stream<CatalogRow> listMemberships(CatalogObjects objects) {
        Catalog catalog = objects.getCatalog();
        return Stream.concat(
                catalog.users().values().stream()
                        .flatMap(user -> Stream.concat(
                                describeMemberships(
                                        catalog,
                                        user.name(),
                                        user.isRole() ? List.of() : user.teams(),
                                        /* isTeam= */ true),
                                describeMemberships(
                                        catalog,
                                        user.name(),
                                        Iterables.concat(
                                                user.access().roles(),
                                                user.access().groupRoles()),
                                        /* isTeam= */ false))),
                catalog.teams().values().stream()
                        .flatMap(team -> describeMemberships(catalog, team.name(), team.roles(), /* isTeam= */ false)));
    }

    /** A member sets a team with {@code SET ROLE}, and inherits from a role. */
    private static Stream<CatalogRow> describeMemberships(
            Catalog catalog, String member, Iterable<String> names, boolean isTeam) {
        return Streams.stream(names)
                .distinct()
                .filter(name -> !name.equals(member))
                .map(name -> new CatalogRow()
                        .set("roleid", Oids.getRoleOid(catalog, name))
                        .set("member", Oids.getRoleOid(catalog, member))
                        .set("grantor", ADMINISTRATOR_OID)
                        .set("inherit_option", !isTeam)
                        .set("set_option", isTeam));
    }

    private static @Nullable Long findValidUntilMicros(Catalog catalog, String name) {
        User user = catalog.users().get(name);
        return user == null ? null : user.access().validUntilMicros();
    }

    static CatalogRow describeActivity(Catalog catalog, SessionActivity session) {
        return new CatalogRow()
                .set("datid", Oids.DATABASE)
                .set("datname", CatalogView.DATABASE_NAME)
                .set("pid", session.processId())
                .set("usesysid", Oids.getRoleOid(catalog, session.userName()))
                .set("usename", session.userName())
                .set("application_name", session.applicationName())
                .set("backend_start", session.connectedAtMicros())
                .set("xact_start", session.state().equals("idle") ? null : session.transactionStartMicros())
                .set("query_start", session.statementStartMicros())
                .set("state", session.state())
                .set("query", session.sql())
                .set("backend_type", "client backend");
    }

    private static boolean isUser(Catalog catalog, String name) {
        User user = catalog.users().get(name);
        return name.equals(User.ADMINISTRATOR_NAME) || (user != null && user.canLogIn());
    }

    private static boolean isAdministrator(Catalog catalog, String name) {
        User user = catalog.users().get(name);
        return name.equals(User.ADMINISTRATOR_NAME) || (user != null && user.isAdministrator());
    }
}
