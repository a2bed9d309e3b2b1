package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.ReplicationProgress;
import org.junit.jupiter.api.Test;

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
}
