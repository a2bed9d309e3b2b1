package gangway.control.catalog;

import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of an open transaction. It continues from its previous result where it can, so that a statement does
 * not pay for all earlier ones. Thread-safe.
 */
public final class CatalogOverlay {
    private record Result(Catalog base, List<CatalogChange> changes, Catalog catalog) {
        @SuppressWarnings("ReferenceEquality")
        boolean isPrefixOf(Catalog otherBase, List<CatalogChange> otherChanges) {
            return base == otherBase
                    && changes.size() <= otherChanges.size()
                    && changes.equals(otherChanges.subList(0, changes.size()));
        }
    }

    /** The reference is soft, so that idle transactions cannot fill the heap with versions. */
    private volatile SoftReference<@Nullable Result> previousResult = new SoftReference<>(null);

    /** Returns the same as {@link Catalog#applyChanges}. */
    public Catalog applyChanges(Catalog base, List<CatalogChange> changes) {
        if (changes.isEmpty()) {
            return base;
        }
        Result previous = previousResult.get();
        Result start =
                previous != null && previous.isPrefixOf(base, changes) ? previous : new Result(base, List.of(), base);
        Catalog catalog = start.catalog()
                .applyChanges(changes.subList(start.changes().size(), changes.size()), base.version() + 1);
        previousResult = new SoftReference<>(new Result(base, List.copyOf(changes), catalog));
        return catalog;
    }
}
