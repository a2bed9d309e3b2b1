package gangway.coordinator.local;

import gangway.columnar.ValueDomain;
import gangway.control.catalog.Catalog;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a virtual table.
 *
 * @param settings returns the session's value of a built-in setting
 * @param searchPath the schemas in which the session looks up an unqualified name
 * @param domains by column name, the values that the query can use. The engine filters the rows again, so a table uses
 *     these only to avoid work.
 * @param columnNames the columns that the query reads. The values of the others may be missing.
 */
public record ScanRequest(
        AccessControl access,
        VirtualTables virtualTables,
        Function<String, @Nullable String> settings,
        List<String> searchPath,
        Map<String, ValueDomain> domains,
        Set<String> columnNames) {
    public Identity identity() {
        return access.identity();
    }

    /** Returns the catalog replica with the uncommitted changes of the client's transaction. */
    public Catalog catalog() {
        return access.catalog();
    }

    /** Returns a test that rejects only values of {@code columnName} whose rows the query discards. */
    public Predicate<@Nullable Object> createFilter(String columnName) {
        ValueDomain domain = domains.get(columnName);
        return domain == null ? _ -> true : domain.toPredicate();
    }

    ScanRequest withDomains(Map<String, ValueDomain> newDomains) {
        return new ScanRequest(access, virtualTables, settings, searchPath, newDomains, columnNames);
    }

    ScanRequest withColumnNames(Set<String> newColumnNames) {
        return new ScanRequest(access, virtualTables, settings, searchPath, domains, newColumnNames);
    }

    /** Returns whether a relation earlier in {@code searchPath} has the same unqualified name. */
    public boolean isShadowed(QualifiedName name) {
        return searchPath.stream()
                .takeWhile(schema -> !schema.equals(name.schema()))
                .anyMatch(schema -> findRelation(new QualifiedName(schema, name.name())) != null);
    }

    /** Looks up a stored or virtual relation, whichever session or team it belongs to. */
    public @Nullable Relation findRelation(QualifiedName name) {
        return virtualTables.findRelation(name, catalog());
    }
}
