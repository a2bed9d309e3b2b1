package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.Privilege;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.local.VirtualTables;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of the catalog as a session sees it: with virtual tables, its temporary tables and its search path. Immutable. */
public final class CatalogView implements RelationResolver {
    public static final String DATABASE_NAME = "gangway";
    public static final String SYSTEM_SCHEMA = "pg_catalog";
    public static final String TEMPORARY_SCHEMA = QualifiedName.TEMPORARY_SCHEMA;

    private final Catalog catalog;
    private final AccessControl access;
    private final VirtualTables virtualTables;
    private final String temporarySchema;
    private final Settings settings;
    private final List<String> explicitSearchPath;
    private final List<String> searchPath = new ArrayList<>(3);

    CatalogView(AccessControl access, VirtualTables virtualTables, String temporarySchema, Settings settings) {
        this.settings = settings;
        this.access = access;
        this.virtualTables = virtualTables;
        this.temporarySchema = temporarySchema;
        catalog = access.catalog();
        explicitSearchPath = resolveSearchPath(settings.getSearchPath());
        for (String implicitSchema : List.of(temporarySchema, SYSTEM_SCHEMA)) {
            if (hasSchema(implicitSchema) && !explicitSearchPath.contains(implicitSchema)) {
                searchPath.add(implicitSchema);
            }
        }
        searchPath.addAll(explicitSearchPath);
    }

    /**
     * Returns this version as the team that owns {@code query} sees it, with the search path of the query's creation. That team has no
     * user and no temporary relations.
     *
     * @param isAdministratorSession if true, the custom settings reach only a query of team {@code admin}
     */
    CatalogView createOwnerView(ViewDefinition query, boolean isAdministratorSession) {
        AccessControl ownerAccess = access.createOwnerAccess(query);
        Identity owner = ownerAccess.identity();
        List<String> schemas =
                query.searchPath().stream().dropWhile(SYSTEM_SCHEMA::equals).toList();
        return new CatalogView(
                ownerAccess,
                virtualTables,
                TEMPORARY_SCHEMA,
                settings.createOwnerSettings(owner, schemas, owner.isAdministrator() || !isAdministratorSession));
    }

    /** Returns whether this view belongs to the owner of a stored query, and not to the user of a session. */
    public boolean isOwnerView() {
        return temporarySchema.equals(TEMPORARY_SCHEMA);
    }

    public static boolean isTemporarySchema(String schema) {
        return schema.startsWith(TEMPORARY_SCHEMA);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public AccessControl getAccess() {
        return access;
    }

    /** Returns the name of the session's temporary schema, which may not exist yet. */
    public String getTemporarySchema() {
        return temporarySchema;
    }

    /** Returns the usable schemas that {@code search_path} names. */
    public List<String> getExplicitSearchPath() {
        return explicitSearchPath;
    }

    /** Returns the schemas in which an unqualified name is looked up. */
    public List<String> getSearchPath() {
        return searchPath;
    }

    /** Returns the value of {@code gangway.snapshot}, or null if it is not set. */
    public @Nullable String findSnapshotName() {
        return settings.findSnapshotName();
    }

    public NamedSnapshot requireSnapshot(String name) {
        NamedSnapshot snapshot = catalog.history().snapshots().get(name);
        if (snapshot == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "snapshot \"%s\" does not exist".formatted(name));
        }
        return snapshot;
    }

    /** Throws 25006 if the session reads {@code table}, or another one under its name, in a snapshot. */
    public void requireOutsideSnapshot(TableDefinition table) {
        settings.requireOutsideSnapshot(catalog, table);
    }

    public ScanRequest createScanRequest() {
        return new ScanRequest(access, virtualTables, settings::findValue, searchPath, Map.of(), Set.of());
    }

    @Override
    public boolean hasSchema(String schema) {
        return virtualTables.getSchemaNames().contains(schema) || catalog.hasSchema(resolveAlias(schema));
    }

    @Override
    public List<String> resolveSearchPath(List<String> elements) {
        List<String> schemas = new ArrayList<>(2);
        for (String element : elements) {
            String schema = element.equals("$user") ? access.identity().team() : resolveAlias(element);
            if (hasSchema(schema) && access.hasSchemaPrivilege(schema, Privilege.USAGE) && !schemas.contains(schema)) {
                schemas.add(schema);
            }
        }
        return schemas;
    }

