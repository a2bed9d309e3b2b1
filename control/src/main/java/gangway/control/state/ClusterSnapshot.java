package gangway.control.state;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.LostWrites;
import java.util.List;
import java.util.stream.Stream;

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
        AdmissionPass.Snapshot admissionPass) {
    private static final long SKIPPED_INDEX_COUNT = 1_000_000_000_000L;
    private static final int SKIPPED_COORDINATOR_COUNT = 1_000_000;

    /** Removes the coordinators, and advances all counters so that no ticket, write or table gets the id of a lost one. */
    ClusterSnapshot skipLostHistory(long firstLostWriteId) {
        LostWrites lost = new LostWrites(firstLostWriteId, stateIndex + SKIPPED_INDEX_COUNT);
        return new ClusterSnapshot(
                clusterId,
                stateIndex + SKIPPED_INDEX_COUNT,
                clusterTimeMillis,
                catalog,
                fences,
                new CoordinatorRegistry.Snapshot(
                        coordinators.lastCoordinatorId() + SKIPPED_COORDINATOR_COUNT, List.of()),
                scheduler,
                new TicketRegistry.Snapshot(
                        tickets.lastTicketId() + SKIPPED_INDEX_COUNT,
                        tickets.lastAdmissionIndex(),
                        tickets.liveTickets(),
                        tickets.history(),
                        tickets.usageByTeam(),
                        tickets.requests()),
                deferredReplies,
                Stream.concat(lostWrites.stream(), Stream.of(lost)).toList(),
                pins,
                admissionPass);
    }
}
