package gangway.control.state;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SinceVersion;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.StateLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The whole replicated state as an immutable value, which any thread may encode. */
public record ClusterSnapshot(
        long clusterId,
        long stateIndex,
        long clusterTimeMillis,
        Catalog catalog,
        List<Long> fences,
        CoordinatorRegistry.Snapshot coordinators,
        AdmissionScheduler.Snapshot scheduler,
        TicketRegistry.Snapshot tickets,
        List<DeferredReply> deferredReplies,
        List<LostWrites> lostWrites,
        List<SnapshotPins.Pin> pins,
        AdmissionPass.Snapshot admissionPass,
        LogHistory.@Nullable Snapshot history,
        Map<Integer, AbsentManager> absentManagers,
        int clusterVersion,
        long stateHash,
        @SinceVersion(2) @Nullable StateLimits stateLimits) {
    private static final long SKIPPED_INDEX_COUNT = 1_000_000_000_000L;
    private static final long INDEXES_PER_MILLISECOND = 1_000;
    private static final int SKIPPED_COORDINATOR_COUNT = 1_000_000;

    public ClusterSnapshot {
        // A snapshot of release 0.5.0 or earlier decodes it as 0.
        clusterVersion = Math.max(clusterVersion, ClusterVersion.FIRST);
    }

    /** Removes the coordinators, and advances all counters so that no ticket, write or table gets the id of a lost one. */
    ClusterSnapshot skipLostHistory(long firstLostWriteId, long wallTimeMillis) {
        LostWrites lost = new LostWrites(firstLostWriteId, skipLostIds(stateIndex, wallTimeMillis));
        return new ClusterSnapshot(
                clusterId,
                lost.lastWriteId(),
                clusterTimeMillis,
                catalog,
                fences,
                new CoordinatorRegistry.Snapshot(
                        coordinators.lastCoordinatorId() + SKIPPED_COORDINATOR_COUNT, List.of()),
                scheduler,
                new TicketRegistry.Snapshot(
                        skipLostIds(tickets.lastTicketId(), wallTimeMillis),
                        tickets.lastAdmissionIndex(),
                        tickets.liveTickets(),
                        tickets.history(),
                        tickets.usageByTeam(),
                        tickets.requests(),
                        tickets.audit()),
                deferredReplies,
                Stream.concat(lostWrites.stream(), Stream.of(lost)).toList(),
                pins,
                admissionPass,
                null,
                Map.of(),
                clusterVersion,
                0,
                stateLimits);
    }

    /** The lost history may include another recovery. No counter grows as fast as the clock, which is therefore above its ids too. */
    private static long skipLostIds(long lastId, long wallTimeMillis) {
        long clockId = wallTimeMillis * INDEXES_PER_MILLISECOND;
        return clockId > lastId ? clockId : lastId + SKIPPED_INDEX_COUNT;
    }
}
