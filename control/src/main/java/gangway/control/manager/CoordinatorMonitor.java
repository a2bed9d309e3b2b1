package gangway.control.manager;

import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.CoordinatorRecord;
import gangway.control.state.CoordinatorRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Tracks renewals on every manager. On the leader, it also delivers events and proposes expiries. */
final class CoordinatorMonitor {
    private static final int MAX_EVENTS_PER_MESSAGE = 256;

    /**
     * How long a lease lasts if this manager has not heard from its holder. It is shorter than a lease, because this
     * manager may have restarted long after the coordinator died.
     */
    private static final long FIRST_RENEWAL_TIMEOUT_MILLIS = 3 * Timeouts.RENEWAL_INTERVAL_MILLIS;

    /** One coordinator's progress. Times are on the {@link SilenceClock}. */
    private static final class Progress {
        int coordinatorId;
        long leaseIndex;
        long heardAtMillis = -Timeouts.LEASE_DURATION_MILLIS;
        long sentEventNumber;
        /** The event that the coordinator has to acknowledge within a lease: the start deadline of grants. */
        long awaitedEventNumber;

        long awaitedSinceMillis;

        /** Until this time, the events that were sent may still be in transit. */
        long resendAtMillis = Long.MIN_VALUE;
    }

    private final ManagerContext context;
    /** It includes the boots that are not registered yet, so that their first lease starts at their latest renewal. */
    private final Map<Long, Progress> progressByBootId = new HashMap<>();

    CoordinatorMonitor(ManagerContext context) {
        this.context = context;
    }

    /** Announces the leader, with every unacknowledged event. */
    void onLeadershipGained(long timeMillis) {
        for (CoordinatorRecord coordinator : context.state.getCoordinators().listCoordinators()) {
            Progress progress = getProgress(coordinator, timeMillis);
            progress.sentEventNumber = 0;
            progress.awaitedSinceMillis = timeMillis;
            if (coordinator.hasLease()) {
                sendEvents(coordinator, timeMillis);
            }
        }
    }

    void onRenewal(ManagerMessage.Renewal renewal, long timeMillis) {
        if (context.isForeign(renewal.clusterId())) {
            return;
        }
        getProgress(renewal.identity()).heardAtMillis = timeMillis;
        CoordinatorRecord coordinator =
                context.state.getCoordinators().findByBootId(renewal.identity().bootId());
        if (coordinator == null) {
            if (context.isLeader()) {
                context.proposals.add(new LogRecord.RegisterCoordinator(renewal.identity()));
            }
            return;
        }
        Progress progress = getProgress(coordinator, timeMillis);
        if (!context.isLeader()) {
            return;
        }
        long receivedEventNumber =
                renewal.coordinatorId() == coordinator.getCoordinatorId() ? renewal.receivedEventNumber() : 0;
        if (receivedEventNumber > coordinator.getLastEventNumber()) {
            return; // A newer leader exists.
        }
        boolean isOverdue = receivedEventNumber < progress.awaitedEventNumber;
        OptionalLong largeEventNumber = coordinator.findLargeEventAfter(receivedEventNumber);
        // An overdue large event is usually still being decoded. If it was lost, the next batch reveals the gap.
        boolean needsResend = renewal.hasEventGap() || (isOverdue && largeEventNumber.isEmpty());
        if (needsResend && timeMillis >= progress.resendAtMillis) {
            progress.sentEventNumber = receivedEventNumber;
        }
        if (!isOverdue) {
            // The coordinator acknowledges a large event before it applies it, and the later events only afterwards.
            progress.awaitedEventNumber = largeEventNumber.orElse(coordinator.getLastEventNumber());
            progress.awaitedSinceMillis = timeMillis;
        }
        if (receivedEventNumber > coordinator.getAcknowledgedEventNumber()) {
            context.proposals.add(new CommandBatch(
                    coordinator.getCoordinatorId(), renewal.identity().bootId(), 0, List.of(), receivedEventNumber));
        }
        sendEvents(coordinator, timeMillis);
    }

    /** Answers a coordinator whose release does not support the cluster version. A follower's version may be outdated. */
    void refuseRelease(ManagerMessage.Renewal renewal) {
        CoordinatorIdentity identity = renewal.identity();
        if (context.canRefuseRelease() && !context.isForeign(renewal.clusterId())) {
            context.messages.add(new OutboundMessage.ToCoordinator(
                    identity.address(),
                    new CoordinatorMessage.RegistrationRefusal(
                            identity.bootId(),
                            identity.supportedVersions()
                                    .describeRefusal("the cluster", context.state.getClusterVersion()))));
        }
    }

