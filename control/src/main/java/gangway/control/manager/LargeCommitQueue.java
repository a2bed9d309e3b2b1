package gangway.control.manager;

import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.CoordinatorRecord;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Lets one coordinator at a time send a large commit, since a manager decodes each message that it receives. */
final class LargeCommitQueue {
    private record Request(long requestId, long heardAtMillis) {}

    private final ManagerContext context;

    /** In the order of arrival. The first may send. */
    private final SequencedMap<Long, Request> requestsByBootId = new LinkedHashMap<>();

    LargeCommitQueue(ManagerContext context) {
        this.context = context;
    }

    /** Returns the request id of the large commit that the renewal's sender may now send, or 0. */
    long onRenewal(ManagerMessage.Renewal renewal, long timeMillis) {
        long bootId = renewal.identity().bootId();
        long requestId = renewal.largeCommitId();
        Request previous = requestsByBootId.get(bootId);
        if (previous != null && previous.requestId() != requestId) {
            requestsByBootId.remove(bootId);
        }
        if (requestId == 0 || context.isForeign(renewal.clusterId())) {
            return 0;
        }
        requestsByBootId.put(bootId, new Request(requestId, timeMillis));
        requestsByBootId
                .values()
                .removeIf(request -> timeMillis - request.heardAtMillis() >= Timeouts.LEASE_DURATION_MILLIS);
        boolean isPreviousCommitHeld = context.state.getCoordinators().listCoordinators().stream()
                .filter(CoordinatorRecord::hasLease)
                .anyMatch(CoordinatorRecord::hasLargeEvent);
        return context.isLeader() && requestsByBootId.firstEntry().getKey() == bootId && !isPreviousCommitHeld
                ? requestId
                : 0;
    }
}
