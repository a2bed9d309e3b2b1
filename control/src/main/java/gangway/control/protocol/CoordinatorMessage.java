package gangway.control.protocol;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SinceVersion;
import gangway.control.catalog.CatalogChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a manager to a coordinator. */
public sealed interface CoordinatorMessage {
    /**
     * Consecutive events, possibly none, from the leader of {@code term}.
     *
     * @param epochId that of the leader's {@link HistoryPosition}
     * @param appliedCommandNumber acknowledges the commands up to this number
     */
    record EventBatch(
            long term,
            long clusterId,
            long epochId,
            long bootId,
            int coordinatorId,
            long appliedCommandNumber,
            long firstEventNumber,
            List<Event> events,
            int clusterVersion)
            implements CoordinatorMessage {}

    /**
     * Every manager's reply to a renewal. Only the leader's has {@code health}.
     *
     * @param maxCommitBytes the largest estimated size of a commit that this manager's heap can hold
     * @param permittedCommitId the renewal's {@code largeCommitId} if the coordinator may send that commit, otherwise 0
     * @param isCaughtUp whether this manager votes, and follows a leader or is one
     * @param stateLimits those that follow from this manager's heap
     */
    record RenewalReply(
            String managerName,
            @Nullable String version,
            @Nullable ClusterHealth health,
            long maxCommitBytes,
            long permittedCommitId,
            ClusterVersion.Range supportedVersions,
            boolean isCaughtUp,
            @SinceVersion(2) @Nullable StateLimits stateLimits)
            implements CoordinatorMessage {}

    /** The leader's verdict has changed. */
    record HealthChange(ClusterHealth health) implements CoordinatorMessage {}

    /** The newest loads that any coordinator has reported, and the receiver's tickets that are near the heads of their queues. */
    record LoadReply(List<WorkerLoad> loads, List<QueuePosition> positions) implements CoordinatorMessage {}

    record CatalogReply(
            long bootId, int coordinatorId, long version, int chunkIndex, boolean isLast, CatalogChunk chunk)
            implements CoordinatorMessage {}

    record RegistrationRefusal(long bootId, String reason) implements CoordinatorMessage {}

    record ReadReply(long bootId, long requestId, ReadResult result) implements CoordinatorMessage {}
}
