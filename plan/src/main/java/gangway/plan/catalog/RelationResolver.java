package gangway.plan.catalog;

import org.jspecify.annotations.Nullable;

/** Resolves names against one version of the catalog. It may be called from any thread. */
public interface RelationResolver {
    boolean hasSchema(String schema);

    /** Returns the relation, or null if there is none. It is called for every execution, so it must be cheap. */
    @Nullable
    Relation findRelation(QualifiedName name);
}
