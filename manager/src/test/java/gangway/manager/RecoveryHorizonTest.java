package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.ReplicationProgress;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RecoveryHorizonTest {
    @Test
    void followsTheSlowestManagerUpToTheMaximumLag() {
        RecoveryHorizon horizon = new RecoveryHorizon();

        assertThat(horizon.updateStateIndex(new ReplicationProgress(10, 10), 100, 0))
                .isEqualTo(100);
        assertThat(horizon.updateStateIndex(new ReplicationProgress(20, 10), 200, 1000))
                .isEqualTo(100);
        assertThat(horizon.updateStateIndex(new ReplicationProgress(30, 25), 300, 2000))
                .isEqualTo(200);
        assertThat(horizon.updateStateIndex(
                        new ReplicationProgress(40, 25), 400, 2000 + RecoveryHorizon.MAX_LAG_MILLIS))
                .isEqualTo(300);
    }

    @Test
    @ExpectedToFail(
            value = "KS2: a recovery from a manager that was down for 24 hours lacks files",
            withExceptions = AssertionError.class)
    void keepsTheFilesOfAManagerThatIsDownForLonger() {
        RecoveryHorizon horizon = new RecoveryHorizon();
        horizon.updateStateIndex(new ReplicationProgress(10, 10), 100, 0);
        horizon.updateStateIndex(new ReplicationProgress(20, 10), 200, 1000);

        assertThat(horizon.updateStateIndex(
                        new ReplicationProgress(30, 10), 300, 1000 + RecoveryHorizon.MAX_LAG_MILLIS))
                .isEqualTo(100);
    }
}
