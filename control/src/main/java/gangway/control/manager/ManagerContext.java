package gangway.control.manager;

import gangway.control.protocol.RecoveryPins;
import gangway.control.protocol.StateLimits;
import gangway.control.state.ClusterStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What the parts of one {@link ManagerController} share. */
final class ManagerContext {
    static final long NOT_LEADER = -1;

    final Consumer<String> warnings;
    final PlacementIndex placementIndex = new PlacementIndex();
    final ForecastService forecasts = new ForecastService();
    final FileChecks fileChecks = new FileChecks();
    final SilenceClock silenceClock = new SilenceClock();
    final ProposalQueue proposals = new ProposalQueue();
    final List<OutboundMessage> messages = new ArrayList<>();

    ClusterStateMachine state = new ClusterStateMachine();
    long leaderTerm = NOT_LEADER;

    RecoveryPins recoveryPins = RecoveryPins.NONE;

    long heapBytes = Runtime.getRuntime().maxMemory();

    ManagerContext(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    /** Returns the limits that follow from this manager's heap alone. */
    StateLimits getOwnLimits() {
        return new StateLimits(StateLimits.computeLimitBytes(heapBytes), StateLimits.NO_LIMIT);
    }

    boolean isLeader() {
        return leaderTerm != NOT_LEADER;
    }

    /** Returns whether the state's cluster version is current. A new cluster gets its version from the first entry. */
    boolean canRefuseRelease() {
        return isLeader() && state.getClusterId() != 0;
    }

    /** Returns whether a node with {@code clusterId} has registered with a different cluster. */
    boolean isForeign(long clusterId) {
        return clusterId != 0 && clusterId != state.getClusterId();
    }
}
