package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Table;
import gangway.coordinator.cluster.SnapshotPin;

/**
 * The rows of a table when a write was answered that is stored only later. That write reads them, and so conflicts with every later
 * change of its keys.
 *
 * @param pin has its catalog
 * @param isOpenWrite whether a layout change of the table waits for {@code pin}
 * @param release closes {@code pin}
 */
public record TableSnapshot(long tableId, SnapshotPin pin, boolean isOpenWrite, Runnable release) {
    public long getCatalogVersion() {
        return pin.catalog.resultNow().version();
    }

    /** Returns whether the table has other rows in {@code latest}. A compaction or a layout change leaves them the same. */
    public boolean isOutdated(Catalog latest) {
        Table pinned = pin.catalog.resultNow().tables().get(tableId);
        Table current = latest.tables().get(tableId);
        return pinned != null && current != null && current.dataVersion() > pinned.dataVersion();
    }
}
