package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.ManagerMessage;
import gangway.transport.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeConnectivityTest {
    private static final ManagerMessage RENEWAL = new ManagerMessage.Renewal(
            new CoordinatorIdentity("coordinator", 1, "address"), 0, 0, 0, false, 0, 0, null);
    private static final ManagerMessage HEARTBEAT =
            new ManagerMessage.Heartbeat(new WorkerIdentity("worker", 1, "address", "host", 8, 1), 0, 0, false, null);

    @Test
    void prefersAManagerThatBothKindsOfNodeReach() {
        assertThat(List.of(
                        connectNodes(0, 0).computePriority(0),
                        connectNodes(1, 0).computePriority(0),
                        connectNodes(0, 400).computePriority(0),
                        connectNodes(1, 1).computePriority(0),
                        connectNodes(1, 400).computePriority(0),
                        connectNodes(2, 399).computePriority(0)))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void forgetsSilentNodes() {
        NodeConnectivity connectivity = connectNodes(2, 3);

        assertThat(connectivity.computePriority(NodeConnectivity.MAX_SILENCE_MILLIS - 1))
                .isPositive();
        assertThat(connectivity.computePriority(NodeConnectivity.MAX_SILENCE_MILLIS))
                .isZero();
    }

    private static NodeConnectivity connectNodes(int coordinatorCount, int workerCount) {
        NodeConnectivity connectivity = new NodeConnectivity();
        for (int index = 0; index < coordinatorCount + workerCount; index++) {
            connectivity.onMessage(
                    NodeAddress.parse("host:" + (1000 + index)), index < coordinatorCount ? RENEWAL : HEARTBEAT, 0);
        }
        return connectivity;
    }
}
