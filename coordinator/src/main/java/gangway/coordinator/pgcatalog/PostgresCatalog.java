package gangway.coordinator.pgcatalog;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds the tables that {@code columns.txt} declares, and connects each to the source of its rows. */
public final class PostgresCatalog {
    private static final Pattern COLUMN = Pattern.compile("(?<name>\\w+):(?<type>\\w+)(?<array>\\[])?(?<required>!)?");

    private PostgresCatalog() {}

    /** Returns whether the rows of {@code relation} come from the catalog replica, which must then be current. */
    public static boolean describesCatalog(Relation relation) {
        return relation.name().schema().equals(CatalogView.SYSTEM_SCHEMA)
                || relation.name().schema().equals("information_schema");
    }

    public static List<VirtualTable<?>> createTables(SessionDirectory sessions) throws IOException {
        String declarations = Resources.toString(Resources.getResource(PostgresCatalog.class, "columns.txt"), UTF_8);
        List<VirtualTable<?>> tables = new ArrayList<>();
        for (String paragraph : Splitter.on("\n\n").trimResults().split(declarations)) {
            if (!paragraph.startsWith("#")) {
                List<String> words = Splitter.on(CharMatcher.anyOf(" \n."))
                        .omitEmptyStrings()
                        .splitToList(paragraph);
                tables.add(createTable(
                        words.get(0),
                        words.get(1),
                        words.stream().skip(2).map(PostgresCatalog::parseColumn).toList(),
                        sessions));
            }
        }
        return tables;
    }

    private static ColumnDefinition parseColumn(String declaration) {
        Matcher matcher = COLUMN.matcher(declaration);
        checkArgument(matcher.matches(), "invalid column declaration %s", declaration);
        String typeName = (matcher.group("array") == null ? "" : "_") + matcher.group("type");
        DataType type = typeName.equals("regproc")
                ? DataType.REGPROC
                : Iterables.find(
                        PostgresTypes.listTypes(),
                        candidate -> PostgresTypes.getCatalogName(candidate).equals(typeName));
        return new ColumnDefinition(0, matcher.group("name"), type, matcher.group("required") == null);
    }

    private static VirtualTable<CatalogRow> createTable(
            String schema, String name, List<ColumnDefinition> columns, SessionDirectory sessions) {
        Set<String> columnNames = Set.copyOf(Lists.transform(columns, ColumnDefinition::name));
        VirtualTable<CatalogRow> table = new VirtualTable<>(schema, name, request -> {
            PeekingIterator<CatalogRow> rows =
                    Iterators.peekingIterator(readRows(name, new CatalogObjects(request), sessions)
                            .map(row -> row.setVersion(request.catalog().version()))
                            .iterator());
            checkState(
                    !rows.hasNext() || columnNames.containsAll(rows.peek().getColumnNames()),
                    "a row of %s has an undeclared column",
                    name);
            return (Iterable<CatalogRow>) () -> rows;
        });
        for (ColumnDefinition column : columns) {
            table = table.withColumn(column.name(), column.type(), row -> row.getValue(column));
        }
        int tableOid = Oids.getVirtualTableOid(new QualifiedName(schema, name));
        return schema.equals(CatalogView.SYSTEM_SCHEMA)
                ? table.withColumn("tableoid", DataType.of(TypeKind.OID), _ -> tableOid)
                        .withColumn("xmin", DataType.BIGINT, CatalogRow::getVersion)
                : table;
    }

    private static Stream<CatalogRow> readRows(String tableName, CatalogObjects objects, SessionDirectory sessions) {
        return switch (tableName) {
            case "pg_class" ->
                Streams.concat(
                        RelationRows.listClasses(objects),
                        ConstraintRows.listIndexClasses(objects),
                        SequenceRows.listClasses(objects));
            case "pg_attribute" -> RelationRows.listAttributes(objects);
            case "pg_attrdef" -> RelationRows.listDefaults(objects);
            case "pg_constraint" ->
                Stream.concat(RelationRows.listNotNullConstraints(objects), ConstraintRows.listConstraints(objects));
            case "pg_index" -> ConstraintRows.listIndexes(objects);
            case "pg_indexes" -> ConstraintRows.listIndexTexts(objects);
            case "pg_sequence" -> SequenceRows.listSequences(objects);
            case "table_constraints" -> ConstraintRows.listTableConstraints(objects);
            case "key_column_usage" -> ConstraintRows.listKeyColumns(objects);
            case "constraint_column_usage" -> ConstraintRows.listUsedColumns(objects);
            case "referential_constraints" -> ConstraintRows.listReferences(objects);
            case "check_constraints" -> ConstraintRows.listChecks(objects);
            case "pg_namespace" -> RelationRows.listNamespaces(objects);
            case "pg_default_acl" -> RelationRows.listDefaultPrivileges(objects);
            case "pg_description" -> RelationRows.listDescriptions(objects);
            case "pg_rewrite" -> RelationRows.listViewRules(objects);
            case "pg_depend" ->
                Streams.concat(
                        RelationRows.listDependencies(objects),
                        FunctionRows.listDependencies(objects),
                        SequenceRows.listDependencies(objects),
                        SequenceRows.listDefaultDependencies(objects),
                        ExtensionRows.listMembers(objects));
            case "pg_init_privs" -> ExtensionRows.listInitialPrivileges(objects);
            case "pg_extension" -> ExtensionRows.listExtensions();
            case "pg_tables" -> RelationRows.listTables(objects);
            case "pg_views" -> RelationRows.listViews(objects);
            case "pg_type" -> ServerRows.listTypes();
            case "pg_matviews" -> RelationRows.listMaterializedViews(objects);
            case "pg_proc" ->
                Stream.concat(
                        FunctionEntry.listRows(),
                        FunctionRows.listFunctions(objects).map(FunctionRows::createProcedureRow));
            case "routines" -> FunctionRows.listFunctions(objects).map(FunctionRows::createRoutineRow);
            case "pg_database" -> ServerRows.listDatabases();
            case "pg_language" -> ServerRows.listLanguages();
            case "pg_stat_database" -> ServerRows.listDatabaseStatistics();
            case "pg_stat_user_tables" -> RelationRows.listTableStatistics(objects);
            case "pg_timezone_names" -> ServerRows.listTimeZones();
            case "pg_timezone_abbrevs" -> ServerRows.listZoneAbbreviations();
            case "pg_am" -> ServerRows.listAccessMethods();
            case "pg_collation" -> ServerRows.listCollations();
            case "pg_tablespace" -> ServerRows.listTablespaces();
            case "pg_get_keywords" -> ServerRows.listKeywords();
            case "pg_settings" -> ServerRows.listSettings(objects);
            case "pg_roles" -> ServerRows.listRoles(objects);
            case "pg_user" -> ServerRows.listUsers(objects);
            case "pg_auth_members" -> ServerRows.listMemberships(objects);
            case "pg_stat_activity" ->
                sessions.listSessions(objects.request().identity()).stream()
                        .map(session -> ServerRows.describeActivity(objects.getCatalog(), session));
            case "character_sets" -> InformationSchemaRows.listCharacterSets();
            case "schemata" -> InformationSchemaRows.listSchemata(objects);
            case "tables" -> InformationSchemaRows.listTables(objects);
            case "views" -> InformationSchemaRows.listViews(objects);
            case "columns" -> InformationSchemaRows.listColumns(objects);
            case "table_privileges", "role_table_grants" -> InformationSchemaRows.listGrants(objects);
            default -> Stream.empty();
        };
    }
}
