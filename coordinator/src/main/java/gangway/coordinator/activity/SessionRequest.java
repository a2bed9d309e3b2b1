package gangway.coordinator.activity;

import gangway.columnar.SinceVersion;
import gangway.coordinator.security.Identity;
import java.util.List;

/** A request from one coordinator to another about the receiver's sessions. */
public sealed interface SessionRequest {
    /** Lists every session. */
    record ListSessions() implements SessionRequest {}

    /** The protocol's cancel request, which may have reached another coordinator through a load balancer. */
    record CancelWithKey(int processId, int secretKey) implements SessionRequest {}

    /** {@code pg_cancel_backend} or {@code pg_terminate_backend}. */
    record Signal(int processId, Identity sender, boolean isTermination) implements SessionRequest {}

    /** Lists the sessions whose transaction reads a version below {@code catalogVersion}. */
    @SinceVersion(2)
    record ListSnapshotHolders(long catalogVersion) implements SessionRequest {}

    /** The sessions that were listed or signalled. */
    record Reply(List<SessionActivity> sessions) {}
}
