package gangway.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.node.options.ByteSizeConverter;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeCommandTest {
    @TempDir
    Path directory;

    @Test
    void commandLineOverridesEnvironmentWhichOverridesFile() throws IOException {
        NodeConfig config = parseConfig(
                "\uFEFFdata-directory = /from/file \r\n# comment\r\nmanagers = a:1, [::1]:2\r\nname = file\r\nport = 1\r\n",
                Map.of("GANGWAY_NAME", "environment", "GANGWAY_PORT", "2"));

        assertThat(config.dataDirectory()).hasToString("/from/file");
        assertThat(config.managers()).containsExactly(new NodeAddress("a", 1), new NodeAddress("::1", 2));
        assertThat(config.name()).isEqualTo("environment");
        assertThat(config.port()).isEqualTo(3);
    }

    @Test
    void stateDirectoryOfTheServiceIsOnlyTheDefault() throws IOException {
        Map<String, String> environment = Map.of("STATE_DIRECTORY", "/var/lib/gangway/worker");

        assertThat(parseConfig("managers = a:1", environment).dataDirectory()).hasToString("/var/lib/gangway/worker");
        assertThat(parseConfig("managers = a:1\ndata-directory = /data", environment)
                        .dataDirectory())
                .hasToString("/data");
    }

    @Test
    void readsProfilesFromTheFileAndTheEnvironmentWithoutPrintingThem() throws IOException {
        NodeConfig config = parseConfig(
                "managers = a:1\ndata-directory = /data\ns3-old_lake-secret-key = hidden\ns3-old_lake-region = file",
                Map.of("GANGWAY_S3_OLD_LAKE_REGION", "environment", "AWS_SECRET_ACCESS_KEY", "other"));

        assertThat(config.profileSettings().get())
                .isEqualTo(Map.of(
                        "GANGWAY_S3_OLD_LAKE_SECRET_KEY", "hidden", "GANGWAY_S3_OLD_LAKE_REGION", "environment"));
        assertThat(config.toString()).doesNotContain("hidden");
    }

    @Test
    void refusesUnknownKeyInFile() {
        assertThatThrownBy(() -> parseConfig("data-dir = x", Map.of()))
                .hasMessageContaining("unknown key \"data-dir\"");
    }

    @ParameterizedTest
    @CsvSource({"4096, 4096", "512m, 536870912", "1.5 GB, 1610612736", "2KiB, 2048"})
    void parsesSizes(String text, long expectedBytes) {
        assertThat(new ByteSizeConverter().convert(text)).isEqualTo(expectedBytes);
    }

    private NodeConfig parseConfig(String fileContents, Map<String, String> environment) throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), fileContents);
        NodeCommand command = new NodeCommand("test", 0) {
            @Override
            protected AutoCloseable startNode(NodeConfig config) {
                throw new AssertionError("parsing must not start the node");
            }
        };
        command.createCommandLine(environment).parseArgs("--config", file.toString(), "--port", "3");
        return command.createConfig();
    }
}
