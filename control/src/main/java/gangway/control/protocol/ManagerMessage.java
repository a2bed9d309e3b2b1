package gangway.control.protocol;

import com.google.common.collect.Sets;
import gangway.columnar.SinceVersion;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.SpaceExpiry;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A message to a manager. A {@code clusterId} is 0 until the sender has first registered. */
public sealed interface ManagerMessage
        permits CommandBatch,
                ManagerMessage.Renewal,
                ManagerMessage.Read,
                ManagerMessage.CatalogRequest,
                ManagerMessage.Heartbeat,
                ManagerMessage.HealthReport,
                ManagerMessage.LoadReport,
                ManagerMessage.SpeedReport,
                ManagerMessage.SlowLinkReport,
                ManagerMessage.StorageReport,
                ManagerMessage.SpaceShortage,
                ManagerMessage.DiskReport {

    /**
     * Registers a coordinator or renews its lease.
     *
     * @param hasEventGap whether events arrived out of order, so that the leader should send them again
     * @param largeCommitId the request id of the coordinator's first unfinished large commit, or 0
     * @param largeCommitBytes the estimated size of that commit once the leader has permitted it, otherwise 0
     * @param stateLimits those that follow from the heaps of the coordinator and of the managers that it knows
     */
    record Renewal(
            CoordinatorIdentity identity,
            long clusterId,
            int coordinatorId,
            long receivedEventNumber,
            boolean hasEventGap,
            long largeCommitId,
            long largeCommitBytes,
            @SinceVersion(2) @Nullable StateLimits stateLimits)
            implements ManagerMessage {}

    /** A read, which a manager answers only if its state has reached {@code minStateIndex}. */
    record Read(long bootId, long requestId, long minStateIndex, ReadRequest request) implements ManagerMessage {}

    /**
     * Requests a chunk of the catalog's {@code version}. If the manager is not sending that version to the coordinator, it
     * replies with the first chunk of a version that is at least as new.
     */
    record CatalogRequest(long bootId, int coordinatorId, long version, int chunkIndex) implements ManagerMessage {}

    /**
     * Registers a worker or shows that it is alive.
     *
     * @param rejectIndex the index of the newest list of live grants that the worker has
     * @param position the latest state that this or an earlier boot has seen
     * @param maxWriteId the highest write id of the worker's files, which may be later than {@code position}
     * @param heardWorkers the workers from which bytes have arrived within the last heartbeat interval
     * @param peakBytesPerSecond the highest recent rate of its host's network traffic, or 0 if the worker is idle
     */
    record Heartbeat(
            WorkerIdentity identity,
            long clusterId,
            long rejectIndex,
            boolean requestsLiveGrants,
            @Nullable ManifestRequest manifestRequest,
            HistoryPosition position,
            long maxWriteId,
            WorkerSet heardWorkers,
            long peakBytesPerSecond)
            implements ManagerMessage {
        /** Creates the heartbeat of a worker without a disk. */
        public Heartbeat(
                WorkerIdentity identity,
                long clusterId,
                long rejectIndex,
                boolean requestsLiveGrants,
                @Nullable ManifestRequest manifestRequest) {
            this(
                    identity,
                    clusterId,
                    rejectIndex,
                    requestsLiveGrants,
                    manifestRequest,
                    HistoryPosition.START,
                    0,
                    WorkerSet.EMPTY,
                    0);
        }
    }

    /** The differences between a worker's disk and a {@link StorageManifest}. */
    record StorageReport(long bootId, CatalogChange.ReportFiles report) implements ManagerMessage {}

    /** What the workers have told a coordinator since its previous report. It asks the leader for a {@code LoadReply}. */
    record LoadReport(int coordinatorId, List<WorkerLoad> loads) implements ManagerMessage {}

    /**
     * A node's current evidence about workers. The node repeats it for as long as it has any.
     *
     * @param workerIndex the sender's index, or {@link #COORDINATOR}
     * @param unreachableWorkers the address that the sender has probed in vain, by worker index
     * @param acknowledgingWorkers those of them whose kernels still acknowledge the sender's bytes
     */
    record HealthReport(
            int workerIndex,
            Map<Integer, String> unreachableWorkers,
            Set<Integer> slowWorkers,
            boolean isStopping,
            boolean isDiskStalled,
            @SinceVersion(2) boolean isWarmingUp,
            @SinceVersion(2) Set<Integer> acknowledgingWorkers)
            implements ManagerMessage {
        public static final int COORDINATOR = -1;

        public HealthReport(
                int workerIndex,
                Map<Integer, String> unreachableWorkers,
                Set<Integer> slowWorkers,
                boolean isStopping,
                boolean isDiskStalled,
                boolean isWarmingUp) {
            this(workerIndex, unreachableWorkers, slowWorkers, isStopping, isDiskStalled, isWarmingUp, Set.of());
        }

        public HealthReport withAcknowledgingWorkers(Set<Integer> workerIndexes) {
            return new HealthReport(
                    workerIndex,
                    unreachableWorkers,
                    slowWorkers,
                    isStopping,
                    isDiskStalled,
                    isWarmingUp,
                    workerIndexes);
        }

        /** Omits the workers that have since registered at another address. */
        public Set<Integer> selectUnreachableWorkers(List<Worker> workers) {
            return Set.copyOf(Sets.filter(
                    unreachableWorkers.keySet(),
                    index -> index < workers.size()
                            && workers.get(index).getAddress().equals(unreachableWorkers.get(index))));
        }

        public boolean hasEvidence() {
            return isStopping
                    || isDiskStalled
                    || isWarmingUp
                    || !unreachableWorkers.isEmpty()
                    || !slowWorkers.isEmpty();
        }
    }

    /**
     * A worker sends it every second while its disk or its limit of segments is nearly full, so that the leader gives up history.
     *
     * @param isUrgent whether writes are about to wait, so that the leader does not wait for the effect of its previous round
     * @param segments null before cluster version 2
     */
    record SpaceShortage(
            String workerName,
            long bootId,
            List<HistoryExpiry.Resource> resources,
            boolean isUrgent,
            @SinceVersion(2) SpaceExpiry.@Nullable SegmentUsage segments)
            implements ManagerMessage {}

    /** A worker sends it every second. It describes the disk of its segments. */
    record DiskReport(String workerName, long bootId, long totalBytes, long freeBytes) implements ManagerMessage {}

    /**
     * A worker's measurement of its machine. The segments are those of the host's TCP connections in about the last second.
     *
     * @param isTest whether it answers a {@link WorkerMessage.SpeedTestRequest}, and is no observation of running queries
     * @param cpuSlowdown the elapsed time for each unit of CPU time
     */
    record SpeedReport(
            int workerIndex, boolean isTest, double cpuSlowdown, long sentSegmentCount, long retransmittedSegmentCount)
            implements ManagerMessage {}

    /** The link of the worker's host is saturated at a far lower rate than other hosts reach. */
    record SlowLinkReport(int workerIndex) implements ManagerMessage {}
}
