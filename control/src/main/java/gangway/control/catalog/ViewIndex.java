package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.pcollections.PMap;
import org.pcollections.TreePSet;

/** The ids of the views that depend on each relation. Immutable. */
public record ViewIndex(Map<QualifiedName, Set<Long>> viewIdsByDependency) {
    public static final ViewIndex EMPTY = new ViewIndex(Map.of());

    public ViewIndex addViews(Collection<View> views) {
        ViewIndex index = this;
        for (View view : views) {
            index = index.mapDependencies(view.definition(), TreePSet::plus);
        }
        return index;
    }

    ViewIndex removeView(View view) {
        return mapDependencies(view.definition(), TreePSet::minus);
    }

    /** Returns the views that prevent a drop of {@code name}. */
    List<View> findDependentViews(QualifiedName name, Map<Long, View> views) {
        return findReferringViews(name, views).stream()
                .filter(view -> !view.definition().isWeakDependency(name))
                .toList();
    }

    /** Like {@link #findDependentViews}, but includes weak dependencies. */
    List<View> findReferringViews(QualifiedName name, Map<Long, View> views) {
        return viewIdsByDependency.getOrDefault(name, Set.of()).stream()
                .map(viewId -> requireNonNull(views.get(viewId)))
                .toList();
    }

    private ViewIndex mapDependencies(ViewDefinition view, BiFunction<TreePSet<Long>, Long, Set<Long>> function) {
        PMap<QualifiedName, Set<Long>> index = PersistentMaps.toSortedMap(viewIdsByDependency);
        for (QualifiedName dependency : view.dependencies()) {
            Set<Long> viewIds =
                    function.apply(PersistentMaps.toSortedSet(index.getOrDefault(dependency, Set.of())), view.id());
            index = viewIds.isEmpty() ? index.minus(dependency) : index.plus(dependency, viewIds);
        }
        return new ViewIndex(index);
    }
}
