package gangway.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.manager.ManagerController;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.LogEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks the cluster time with which a follower continues when it becomes the leader. */
final class ClusterTimeTest {
    private final ManagerController manager = new ManagerController("manager-0", _ -> {}, Runnable::run);

    @Test
    void continuesThroughAnElection() {
        applyEntry(/* epochId= */ 1, /* clusterTimeMillis= */ 1_000, /* nowMillis= */ 1_000);
        applyEntry(/* epochId= */ 1, /* clusterTimeMillis= */ 2_000, /* nowMillis= */ 4_000);

        assertThat(gainLeadership(/* nowMillis= */ 5_000)).isEqualTo(5_000);
    }

    @Test
    void omitsAnOutageThatTheLastLeaderOmitted() {
        applyEntry(/* epochId= */ 1, /* clusterTimeMillis= */ 1_000, /* nowMillis= */ 1_000);
        applyEntry(/* epochId= */ 2, /* clusterTimeMillis= */ 1_000, /* nowMillis= */ 61_000);

        assertThat(gainLeadership(/* nowMillis= */ 63_000)).isEqualTo(3_000);
    }

    @Test
    void countsAtMostFortySecondsOfAnOutageThatItSurvived() {
        applyEntry(/* epochId= */ 1, /* clusterTimeMillis= */ 1_000, /* nowMillis= */ 1_000);

        assertThat(gainLeadership(/* nowMillis= */ 90_000_000)).isEqualTo(41_000);
    }

    @Test
    void isNotDelayedByTheCommitOfTheLeadersFirstEntry() {
        manager.onLeadershipGained(1, /* nowMillis= */ 0);
        manager.applyEntry(pollEntry(/* nowMillis= */ 0), /* nowMillis= */ 2_000);

        assertThat(pollEntry(/* nowMillis= */ 3_000).clusterTimeMillis()).isEqualTo(3_000);
    }

    private void applyEntry(long epochId, long clusterTimeMillis, long nowMillis) {
        manager.applyEntry(
                new LogEntry(
                        clusterTimeMillis,
                        /* wallTimeMillis= */ nowMillis,
                        List.of(),
                        LogEntry.CURRENT_POLICY_VERSION,
                        List.of(),
                        LogEntry.CURRENT_RULE_VERSION,
                        epochId),
                nowMillis);
    }

    /** Returns the cluster time of the first entry. */
    private long gainLeadership(long nowMillis) {
        manager.onLeadershipGained(3, nowMillis);
        return pollEntry(nowMillis).clusterTimeMillis();
    }

    private LogEntry pollEntry(long nowMillis) {
        // A timer entry is due only if there is something to log.
        manager.proposeAbsentManagers(Map.of(1, new AbsentManager(/* acknowledgedIndex= */ nowMillis, 0)));
        manager.onTick(nowMillis);
        return requireNonNull(manager.pollEntry(nowMillis, /* wallTimeMillis= */ 1 + nowMillis));
    }
}
