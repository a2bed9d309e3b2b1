package gangway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.cli.cluster.NodeResources.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterLayoutTest {
    @TempDir
    Path directory;

    @Test
    void clusterFileUsesDocumentedNames() throws IOException {
        ClusterFile cluster = ClusterFile.assignNodes(directory, ClusterSettings.DEFAULT, List.of())
                .withPid("coordinator-0", 42);
        cluster.write(directory);

        assertThat(ClusterFile.read(directory)).isEqualTo(cluster);
        assertThat(directory.resolve("cluster.json"))
                .content()
                .containsIgnoringWhitespaces(
                        "\"role\":\"coordinator\",\"pid\":42",
                        "\"sql_port\":5430,\"http_port\":5431",
                        "\"data_directory\"",
                        "\"log_file\"");
    }

    @Test
    void copiedClusterUsesItsOwnDirectories(@TempDir Path copy) throws IOException {
        ClusterFile.assignNodes(directory, ClusterSettings.DEFAULT, List.of()).write(directory);
        Files.copy(directory.resolve("cluster.json"), copy.resolve("cluster.json"));

        LocalNode node = ClusterFile.read(copy).findNode("worker-0");

        assertThat(node.dataDirectory())
                .isEqualTo(copy.toRealPath().resolve("worker-0").toString());
        assertThat(node.logFile()).startsWith(copy.toRealPath().toString());
    }

    @Test
    void refusesUnknownFormatVersionWhateverItsFields() throws IOException {
        Files.writeString(directory.resolve("cluster.json"), "{\"format_version\": 99, \"settings\": []}");

        assertThatThrownBy(() -> ClusterFile.read(directory))
                .hasMessageEndingWith("has format_version 99, but this release reads only version 1");
    }

    @Test
    void refusesInvalidManagerCountBeforeItIsStored() {
        assertThatThrownBy(() -> new ClusterSettings(4, 1, 1, 5430, 256, null, false, false, null))
                .hasMessageEndingWith("2 or an odd number of managers, got 4");
    }

    @Test
    void growthKeepsExistingNodesAndAssignsUnusedPorts() {
        ClusterFile original = ClusterFile.assignNodes(directory, createSettings(2, 4), List.of());
        ClusterFile grown = ClusterFile.assignNodes(directory, createSettings(3, 6), original.nodes());

        assertThat(grown.nodes()).hasSize(12).containsAll(original.nodes());
        assertThat(grown.nodes().stream()
                        .flatMap(node -> Stream.of(node.port(), node.sqlPort(), node.httpPort()))
                        .filter(Objects::nonNull))
                .doesNotHaveDuplicates()
                .allMatch(port -> port >= 5430);
    }

    @ParameterizedTest
    @CsvSource({"2, 24, 2, 4", "2, 24, 8, 64", "16, 64, 2, 4", "16, 64, 50, 400"})
    void maximumHeapsFitInMemory(int coreCount, long memoryGibibytes, int coordinatorCount, int workerCount) {
        Machine machine = new Machine(coreCount, memoryGibibytes << 30);
        ClusterSettings settings = createSettings(coordinatorCount, workerCount);
        long totalHeapBytes = Stream.of(NodeRole.values())
                .mapToLong(role -> settings.getNodeCount(role)
                        * NodeResources.compute(role, settings, machine).heapBytes())
                .sum();
        assertThat(totalHeapBytes).isLessThan(machine.memoryBytes());
    }

    @Test
    void readsClusterFileWithoutPinWorkers() throws IOException {
        ClusterFile.assignNodes(directory, ClusterSettings.DEFAULT, List.of()).write(directory);
        Path file = directory.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replaceFirst(",\\s*\"pin_workers\" : false", ""));

        assertThat(file).content().doesNotContain("pin_workers");
        assertThat(ClusterFile.read(directory).settings()).isEqualTo(ClusterSettings.DEFAULT);
    }

    @Test
    void pinsWorkersToEqualPartsOfThreeQuartersOfTheCores() {
        List<Integer> cores = List.of(2, 3, 4, 5, 10, 11, 12, 13);
        CoreAssignment assignment = new CoreAssignment(cores, 2);

        assertThat(assignment.getWorkerCores(0)).containsExactly(2, 3, 4);
        assertThat(assignment.getWorkerCores(1)).containsExactly(5, 10, 11);
        assertThat(assignment.getSharedCores()).containsExactly(12, 13);
        assertThatThrownBy(() -> new CoreAssignment(cores, 7))
                .hasMessage("--pin-workers allows at most 6 workers on 8 cores, got --workers 7");
    }

    private static ClusterSettings createSettings(int coordinatorCount, int workerCount) {
        return new ClusterSettings(3, coordinatorCount, workerCount, 5430, 256, null, false, false, null);
    }
}