    public void requireSchema(String schema) {
        if (!hasSchema(schema)) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(schema));
        }
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        if (isTemporarySchema(name.schema())) {
            return resolveAlias(name.schema()).equals(temporarySchema)
                    ? catalog.findRelation(new QualifiedName(temporarySchema, name.name()))
                    : null;
        }
        return virtualTables.findRelation(name, catalog);
    }

    @Override
    public List<ViewDefinition> listFunctions(QualifiedName name) {
        return catalog.listFunctions(name);
    }

    /** Returns the distribution key of a new table that declares none, which may be empty. */
    public List<String> getDefaultDistributionKey() {
        Setting setting = Setting.DISTRIBUTED_BY;
        return new SettingValue(setting.getSqlName(), settings.getValue(setting)).parseIdentifiers();
    }

    public @Nullable String findSetting(String name) {
        return settings.findValue(name);
    }

    public String requireSetting(String name) {
        String value = findSetting(name);
        if (value == null) {
            throw Settings.createUnknownNameError(name);
        }
        return value;
    }

    public boolean checksFunctionBodies() {
        return settings.getValue(Setting.CHECK_FUNCTION_BODIES).equals("on");
    }

    /** Looks up a name as it was written in a statement. */
    public @Nullable Relation searchRelation(gangway.sql.syntax.ObjectName name) {
        String qualifier = getSchemaQualifier(name);
        for (String schema : qualifier == null ? searchPath : List.of(qualifier)) {
            Relation relation = findRelation(new QualifiedName(schema, name.getName()));
            if (relation != null && !ViewDefinition.isFunction(relation)) {
                return relation;
            }
        }
        return null;
    }

    public Relation requireRelation(gangway.sql.syntax.ObjectName name) {
        Relation relation = searchRelation(name);
        if (relation == null) {
            throw SqlText.createError(
                    SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name), name.position());
        }
        return relation;
    }

    /** Returns the stored tables among {@code relations}, and those that the views among them read. */
    public List<TableDefinition> listBaseTables(List<Relation> relations) {
        return expandViews(relations).filter(TableDefinition.class).toList();
    }

    /** Returns {@code relations}, and all that the views among them read. */
    public FluentIterable<Relation> expandViews(List<Relation> relations) {
        Traverser<QualifiedName> dependencies = Traverser.forGraph(
                name -> findRelation(name) instanceof ViewDefinition view ? view.listReadDependencies() : List.of());
        return FluentIterable.from(dependencies.breadthFirst(Lists.transform(relations, Relation::name)))
                .transform(this::findRelation)
                .filter(Relation.class);
    }

    public TableDefinition requireTable(gangway.sql.syntax.ObjectName name) {
        if (requireRelation(name) instanceof TableDefinition table) {
            return table;
        }
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table".formatted(name));
    }

    /** Like {@link #requireTable}, for a statement that changes its rows. */
    public TableDefinition requireWritableTable(gangway.sql.syntax.ObjectName name) {
        TableDefinition table = requireTable(name);
        requireWritable(table);
        return table;
    }

    /** Throws 42809 for a materialized view, whose rows only a refresh changes. */
    public void requireWritable(TableDefinition table) {
        if (catalog.findMaterializedQuery(table) != null) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "cannot change materialized view \"%s\""
                            .formatted(table.name().name()));
        }
    }

    /**
     * Throws 55000 if one of {@code relations} is, or reads, a materialized view that has not been populated.
     *
     * @param isOnlyReadInPast accepts the ids to skip, because the lookup of a past version checks its own state
     */
    public void requirePopulated(List<Relation> relations, LongPredicate isOnlyReadInPast) {
        for (Relation relation :
                Iterables.any(relations, ViewDefinition.class::isInstance) ? expandViews(relations) : relations) {
            ViewDefinition query = catalog.findMaterializedQuery(relation);
            if (query != null
                    && query.materialization() == ViewDefinition.Materialization.UNPOPULATED
                    && !isOnlyReadInPast.test(query.id())) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "materialized view \"%s\" has not been populated"
                                .formatted(query.name().name()),
                        "Use the REFRESH MATERIALIZED VIEW command.");
            }
        }
    }

    /** Returns the id of a table or view of this version. */
    public long getRelationId(Relation relation) {
        return requireNonNull(catalog.relationIds().get(relation.name()));
    }

    public static int requireColumnIndex(Relation relation, String columnName) {
        int columnIndex = relation.findColumnIndex(columnName);
        if (columnIndex < 0) {
            throw createMissingColumnError(relation, columnName);
        }
        return columnIndex;
    }

    public static SqlException createMissingColumnError(Relation relation, String columnName) {
        return new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist"
                        .formatted(columnName, relation.name().name()));
    }

    /** Returns the schema that {@code name} states, if any, after checking the database that it states. */
    public static @Nullable String getSchemaQualifier(gangway.sql.syntax.ObjectName name) {
        List<String> parts = name.parts();
        if (parts.size() > 3 || (parts.size() == 3 && !parts.getFirst().equals(DATABASE_NAME))) {
            throw SqlText.createUnsupported("the cross-database reference \"%s\"".formatted(name), name.position());
        }
        return name.getQualifier();
    }

    private String resolveAlias(String schema) {
        return schema.equals(TEMPORARY_SCHEMA) ? temporarySchema : schema;
    }

    /**
     * Returns the table that matches {@code owner} in the first schema that has one and that {@code name}, an index or a sequence,
     * may be in. Throws 42P09 if that schema has several, since a table keeps these names when it moves to another schema.
     */
    public @Nullable TableDefinition searchTable(ObjectName name, Predicate<TableDefinition> owner) {
        String qualifier = getSchemaQualifier(name);
        for (String schema : qualifier == null ? getSearchPath() : List.of(qualifier)) {
            List<TableDefinition> owners =
                    listTables(schema).filter(owner).limit(2).toList();
            if (owners.size() > 1) {
                throw new SqlException(
                        SqlState.AMBIGUOUS_ALIAS,
                        "\"%s\" is ambiguous, because tables %s and %s both have an index or sequence of that name"
                                .formatted(
                                        name.getName(),
                                        owners.getFirst().name(),
                                        owners.getLast().name()),
                        "Use ALTER TABLE with DROP CONSTRAINT, RENAME CONSTRAINT or ALTER COLUMN ... RESTART.");
            }
            if (!owners.isEmpty()) {
                return owners.getFirst();
            }
        }
        return null;
    }

    public Stream<TableDefinition> listTables(String schema) {
        return getCatalog().getRelationIdsInSchema(resolveAlias(schema)).values().stream()
                .flatMap(relationId -> Stream.ofNullable(getCatalog().findTable(relationId)));
    }
}
