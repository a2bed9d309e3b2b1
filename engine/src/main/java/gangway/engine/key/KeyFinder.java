package gangway.engine.key;

import gangway.columnar.Vector;

/** Looks up keys in a table that no longer changes. Confined to one thread. */
@FunctionalInterface
public interface KeyFinder {
    /** Writes the id of each of the first {@code rowCount} keys to {@code ids}, or -1 if it is absent. */
    void findKeys(Vector[] keys, int rowCount, int[] ids);
}
