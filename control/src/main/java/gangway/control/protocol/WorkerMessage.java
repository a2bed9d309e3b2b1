package gangway.control.protocol;

import gangway.columnar.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A control message to a worker. */
public sealed interface WorkerMessage {
    /**
     * The leader's reply to the heartbeat of a registered boot.
     *
     * @param liveGrants present if requested, or if the worker's fence is above its {@code rejectIndex}
     * @param oldestOpenWriteId among the writes that began after the registration, or {@code Long.MAX_VALUE}
     * @param newWorkerAddresses the workers that have registered after the recipient, and after the position of its heartbeat
     * @param usualBytesPerSecond the median of the workers' {@link ManagerMessage.Heartbeat#peakBytesPerSecond}
     * @param deadWorkers null if there are none
     */
    record HeartbeatReply(
            long bootId,
            long clusterId,
            int workerIndex,
            long registrationIndex,
            @Nullable LiveGrants liveGrants,
            HistoryPosition position,
            long oldestOpenWriteId,
            int clusterVersion,
            List<String> newWorkerAddresses,
            long usualBytesPerSecond,
            @SinceVersion(2) @Nullable WorkerSet deadWorkers)
            implements WorkerMessage {}

    /** The reply to a {@link ManifestRequest}. There is none while the worker has nothing to do. */
    record ManifestReply(long bootId, StorageManifest manifest) implements WorkerMessage {}

    record RegistrationRefusal(long bootId, String reason) implements WorkerMessage {}

    /** Asks for a {@link ManagerMessage.SpeedReport}. {@code isDegraded} is the current verdict on the worker. */
    record SpeedTestRequest(boolean isDegraded) implements WorkerMessage {}

    /** Shows that a coordinator with long-running grants on this worker is alive. */
    record CoordinatorHeartbeat(int coordinatorId) implements WorkerMessage {}
}
