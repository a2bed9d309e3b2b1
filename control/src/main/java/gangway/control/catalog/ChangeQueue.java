package gangway.control.catalog;

import java.util.Comparator;
import java.util.Set;
import org.pcollections.TreePSet;

/**
 * The latest changes of tables' writes, so that background work visits only what has changed. Immutable.
 *
 * @param completeAfterVersion the queue has all changes of later catalog versions
 */
public record ChangeQueue(long completeAfterVersion, Set<Change> changes) {
    static final ChangeQueue EMPTY = new ChangeQueue(0, Set.of());
    private static final int MAX_CHANGE_COUNT = 8192;

    /** A change of one table. With {@code removesFiles}, workers may hold files of it that are no longer referenced. */
    public record Change(long version, long tableId, boolean removesFiles) implements Comparable<Change> {
        private static final Comparator<Change> ORDER = Comparator.comparingLong(Change::version)
                .thenComparingLong(Change::tableId)
                .thenComparing(Change::removesFiles);

        @Override
        public int compareTo(Change other) {
            return ORDER.compare(this, other);
        }
    }

    public ChangeQueue {
        changes = PersistentMaps.toSortedSet(changes);
    }

    /** Returns the retained changes after {@code version}, oldest first. */
    public Set<Change> listChangesAfter(long version) {
        return PersistentMaps.toSortedSet(changes).tailSet(new Change(version, Long.MAX_VALUE, true), false);
    }

    ChangeQueue addChange(Change change) {
        TreePSet<Change> extended = PersistentMaps.toSortedSet(changes).plus(change);
        return extended.size() <= MAX_CHANGE_COUNT
                ? new ChangeQueue(completeAfterVersion, extended)
                : new ChangeQueue(extended.first().version(), extended.minusFirst());
    }
}
