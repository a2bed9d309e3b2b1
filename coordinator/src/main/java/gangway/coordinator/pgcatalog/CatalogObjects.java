package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import gangway.columnar.ValueDomain;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.User;
import gangway.coordinator.local.ScanRequest;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations, schemas and roles of one catalog version, as the system catalogs list them. */
record CatalogObjects(ScanRequest request) {
    private static final ObjectAttributes BUILT_IN = new ObjectAttributes(User.ADMINISTRATOR_NAME, Map.of(), Map.of());

    /** A relation. Its name and columns are public; its size and query are shown only if {@code isReadable}. */
    record RelationEntry(Relation relation, int oid, ObjectAttributes attributes, boolean isReadable) {
        String getSchema() {
            return relation.name().schema();
        }

        String getName() {
            return relation.name().name();
        }

        boolean isTable() {
            return relation instanceof TableDefinition;
        }

        boolean isTemporary() {
            return CatalogView.isTemporarySchema(getSchema());
        }

        @Nullable
        String findViewSql(ScanRequest request) {
            String name = Setting.SEARCH_PATH.getSqlName();
            List<String> searchPath =
                    new SettingValue(name, requireNonNull(request.settings().apply(name))).parseIdentifiers();
            return isReadable && relation instanceof ViewDefinition view
                    ? StoredTexts.formatCurrentQuery(
                            view, request::findRelation, Identifiers::quoteIfNeeded, searchPath)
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
        String findComment() {
            return owner.attributes().comments().get(definition.id());
        }
    }

    Catalog getCatalog() {
        return request.catalog();
    }

    Stream<RelationEntry> listRelations() {
        Catalog catalog = getCatalog();
        Stream<RelationEntry> storedRelations = catalog.relationIds().entrySet().stream()
                .map(entry -> {
                    Relation relation = requireNonNull(catalog.findRelation(entry.getKey()));
                    return new RelationEntry(
                            relation,
                            Oids.getRelationOid(entry.getValue()),
                            catalog.getRelationAttributes(entry.getValue()),
                            request.access().hasPrivilege(relation, Privilege.SELECT));
                });
        return Stream.concat(
                storedRelations,
                request.virtualTables().getDefinitions().stream()
                        .map(table ->
                                new RelationEntry(table, Oids.getRelationOid(catalog, table.name()), BUILT_IN, true)));
    }

    Stream<String> listSchemas() {
        return Stream.concat(
                request.virtualTables().getSchemaNames().stream(), getCatalog().schemas().keySet().stream());
    }

    ObjectAttributes getSchemaAttributes(String schema) {
        return getCatalog().schemas().getOrDefault(schema, BUILT_IN);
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
