package gangway.plan.catalog;

import gangway.columnar.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves names against one version of the catalog. It may be called from any thread. */
public interface RelationResolver {
    boolean hasSchema(String schema);

    /** Returns the relation, or null if there is none. It is called for every execution, so it must be cheap. */
    @Nullable
    Relation findRelation(QualifiedName name);

    /** Returns the overloads of the SQL function {@code name}. */
    default List<ViewDefinition> listFunctions(QualifiedName name) {
        return List.of();
    }

    /** Returns the schemas that the value {@code elements} of {@code search_path} gives to the statement's user. */
    default List<String> resolveSearchPath(List<String> elements) {
        return elements.stream().filter(this::hasSchema).toList();
    }

    /** Returns the query of {@code relation} if that is the table of a materialized view, and otherwise null. */
    default @Nullable ViewDefinition findMaterializedQuery(Relation relation) {
        return null;
    }

    /** Returns the point at which tables are read unless the statement names one, or null for the present. */
    default @Nullable ReadPoint findDefaultPoint() {
        return null;
    }

    /**
     * Returns the table that {@code name} means at {@code point}, or null if the statement reads {@link #findRelation} instead.
     *
     * @param reader the view that has {@code name} among its dependencies, or null if the statement has the name
     */
    default @Nullable BoundPastTable findPastTable(
            QualifiedName name, ReadPoint point, @Nullable ViewDefinition reader) {
        throw SqlException.createUnsupported("a past read in this context");
    }

    /** Returns whether the view or function {@code reader} was written for the columns of {@code past}, which it calls {@code name}. */
    default boolean isWrittenFor(ViewDefinition reader, QualifiedName name, PastTable past) {
        return false;
    }
}