    /** Sends the events that this leader has not sent yet, or an empty batch. */
    void sendEvents(CoordinatorRecord coordinator, long timeMillis) {
        if (!coordinator.getIdentity().supportedVersions().contains(context.state.getClusterVersion())) {
            return; // Its next renewal is refused.
        }
        Progress progress = getProgress(coordinator, timeMillis);
        progress.sentEventNumber = Math.max(progress.sentEventNumber, coordinator.getAcknowledgedEventNumber());
        CoordinatorIdentity identity = coordinator.getIdentity();
        do {
            long firstEventNumber = progress.sentEventNumber + 1;
            List<Event> events = coordinator.listEvents(firstEventNumber, MAX_EVENTS_PER_MESSAGE);
            progress.sentEventNumber += events.size();
            for (Event event : events) {
                // A lost event must be sent again before the lease expires for lack of its acknowledgement.
                long transferMillis = Math.min(
                        Timeouts.estimateTransferMillis(CoordinatorRecord.estimateBytes(event)),
                        Timeouts.LEASE_DURATION_MILLIS / 2);
                progress.resendAtMillis = Math.max(progress.resendAtMillis, timeMillis + transferMillis);
            }
            var batch = new CoordinatorMessage.EventBatch(
                    context.leaderTerm,
                    context.state.getClusterId(),
                    context.state.getHistory().getPosition().epochId(),
                    identity.bootId(),
                    coordinator.getCoordinatorId(),
                    coordinator.getAppliedCommandNumber(),
                    firstEventNumber,
                    events.stream()
                            .map(event -> context.forecasts.addForecast(context.state, event))
                            .toList(),
                    context.state.getClusterVersion());
            context.messages.add(new OutboundMessage.ToCoordinator(identity.address(), batch));
        } while (progress.sentEventNumber < coordinator.getLastEventNumber());
    }

    void checkLeases(long timeMillis) {
        CoordinatorRegistry coordinators = context.state.getCoordinators();
        progressByBootId
                .entrySet()
                .removeIf(entry -> coordinators.findByBootId(entry.getKey()) == null
                        && timeMillis - entry.getValue().heardAtMillis >= Timeouts.LEASE_DURATION_MILLIS);
        for (CoordinatorRecord coordinator : coordinators.listCoordinators()) {
            Progress progress = getProgress(coordinator, timeMillis);
            long silenceMillis = timeMillis - Math.min(progress.heardAtMillis, progress.awaitedSinceMillis);
            if (context.isLeader() && coordinator.hasLease() && silenceMillis >= Timeouts.LEASE_DURATION_MILLIS) {
                context.warnings.accept(
                        "expiring the lease of %s: no renewal for %s ms, no event acknowledgement for %s ms"
                                .formatted(
                                        coordinator.getIdentity().name(),
                                        timeMillis - progress.heardAtMillis,
                                        timeMillis - progress.awaitedSinceMillis));
                context.proposals.add(
                        new LogRecord.ExpireLease(coordinator.getCoordinatorId(), coordinator.getLeaseIndex()));
            }
        }
    }

    private Progress getProgress(CoordinatorIdentity identity) {
        return progressByBootId.computeIfAbsent(identity.bootId(), _ -> new Progress());
    }

    private Progress getProgress(CoordinatorRecord coordinator, long timeMillis) {
        Progress progress = getProgress(coordinator.getIdentity());
        if (progress.coordinatorId != coordinator.getCoordinatorId()) {
            // A boot that registers again gets a new channel.
            progress.coordinatorId = coordinator.getCoordinatorId();
            progress.sentEventNumber = 0;
            progress.awaitedEventNumber = 0;
        }
        if (progress.leaseIndex != coordinator.getLeaseIndex()) {
            progress.leaseIndex = coordinator.getLeaseIndex();
            progress.awaitedSinceMillis = timeMillis;
            progress.heardAtMillis = Math.max(
                    progress.heardAtMillis, timeMillis - Timeouts.LEASE_DURATION_MILLIS + FIRST_RENEWAL_TIMEOUT_MILLIS);
        }
        return progress;
    }
}
