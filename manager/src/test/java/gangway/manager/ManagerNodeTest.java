package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ManagerNodeTest {
    @ParameterizedTest(name = "commitMebibytes={0}")
    @CsvSource({"8, 3072", "40, 15360", "64, 24000", "192, 24000"})
    void extendsTheHeartbeatTimeoutByThreeTransferTimesUpToALimit(long commitMebibytes, long expectedMillis) {
        assertThat(ManagerNode.computeHeartbeatExtensionMillis(commitMebibytes << 20))
                .isEqualTo(expectedMillis);
    }
}
