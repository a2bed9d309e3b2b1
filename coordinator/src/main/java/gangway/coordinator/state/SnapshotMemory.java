package gangway.coordinator.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.VersionSizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Bounds the heap of the catalog versions that snapshots retain. A team is charged for the differences between its
 * consecutive versions. While all teams together exceed the capacity, a team above its equal share gets no further
 * version. What several teams retain counts once toward the capacity. Thread-safe.
 *
 * <p>Later commits make an open snapshot costly, so refusals alone are no bound. While several versions are open, a periodic check
 * also compares them with the latest one, and above {@link #revocationBytes} ends sessions of the team that retains most.
 */
public final class SnapshotMemory {
    /** A team is never refused this many versions. */
    private static final int UNCOUNTED_VERSION_COUNT = 4;

    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The next check waits this many times the duration of the last one, which bounds their share of a core. */
    private static final int CHECK_INTERVAL_FACTOR = 20;

    private static final String HINT =
            "End idle REPEATABLE READ transactions. An administrator can increase the coordinator's heap.";

    /** One snapshot's use of a version. */
    final class Reservation implements AutoCloseable {
        private final TeamVersions teamVersions;
        private final long version;
        private final Consumer<SqlError> terminator;

        private Reservation(TeamVersions teamVersions, long version, Consumer<SqlError> terminator) {
            this.teamVersions = teamVersions;
            this.version = version;
            this.terminator = terminator;
        }

        @Override
        public void close() {
            teamVersions.removeSnapshot(this);
            allVersions.removeSnapshot(this);
        }
    }

    /** A version with the bytes that the next one of its list does not share. */
    private record Usage(long byteCount, List<Reservation> snapshots) {}

    private final long capacityBytes;
    private final long revocationBytes;
    private final Map<String, TeamVersions> versionsByTeam = new ConcurrentHashMap<>();
    private final AtomicBoolean isCheckScheduled = new AtomicBoolean();

    /** The versions of all teams. Its lock may be taken under a team's lock, but not the reverse. */
    private final TeamVersions allVersions = new TeamVersions("");

    SnapshotMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        revocationBytes = capacityBytes + capacityBytes / 2;
    }

    /**
     * Charges {@code catalog} to {@code team}, or throws SQLSTATE 53200.
     *
     * @param terminator ends the session if the reservation is revoked
     */
    Reservation reserveVersion(
            String team, Catalog catalog, Supplier<Catalog> latestCatalog, Consumer<SqlError> terminator) {
        TeamVersions teamVersions = versionsByTeam.computeIfAbsent(team, TeamVersions::new);
        Reservation reservation = new Reservation(teamVersions, catalog.version(), terminator);
        try {
            allVersions.pinVersion(catalog, reservation);
            teamVersions.addSnapshot(catalog, reservation);
        } catch (RuntimeException | Error exception) {
            reservation.close();
            throw exception;
        }
        scheduleCheck(latestCatalog, MIN_CHECK_INTERVAL_NANOS);
        return reservation;
    }

    private void scheduleCheck(Supplier<Catalog> latestCatalog, long delayNanos) {
        if (allVersions.getVersionCount() > 1 && isCheckScheduled.compareAndSet(false, true)) {
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(() -> runCheck(latestCatalog));
        }
    }

    private void runCheck(Supplier<Catalog> latestCatalog) {
        long startNanos = System.nanoTime();
        try {
            revokeExcessVersions(latestCatalog.get());
        } finally {
            isCheckScheduled.set(false);
            scheduleCheck(
                    latestCatalog,
                    Math.max(MIN_CHECK_INTERVAL_NANOS, CHECK_INTERVAL_FACTOR * (System.nanoTime() - startNanos)));
        }
    }

    /** A single version is never revoked, because the limit of the metadata bounds it. */
    private void revokeExcessVersions(Catalog latest) {
        while (allVersions.getVersionCount() > 1 && sumBytes(allVersions.measureUsages(latest)) > revocationBytes) {
            List<Usage> largestTeam = selectRevokedTeam(latest);
            if (largestTeam.isEmpty()) {
                return;
            }
            Usage largest = largestTeam.stream()
                    .max(Comparator.comparingLong(Usage::byteCount))
                    .orElseThrow();
            for (Reservation snapshot : largest.snapshots()) {
                snapshot.close();
                snapshot.terminator.accept(new SqlError(
                                SqlState.OUT_OF_MEMORY,
                                "the snapshots of team \"%s\" retain %s bytes of old catalog versions, and the coordinator allows %s bytes for all teams"
                                        .formatted(snapshot.teamVersions.team, sumBytes(largestTeam), revocationBytes))
                        .withHint(HINT));
            }
        }
    }

    /**
     * Returns the usages of the team that retains most, or an empty list. Of the teams above their share of the capacity, those with several
     * versions come first, because other teams' commits alone determine what a single version costs.
     */
    private List<Usage> selectRevokedTeam(Catalog latest) {
        List<List<Usage>> teams = versionsByTeam.values().stream()
                .map(versions -> versions.measureUsages(latest))
                .filter(usages -> !usages.isEmpty())
                .toList();
        return teams.stream()
                .max(Comparator.comparing((List<Usage> usages) ->
                                usages.size() > 1 && sumBytes(usages) > capacityBytes / teams.size())
                        .thenComparingLong(SnapshotMemory::sumBytes))
                .orElse(List.of());
    }

    private static long sumBytes(List<Usage> usages) {
        return usages.stream().mapToLong(Usage::byteCount).sum();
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

    private static final class PinnedVersion {
        final Catalog catalog;
        final Set<Reservation> snapshots = new HashSet<>();

        /** The later version against which {@code unsharedBytes} was measured, or -1. */
        long nextVersion = -1;

        long unsharedBytes;

        PinnedVersion(Catalog catalog) {
            this.catalog = catalog;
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

        synchronized int getVersionCount() {
            return versions.size();
        }

        synchronized void pinVersion(Catalog catalog, Reservation snapshot) {
            versions.computeIfAbsent(catalog.version(), _ -> new PinnedVersion(catalog))
                    .snapshots
                    .add(snapshot);
        }

        synchronized void addSnapshot(Catalog catalog, Reservation snapshot) {
            boolean isNewVersion = !versions.containsKey(catalog.version());
            pinVersion(catalog, snapshot);
            if (isNewVersion && versions.size() > UNCOUNTED_VERSION_COUNT && exceedsShare(measureTotalBytes())) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "team \"%s\" has too many snapshots: its %s catalog versions need %s bytes, and the coordinator allows %s bytes for all teams"
                                .formatted(team, versions.size(), totalBytes, capacityBytes),
                        HINT);
            }
        }

        synchronized void removeSnapshot(Reservation snapshot) {
            PinnedVersion pinned = versions.get(snapshot.version);
            if (pinned != null && pinned.snapshots.remove(snapshot) && pinned.snapshots.isEmpty()) {
                versions.remove(snapshot.version);
                totalBytes -= pinned.unsharedBytes;
            }
        }

        /** Measures the versions whose successor has changed. The newest version costs nothing. */
        synchronized long measureTotalBytes() {
            Catalog next = null;
            for (PinnedVersion pinned : versions.descendingMap().values()) {
                next = next == null ? pinned.catalog : next;
                if (pinned.nextVersion != next.version()) {
                    long byteCount = VersionSizes.estimateUnsharedBytes(pinned.catalog, next);
                    totalBytes += byteCount - pinned.unsharedBytes;
                    pinned.unsharedBytes = byteCount;
                    pinned.nextVersion = next.version();
                }
                next = pinned.catalog;
            }
            return totalBytes;
        }

        /** Includes what the newest version does not share with {@code latest}, which is measured without the lock. */
        List<Usage> measureUsages(Catalog latest) {
            List<Usage> usages = new ArrayList<>();
            Catalog newest;
            synchronized (this) {
                if (versions.isEmpty()) {
                    return usages;
                }
                var _ = measureTotalBytes();
                versions.values()
                        .forEach(pinned -> usages.add(new Usage(pinned.unsharedBytes, List.copyOf(pinned.snapshots))));
                newest = versions.lastEntry().getValue().catalog;
            }
            if (newest.version() < latest.version()) {
                usages.add(new Usage(
                        VersionSizes.estimateUnsharedBytes(newest, latest),
                        usages.removeLast().snapshots()));
            }
            return usages;
        }
    }
}
