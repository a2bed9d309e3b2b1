package gangway.control.manager;

import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StateLimits;
import gangway.control.state.CoordinatorRecord;
import java.util.HashMap;
import java.util.Map;

/** Derives the {@link StateLimits} from the smallest heaps. Each coordinator reports its own, and those of the managers that it knows. */
final class StateLimitMonitor {
    private final ManagerContext context;
    private final Map<Long, StateLimits> limitsByBootId = new HashMap<>();

    StateLimitMonitor(ManagerContext context) {
        this.context = context;
    }

    void onRenewal(ManagerMessage.Renewal renewal) {
        if (renewal.stateLimits() != null) {
            limitsByBootId.put(renewal.identity().bootId(), renewal.stateLimits());
        }
    }

    /** A limit rises only once every coordinator with a lease has reported. */
    void proposeLimits() {
        limitsByBootId
                .keySet()
                .removeIf(bootId -> context.state.getCoordinators().findByBootId(bootId) == null);
        if (!context.isLeader() || context.state.getClusterVersion() < 2) {
            return;
        }
        StateLimits current = context.state.getMemory().getLimits();
        StateLimits limits = context.getOwnLimits();
        for (CoordinatorRecord coordinator : context.state.getCoordinators().listCoordinators()) {
            if (coordinator.hasLease()) {
                limits = limits.intersectWith(
                        limitsByBootId.getOrDefault(coordinator.getIdentity().bootId(), current));
            }
        }
        if (!limits.equals(current)) {
            context.proposals.add(new LogRecord.SetStateLimits(limits));
        }
    }
}
