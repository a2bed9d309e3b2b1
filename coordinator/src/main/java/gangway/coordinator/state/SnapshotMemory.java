package gangway.coordinator.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Table;
import gangway.control.catalog.VersionSizes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the heap of the catalog versions that snapshots retain. A team is charged for the differences between its
 * consecutive versions. While all teams together exceed the capacity, a team above its equal share gets no further
 * version. What several teams retain counts once toward the capacity. Thread-safe.
 */
public final class SnapshotMemory {
    /** A team may always have this many versions, and they are not measured. */
    private static final int UNCOUNTED_VERSION_COUNT = 4;

    private static final int BYTES_PER_COLUMN_STATISTICS = 450;

    /** One snapshot's use of a version. It must be closed exactly once. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    private final long capacityBytes;
    private final Map<String, TeamVersions> versionsByTeam = new ConcurrentHashMap<>();

    /** The versions of all teams. Its lock may be taken under a team's lock, but not the reverse. */
    private final TeamVersions allVersions = new TeamVersions("");

    SnapshotMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /**
     * Charges {@code catalog} to {@code team}, or throws SQLSTATE 53200.
     *
     * @param lastAnalyzeVersion at least the version of the latest {@code ANALYZE} that {@code catalog} includes
     */
    Reservation reserveVersion(String team, Catalog catalog, long lastAnalyzeVersion) {
        PinnedVersion shared = allVersions.pinVersion(catalog, lastAnalyzeVersion);
        try {
            Reservation reservation =
                    versionsByTeam.computeIfAbsent(team, TeamVersions::new).addSnapshot(catalog, lastAnalyzeVersion);
            return () -> {
                reservation.close();
                allVersions.removeSnapshot(shared);
            };
        } catch (RuntimeException | Error exception) {
            allVersions.removeSnapshot(shared);
            throw exception;
        }
    }

    private boolean exceedsShare(long teamBytes) {
        long totalBytes = 0;
        int teamCount = 0;
        for (TeamVersions versions : versionsByTeam.values()) {
            long byteCount = versions.totalBytes;
            totalBytes += byteCount;
            teamCount += byteCount > 0 ? 1 : 0;
        }
        return totalBytes > capacityBytes
                && teamBytes > capacityBytes / teamCount
                && allVersions.measureTotalBytes() > capacityBytes;
    }

    /**
     * Estimates the statistics of {@code earlier} that {@code ANALYZE} replaced in tables without a write, which
     * {@link VersionSizes} omits. The catalog does not list those tables, so this merges both maps in id order. Comparing
     * references takes constant time per table, and charges nothing if {@code later} was decoded separately.
     */
    @SuppressWarnings("ReferenceEquality")
    private static long estimateAnalyzedBytes(Catalog earlier, Catalog later) {
        long byteCount = 0;
        PeekingIterator<Table> laterTables =
                Iterators.peekingIterator(later.tables().values().iterator());
        for (Table before : earlier.tables().values()) {
            while (laterTables.hasNext() && laterTables.peek().getId() <= before.getId()) {
                Table after = laterTables.next();
                if (after.getId() == before.getId()
                        && after.writes() == before.writes()
                        && after.statistics() != before.statistics()) {
                    byteCount += (long) BYTES_PER_COLUMN_STATISTICS
                            * before.statistics().size();
                }
            }
        }
        return byteCount;
    }

    private static final class PinnedVersion {
        final Catalog catalog;
        final long lastAnalyzeVersion;
        int snapshotCount;

        /** The version against which {@code unsharedBytes} was measured, or -1. */
        long baseVersion = -1;

        long unsharedBytes;

        PinnedVersion(Catalog catalog, long lastAnalyzeVersion) {
            this.catalog = catalog;
            this.lastAnalyzeVersion = lastAnalyzeVersion;
        }

        long estimateUnsharedBytes(Catalog previous) {
            long byteCount = VersionSizes.estimateUnsharedBytes(previous, catalog);
            return lastAnalyzeVersion > previous.version()
                    ? byteCount + estimateAnalyzedBytes(previous, catalog)
                    : byteCount;
        }
    }

    private final class TeamVersions {
        private final String team;
        private final NavigableMap<Long, PinnedVersion> versions = new TreeMap<>();

        /** The sum of {@code unsharedBytes}. Other teams read it without the lock. */
        private volatile long totalBytes;

        TeamVersions(String team) {
            this.team = team;
        }

        synchronized PinnedVersion pinVersion(Catalog catalog, long lastAnalyzeVersion) {
            PinnedVersion pinned =
                    versions.computeIfAbsent(catalog.version(), _ -> new PinnedVersion(catalog, lastAnalyzeVersion));
            pinned.snapshotCount++;
            return pinned;
        }

        /** Requires at least one version. */
        synchronized long measureTotalBytes() {
            measureVersions();
            return totalBytes;
        }

        synchronized Reservation addSnapshot(Catalog catalog, long lastAnalyzeVersion) {
            PinnedVersion pinned = pinVersion(catalog, lastAnalyzeVersion);
            try {
                if (pinned.snapshotCount == 1 && versions.size() > UNCOUNTED_VERSION_COUNT) {
                    measureVersions();
                    checkShare();
                }
                return () -> removeSnapshot(pinned);
            } catch (RuntimeException | Error exception) {
                removeSnapshot(pinned);
                throw exception;
            }
        }

        private synchronized void removeSnapshot(PinnedVersion pinned) {
            if (--pinned.snapshotCount == 0) {
                versions.remove(pinned.catalog.version());
                setUnsharedBytes(pinned, 0);
            }
        }

        /** Measures the versions whose predecessor has changed. The oldest version costs nothing. */
        private synchronized void measureVersions() {
            Catalog previous = versions.firstEntry().getValue().catalog;
            for (PinnedVersion pinned : versions.values()) {
                if (pinned.baseVersion != previous.version()) {
                    setUnsharedBytes(pinned, pinned.estimateUnsharedBytes(previous));
                    pinned.baseVersion = previous.version();
                }
                previous = pinned.catalog;
            }
        }

        private synchronized void setUnsharedBytes(PinnedVersion pinned, long byteCount) {
            totalBytes += byteCount - pinned.unsharedBytes;
            pinned.unsharedBytes = byteCount;
        }

        private synchronized void checkShare() {
            if (exceedsShare(totalBytes)) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "team \"%s\" has too many snapshots: its %s catalog versions need %s bytes, and the coordinator allows %s bytes for all teams"
                                .formatted(team, versions.size(), totalBytes, capacityBytes),
                        "End idle REPEATABLE READ transactions. An administrator can increase the coordinator's heap.");
            }
        }
    }
}
