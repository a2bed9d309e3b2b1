package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.View;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Orders the changes that drop relations, so that each view precedes what it depends on. */
public final class DropPlanner {
    private final Catalog catalog;
    private final Predicate<QualifiedName> isDroppable;
    private final Set<QualifiedName> visitedNames = new HashSet<>();
    private final List<CatalogChange> changes = new ArrayList<>();

    private DropPlanner(Catalog catalog, Predicate<QualifiedName> isDroppable) {
        this.catalog = catalog;
        this.isDroppable = isDroppable;
    }

    /** Plans {@code DROP SCHEMA IF EXISTS schema CASCADE}. */
    public static List<CatalogChange> planSchemaDrop(Catalog catalog, String schema) {
        if (!catalog.hasSchema(schema)) {
            return ImmutableList.of();
        }
        Set<QualifiedName> names = catalog.getRelationIdsInSchema(schema).keySet();
        return ImmutableList.<CatalogChange>builder()
                .addAll(planRelationDrops(catalog, names, true))
                .add(new CatalogChange.DropSchema(schema))
                .build();
    }

    /** Plans {@code DROP TABLE IF EXISTS ... CASCADE}. */
    public static List<CatalogChange> planTableDrops(Catalog catalog, Set<Long> tableIds) {
        return planRelationDrops(
                catalog,
                tableIds.stream()
                        .filter(catalog.tables()::containsKey)
                        .map(tableId -> catalog.getTable(tableId).definition().name())
                        .collect(Collectors.toSet()),
                true);
    }

    /** Without {@code isCascade}, a dependent view that is not in {@code names} stays, and the catalog refuses the changes. */
    static List<CatalogChange> planRelationDrops(Catalog catalog, Set<QualifiedName> names, boolean isCascade) {
        DropPlanner planner = new DropPlanner(catalog, name -> isCascade || names.contains(name));
        names.forEach(planner::addDrop);
        return planner.changes;
    }

    static List<ViewDefinition> findDependentViews(Catalog catalog, QualifiedName name) {
        return Lists.transform(catalog.findDependentViews(name), View::definition);
    }

    private void addDrop(QualifiedName name) {
        if (isDroppable.test(name) && visitedNames.add(name)) {
            findDependentViews(catalog, name).forEach(view -> addDrop(view.name()));
            changes.add(new CatalogChange.DropRelation(
                    requireNonNull(catalog.relationIds().get(name))));
        }
    }
}
