package gangway.planner;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ReadPoint;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.ViewDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the lookups of one analysis, including the failed ones. The analysis is valid wherever they repeat. */
final class RecordingResolver implements RelationResolver {
    private final RelationResolver delegate;
    private final Map<String, Boolean> schemas = new HashMap<>();
    private final Map<QualifiedName, Optional<Relation>> relations = new HashMap<>();

    private final Map<QualifiedName, List<ViewDefinition>> functions = new HashMap<>();
    private final Map<Relation, Optional<ViewDefinition>> materializedQueries = new HashMap<>();
    private final Map<List<String>, List<String>> searchPaths = new HashMap<>();
    private final Map<PastLookup, Optional<BoundPastTable>> pastTables = new LinkedHashMap<>();
    private final Map<ReaderLookup, Boolean> pastReaders = new HashMap<>();
    private final Set<Optional<ReadPoint>> defaultPoints = new HashSet<>();

    record PastLookup(
            QualifiedName name, ReadPoint point, @Nullable ViewDefinition reader) {}

    record ReaderLookup(ViewDefinition reader, QualifiedName name, PastTable past) {
        boolean evaluate(RelationResolver resolver) {
            return resolver.isWrittenFor(reader, name, past);
        }
    }

    RecordingResolver(RelationResolver delegate) {
        this.delegate = delegate;
    }

    /** The recorded lookups, without a reference to the catalog that answered them. */
    record Lookups(
            Map<String, Boolean> schemas,
            Map<QualifiedName, Optional<Relation>> relations,
            Map<QualifiedName, List<ViewDefinition>> functions,
            Map<Relation, Optional<ViewDefinition>> materializedQueries,
            Map<List<String>, List<String>> searchPaths,
            Set<Optional<ReadPoint>> defaultPoints,
            Map<PastLookup, Optional<BoundPastTable>> pastTables,
            Map<ReaderLookup, Boolean> pastReaders) {
        boolean areRepeatable(RelationResolver resolver) {
            for (Map.Entry<QualifiedName, Optional<Relation>> lookup : relations.entrySet()) {
                if (!Objects.equals(lookup.getValue().orElse(null), resolver.findRelation(lookup.getKey()))) {
                    return false;
                }
            }
            return schemas.entrySet().stream()
                            .allMatch(lookup -> resolver.hasSchema(lookup.getKey()) == lookup.getValue())
                    && (functions.isEmpty()
                            || functions.equals(Maps.toMap(functions.keySet(), resolver::listFunctions)))
                    && (materializedQueries.isEmpty()
                            || materializedQueries.equals(Maps.toMap(
                                    materializedQueries.keySet(),
                                    table -> Optional.ofNullable(resolver.findMaterializedQuery(table)))))
                    && (searchPaths.isEmpty()
                            || searchPaths.equals(Maps.toMap(searchPaths.keySet(), resolver::resolveSearchPath)))
                    && (defaultPoints.isEmpty()
                            || defaultPoints.contains(Optional.ofNullable(resolver.findDefaultPoint())))
                    && (pastTables.isEmpty() || arePastTablesRepeatable(resolver));
        }

        /** It comes last, because a lookup that the statement would no longer make may fail. */
        private boolean arePastTablesRepeatable(RelationResolver resolver) {
            return pastTables.entrySet().stream()
                            .allMatch(lookup -> Objects.equals(
                                    lookup.getValue().orElse(null),
                                    resolver.findPastTable(
                                            lookup.getKey().name(),
                                            lookup.getKey().point(),
                                            lookup.getKey().reader())))
                    && pastReaders.entrySet().stream()
                            .allMatch(lookup -> lookup.getKey().evaluate(resolver) == lookup.getValue());
        }

        boolean hasTimeParameter() {
            return !pastTables.isEmpty()
                    && pastTables.keySet().stream()
                            .anyMatch(lookup -> lookup.point() instanceof ReadPoint.Time(Expression time)
                                    && Expressions.containsNode(time, Expression.Parameter.class::isInstance));
        }

        List<QualifiedName> listPastNames() {
            return pastTables.values().stream()
                    .flatMap(Optional::stream)
                    .flatMap(past -> Stream.of(past.definition().name(), past.pastName()))
                    .toList();
        }

        List<PastTable> listPastTables() {
            return pastTables.values().stream()
                    .flatMap(Optional::stream)
                    .map(BoundPastTable::table)
                    .distinct()
                    .toList();
        }
    }

    Lookups getLookups() {
        return new Lookups(
                Map.copyOf(schemas),
                Map.copyOf(relations),
                Map.copyOf(functions),
                Map.copyOf(materializedQueries),
                Map.copyOf(searchPaths),
                Set.copyOf(defaultPoints),
                ImmutableMap.copyOf(pastTables),
                Map.copyOf(pastReaders));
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

    @Override
    public List<ViewDefinition> listFunctions(QualifiedName name) {
        return functions.computeIfAbsent(name, delegate::listFunctions);
    }

    @Override
    public @Nullable ViewDefinition findMaterializedQuery(Relation relation) {
        return materializedQueries
                .computeIfAbsent(relation, _ -> Optional.ofNullable(delegate.findMaterializedQuery(relation)))
                .orElse(null);
    }

    @Override
    public List<String> resolveSearchPath(List<String> elements) {
        return searchPaths.computeIfAbsent(elements, delegate::resolveSearchPath);
    }

    @Override
    public @Nullable ReadPoint findDefaultPoint() {
        ReadPoint point = delegate.findDefaultPoint();
        defaultPoints.add(Optional.ofNullable(point));
        return point;
    }

    @Override
    public @Nullable BoundPastTable findPastTable(
            QualifiedName name, ReadPoint point, @Nullable ViewDefinition reader) {
        return pastTables
                .computeIfAbsent(
                        new PastLookup(name, point, reader),
                        _ -> Optional.ofNullable(delegate.findPastTable(name, point, reader)))
                .orElse(null);
    }

    @Override
    public boolean isWrittenFor(ViewDefinition reader, QualifiedName name, PastTable past) {
        return pastReaders.computeIfAbsent(new ReaderLookup(reader, name, past), lookup -> lookup.evaluate(delegate));
    }
}
