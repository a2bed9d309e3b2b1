package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ClusterVersion;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.StateLimits;
import gangway.control.protocol.Timeouts;
import org.junit.jupiter.api.Test;

/** How the leader learns the smallest heaps. */
final class StateLimitsTest {
    private static final long HEAP_BYTES = 1L << 30;

    @Test
    void followsTheSmallestManagerAndCoordinator() {
        ControlFixture cluster = ControlFixture.createAtNewestVersion(1, 8);
        cluster.manager.setHeapBytes(HEAP_BYTES);
        ControlFixture.Coordinator coordinator = cluster.startCoordinator("first");
        long catalogBytes = StateLimits.computeLimitBytes(Runtime.getRuntime().maxMemory());
        assertThat(awaitLimits(cluster))
                .isEqualTo(new StateLimits(StateLimits.computeLimitBytes(HEAP_BYTES), catalogBytes));

        reportFollowerLimit(cluster, coordinator, 100 << 20);
        assertThat(awaitLimits(cluster)).isEqualTo(new StateLimits(100 << 20, catalogBytes));

        reportFollowerLimit(cluster, coordinator, 200 << 20);
        assertThat(awaitLimits(cluster).stateBytes()).isEqualTo(200 << 20);
    }

    @Test
    void logsNoLimitBeforeTheUpgradeIsFinalized() {
        ControlFixture cluster = new ControlFixture(1, 8);
        cluster.startCoordinator("first");

        assertThat(awaitLimits(cluster)).isEqualTo(StateLimits.NONE);
    }

    private static void reportFollowerLimit(
            ControlFixture cluster, ControlFixture.Coordinator coordinator, long stateBytes) {
        StateLimits limits = new StateLimits(stateBytes, StateLimits.NO_LIMIT);
        coordinator.performEffects(coordinator.controller.onMessage(
                "follower",
                new CoordinatorMessage.RenewalReply(
                        "follower", null, null, Long.MAX_VALUE, 0, ClusterVersion.SUPPORTED, true, limits),
                cluster.getNowMillis()));
    }

    private static StateLimits awaitLimits(ControlFixture cluster) {
        cluster.advanceTime(4 * Timeouts.RENEWAL_INTERVAL_MILLIS);
        return cluster.manager.getState().getMemory().getLimits();
    }
}
