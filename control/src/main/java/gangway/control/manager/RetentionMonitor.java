package gangway.control.manager;

import com.google.common.collect.Iterables;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.VersionPins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the retained files and write histories whose pins have ended. */
final class RetentionMonitor {
    private static final long CHECK_INTERVAL_MILLIS = 1_000;
    private static final int MAX_RELEASED_TABLE_COUNT = 1024;

    private final ManagerContext context;
    private final LogEndTracker logEnds;
    private long nextCheckAtMillis = Long.MIN_VALUE;

    RetentionMonitor(ManagerContext context) {
        this.context = context;
        logEnds = new LogEndTracker(context);
    }

    /** Returns the changes that the leader proposes now. */
    List<CatalogChange> pollReleases(long timeMillis) {
        if (timeMillis < nextCheckAtMillis) {
            return List.of();
        }
        nextCheckAtMillis = timeMillis + CHECK_INTERVAL_MILLIS;
        VersionPins pins = new VersionPins(
                context.state.getCatalog().version(), context.state.listSnapshotVersions(), logEnds.updateRanges());
        List<Long> tableIds = context.state.getCatalog().groups().values().stream()
                .flatMap(group -> group.retainedWritesByTable().entrySet().stream())
                .filter(table -> !Iterables.all(table.getValue(), pins::isPinned))
                .map(Map.Entry::getKey)
                .limit(MAX_RELEASED_TABLE_COUNT)
                .toList();
        List<CatalogChange> changes = new ArrayList<>(context.state.planHistoryReleases(MAX_RELEASED_TABLE_COUNT));
        if (!tableIds.isEmpty()) {
            changes.add(new CatalogChange.ReleaseFiles(tableIds, pins));
        }
        return changes;
    }
}
