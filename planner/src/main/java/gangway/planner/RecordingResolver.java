package gangway.planner;

import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records the lookups of one analysis, including the failed ones. The analysis is valid wherever they repeat. */
final class RecordingResolver implements RelationResolver {
    private final RelationResolver delegate;
    private final Map<String, Boolean> schemas = new HashMap<>();
    private final Map<QualifiedName, Optional<Relation>> relations = new HashMap<>();

    RecordingResolver(RelationResolver delegate) {
        this.delegate = delegate;
    }

    /** The recorded lookups, without a reference to the catalog that answered them. */
    record Lookups(Map<String, Boolean> schemas, Map<QualifiedName, Optional<Relation>> relations) {
        boolean areRepeatable(RelationResolver resolver) {
            for (Map.Entry<QualifiedName, Optional<Relation>> lookup : relations.entrySet()) {
                if (!Objects.equals(lookup.getValue().orElse(null), resolver.findRelation(lookup.getKey()))) {
                    return false;
                }
            }
            return schemas.entrySet().stream()
                    .allMatch(lookup -> resolver.hasSchema(lookup.getKey()) == lookup.getValue());
        }
    }

    Lookups getLookups() {
        return new Lookups(Map.copyOf(schemas), Map.copyOf(relations));
    }

    @Override
    public boolean hasSchema(String schema) {
        return schemas.computeIfAbsent(schema, delegate::hasSchema);
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        return relations
                .computeIfAbsent(name, _ -> Optional.ofNullable(delegate.findRelation(name)))
                .orElse(null);
    }
}
