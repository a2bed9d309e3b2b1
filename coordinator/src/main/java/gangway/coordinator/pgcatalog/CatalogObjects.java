package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import gangway.columnar.ValueDomain;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.User;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.SettingValue;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.StoredTexts;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations, schemas and roles of one catalog version, as the system catalogs list them. */
record CatalogObjects(ScanRequest request) {
    private static final ObjectAttributes BUILT_IN = new ObjectAttributes(User.ADMINISTRATOR_NAME, Map.of(), Map.of());

    /** A relation. Its name and columns are public; its size and query are shown only if {@code isReadable}. */
    record RelationEntry(Relation relation, int oid, ObjectAttributes attributes, AccessControl access) {
        boolean isReadable() {
            return access.hasPrivilege(relation, Privilege.SELECT)
                    || (access.isOwner(relation) && access.hasSchemaPrivilege(getSchema(), Privilege.USAGE));
        }

        String getSchema() {
            return relation.name().schema();
        }

        String getName() {
            return relation.name().name();
        }

        boolean isTable() {
            return relation instanceof TableDefinition && !isMaterialized();
        }

        boolean isView() {
            return !(relation instanceof TableDefinition);
        }

        boolean isMaterialized() {
            return access.catalog().findMaterializedQuery(relation) != null;
        }

        boolean isPopulated() {
            ViewDefinition query = findQuery();
            return query == null || query.materialization() != ViewDefinition.Materialization.UNPOPULATED;
        }

        /** Returns the query of a view or materialized view. */
        @Nullable
        ViewDefinition findQuery() {
            return relation instanceof ViewDefinition view
                    ? view
                    : access.catalog().findMaterializedQuery(relation);
        }

        boolean isTemporary() {
            return CatalogView.isTemporarySchema(getSchema());
        }

        @Nullable
        String findViewSql(ScanRequest request) {
            String name = Setting.SEARCH_PATH.getSqlName();
            List<String> searchPath =
                    new SettingValue(name, requireNonNull(request.settings().apply(name))).parseIdentifiers();
            ViewDefinition view = findQuery();
            return isReadable() && view != null
                    ? StoredTexts.formatCurrentQuery(
                            view,
                            request::findRelation,
                            Identifiers::quoteIfNeeded,
                            other -> searchPath.contains(other.schema()) && !request.isShadowed(other))
                    : null;
        }

        Stream<ColumnEntry> listColumns() {
            return IntStream.range(0, relation.columns().size())
                    .mapToObj(index ->
                            new ColumnEntry(this, index + 1, relation.columns().get(index)))
                    .filter(column -> !relation.isSystemColumn(column.definition()));
        }
    }

    /** A column, whose {@code number} counts from 1. */
    record ColumnEntry(RelationEntry owner, int number, ColumnDefinition definition) {
        @Nullable
        String findDefaultText() {
            return SequenceRows.findDefaultText(owner.relation(), definition);
        }

        @Nullable
        String findIdentityKind() {
            return SequenceRows.findIdentityKind(owner.relation(), definition);
        }

        @Nullable
        String findComment() {
            return owner.attributes().comments().get(definition.id());
        }
    }

    AccessControl getAccess() {
        return request.access();
    }

    Catalog getCatalog() {
        return request.catalog();
    }

    Stream<RelationEntry> listRelations() {
        return listRelations(_ -> true);
    }

    /** Omits the relations whose identifiers the query does not accept in {@code oidColumnName}. */
    Stream<RelationEntry> listRelations(String oidColumnName) {
        if (request.domains().get(oidColumnName) instanceof ValueDomain.AnyOf(List<Object> members)) {
            List<Integer> oids = members.stream()
                    .map(member -> ((Long) member).intValue())
                    .distinct()
                    .toList();
            if (oids.stream().allMatch(oid -> Oids.unpackRelationId(oid) != null)) {
                return oids.stream().flatMap(oid -> Stream.ofNullable(findPackedRelation(oid)));
            }
        }
        Predicate<@Nullable Object> filter = request.createFilter(oidColumnName);
        return listRelations(oid -> filter.test((long) oid));
    }

    Stream<RelationEntry> listRelations(IntPredicate acceptsOid) {
        return Stream.concat(
                getCatalog().relationIds().values().stream()
                        .filter(relationId -> acceptsOid.test(Oids.getRelationOid(relationId)))
                        .flatMap(relationId -> Stream.ofNullable(findEntry(relationId))),
                request.virtualTables().getDefinitions().stream()
                        .map(table -> new RelationEntry(
                                table, Oids.getVirtualTableOid(table.name()), BUILT_IN, request.access()))
                        .filter(entry -> acceptsOid.test(entry.oid())));
    }

    /** Finds a relation without a search, unless its identifier is a hash. */
    @Nullable
    RelationEntry findPackedRelation(int oid) {
        Long relationId = Oids.unpackRelationId(oid);
        return relationId == null ? null : findEntry(relationId);
    }

    private @Nullable RelationEntry findEntry(long relationId) {
        Relation relation = getCatalog().findRelation(relationId);
        return relation == null || ViewDefinition.isFunction(relation)
                ? null
                : new RelationEntry(
                        relation,
                        Oids.getRelationOid(relationId),
                        // pg_dump would export the grants of the history's views, which every cluster makes itself.
                        (relation instanceof ViewDefinition && AuditSchema.containsRelation(relation.name()))
                                ? BUILT_IN
                                : getCatalog().getRelationAttributes(relationId),
                        request.access());
    }

    Stream<String> listSchemas() {
        return Stream.concat(
                        request.virtualTables().getSchemaNames().stream(), getCatalog().schemas().keySet().stream())
                .distinct();
    }

    ObjectAttributes getSchemaAttributes(String schema) {
        return schema.equals(AuditSchema.NAME)
                ? BUILT_IN
                : getCatalog().schemas().getOrDefault(schema, BUILT_IN);
    }

    /** A user and a team with the same name are one role. */
    Stream<String> listRoles() {
        return Streams.concat(
                        Stream.of(User.ADMINISTRATOR_NAME),
                        getCatalog().users().keySet().stream(),
                        getCatalog().teams().keySet().stream())
                .distinct();
    }

    int getSystemTableOid(String name) {
        return Oids.getRelationOid(getCatalog(), new QualifiedName(CatalogView.SYSTEM_SCHEMA, name));
    }

    /** Returns false if the query discards the rows in which {@code columnName} has {@code value}. */
    boolean mayMatch(String columnName, Object value) {
        return !(request.domains().get(columnName) instanceof ValueDomain.AnyOf domain)
                || domain.members().contains(value);
    }
}
