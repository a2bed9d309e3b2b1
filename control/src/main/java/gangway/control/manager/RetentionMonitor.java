package gangway.control.manager;

import com.google.common.collect.Iterables;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CommitClock;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.VersionPins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the retained files and write histories whose pins have ended. */
final class RetentionMonitor {
    private static final long CHECK_INTERVAL_MILLIS = 1_000;
    private static final int MAX_RELEASED_TABLE_COUNT = 1024;

    /** The workers need about this long to delete the files that a round has freed, and to notice the space. */
    private static final long SHORTAGE_INTERVAL_MILLIS = 3_000;

    private final ManagerContext context;
    private final LogEndTracker logEnds;
    private long nextCheckAtMillis = Long.MIN_VALUE;

    /** The latest clock of the catalog, and a local time that is not before its commit. */
    private @Nullable CommitClock observedClock;

    private long observedAtMillis;
    private long nextShortageAtMillis = Long.MIN_VALUE;
    private boolean isShortOfSpace;

    RetentionMonitor(ManagerContext context) {
        this.context = context;
        logEnds = new LogEndTracker(context);
    }

    void onSpaceShortage(long timeMillis) {
        isShortOfSpace |= timeMillis >= nextShortageAtMillis;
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
        changes.addAll(new HistoryExpiry(context.state.getCatalog(), context.warnings)
                .planExpiry(estimateNowMicros(timeMillis), isShortOfSpace));
        if (isShortOfSpace) {
            isShortOfSpace = false;
            nextShortageAtMillis = timeMillis + SHORTAGE_INTERVAL_MILLIS;
        }
        return changes;
    }

    /** Uses only monotonic clocks, so that a step of the leader's wall clock removes no history. */
    private long estimateNowMicros(long timeMillis) {
        CommitClock clock = context.state.getCatalog().history().clock();
        if (!clock.equals(observedClock)) {
            observedClock = clock;
            observedAtMillis = timeMillis;
        }
        return clock.extrapolateMicros(Math.max(
                context.state.getClusterTimeMillis(), clock.clusterTimeMillis() + timeMillis - observedAtMillis));
    }
}
