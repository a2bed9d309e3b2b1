package gangway.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.protocol.Admission;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.AdmissionPass;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.manager.raft.DiskStatus;
import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.manager.store.RaftFiles;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.tests.fixture.PortRange;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnloggedGrantsTest {
    private static final LogEntry RELEASED_ENTRY =
            new LogEntry(1, 1, List.of(), LogEntry.CURRENT_POLICY_VERSION - 1, List.of());

    @AutoClose
    private PortRange ports;

    private List<NodeAddress> addresses;

    @TempDir
    private Path directory;

    @Test
    void followsTheUpgradedLeaderFromASnapshotWithUnloggedGrants() throws IOException {
        ports = PortRange.reserve();
        addresses = IntStream.range(0, 3)
                .mapToObj(index -> new NodeAddress("127.0.0.1", ports.getBasePort() + index))
                .toList();
        // The empty entry makes these two logs longer, so that member 2 cannot lead.
        List<RaftEntry> entries =
                List.of(new RaftEntry(1, StateEncoding.encodeEntry(RELEASED_ENTRY)), new RaftEntry(1, new byte[0]));
        try (ManagerNode _ = startManager(0, Snapshot.NONE, entries);
                ManagerNode _ = startManager(1, Snapshot.NONE, entries);
                ManagerNode _ = startManager(2, createSnapshotWithGrant(), List.of());
                RpcEndpoint coordinator =
                        RpcEndpoint.bind(NodeConfig.createLocal("coordinator", directory, addresses, 0))) {
            coordinator.onMessage(CoordinatorMessage.class, (_, _) -> {});
            coordinator.start();
            CoordinatorIdentity identity = new CoordinatorIdentity(
                    "coordinator", 1, coordinator.getLocalAddress().toString());
            waitUntilAsserted(() -> {
                // Its registration is the first entry of this release.
                addresses.forEach(address ->
                        coordinator.send(address, new ManagerMessage.Renewal(identity, 0, 0, 0, false, 0, 0, null)));
                StoredState state = new RaftFiles(directory.resolve("2"), List.of())
                        .readContents()
                        .state();

                assertThat(state.snapshot().position()).isEqualTo(LogPosition.START);
                assertThat(state.hardState().diskStatus()).isEqualTo(DiskStatus.INTACT);
                assertThat(state.entries())
                        .filteredOn(entry -> entry.payload().length > 0)
                        .hasSizeGreaterThan(1);
            });
        }
        assertThat(directory.resolve("2/snapshot.damaged")).exists();
    }

    private ManagerNode startManager(int index, Snapshot snapshot, List<RaftEntry> entries) throws IOException {
        Path dataDirectory = Files.createDirectory(directory.resolve(Integer.toString(index)));
        try (RaftFiles files = new RaftFiles(dataDirectory, ManagerGroup.formatMembers(addresses))) {
            files.writeSnapshot(snapshot);
            files.replaceLog(new HardState(0, 1, 0, DiskStatus.INTACT), snapshot.position(), entries);
        }
        return ManagerNode.start(NodeConfig.createLocal(
                "manager-" + index,
                dataDirectory,
                addresses,
                addresses.get(index).port()));
    }

    private static Snapshot createSnapshotWithGrant() {
        ClusterStateMachine stateMachine = new ClusterStateMachine();
        stateMachine.applyEntry(RELEASED_ENTRY);
        ClusterSnapshot state = stateMachine.createSnapshot();
        return new Snapshot(
                new LogPosition(1, 1),
                StateEncoding.encodeSnapshot(new ClusterSnapshot(
                        state.clusterId(),
                        state.stateIndex(),
                        state.clusterTimeMillis(),
                        state.catalog(),
                        state.fences(),
                        state.coordinators(),
                        state.scheduler(),
                        state.tickets(),
                        state.deferredReplies(),
                        state.lostWrites(),
                        state.pins(),
                        new AdmissionPass.Snapshot(List.of(new Admission(1, 1, false)), false, List.of(), 1),
                        state.history(),
                        state.absentManagers(),
                        state.clusterVersion(),
                        state.stateHash(),
                        state.stateLimits())));
    }
}
