package gangway.control.protocol;

import gangway.control.catalog.CatalogChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a manager to a coordinator. */
public sealed interface CoordinatorMessage {
    /**
     * Consecutive events, possibly none, from the leader of {@code term}.
     *
     * @param appliedCommandNumber acknowledges the commands up to this number
     */
    record EventBatch(
            long term,
            long clusterId,
            long bootId,
            int coordinatorId,
            long appliedCommandNumber,
            long firstEventNumber,
            List<Event> events)
            implements CoordinatorMessage {}

    /** Every manager's reply to a renewal. Only the leader's has {@code health}. */
    record RenewalReply(
            String managerName,
            @Nullable String version,
            @Nullable ClusterHealth health) implements CoordinatorMessage {}

    /** The leader's verdict has changed. */
    record HealthChange(ClusterHealth health) implements CoordinatorMessage {}

    record CatalogReply(
            long bootId, int coordinatorId, long version, int chunkIndex, boolean isLast, CatalogChunk chunk)
            implements CoordinatorMessage {}

    record ReadReply(long bootId, long requestId, ReadResult result) implements CoordinatorMessage {}
}
