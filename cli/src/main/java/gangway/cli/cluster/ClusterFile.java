package gangway.cli.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.annotation.JsonInclude;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The contents of {@code cluster.json}. */
public record ClusterFile(int formatVersion, ClusterSettings settings, List<LocalNode> nodes) {
    static final String FILE_NAME = "cluster.json";
    private static final int FORMAT_VERSION = 1;
    private static final String HOST = "127.0.0.1";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    public static ClusterFile read(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            throw new StartupException(
                    "%s does not exist; create a cluster with \"gangway cluster start\"".formatted(file));
        }
        try {
            JsonNode contents = MAPPER.readTree(Files.readAllBytes(file));
            int formatVersion = contents.required("format_version").intValue();
            if (formatVersion != FORMAT_VERSION) {
                throw new StartupException("%s has format_version %s, but this release reads only version %s"
                        .formatted(file, formatVersion, FORMAT_VERSION));
            }
            ClusterFile stored = MAPPER.treeToValue(contents, ClusterFile.class);
            // The stored paths are those of the original if the directory is a copy.
            Path realDirectory = directory.toRealPath();
            return new ClusterFile(
                    formatVersion,
                    stored.settings,
                    stored.nodes.stream()
                            .map(node -> createNode(realDirectory, node.name(), node.role(), node.pid(), node.port()))
                            .toList());
        } catch (JacksonException exception) {
            throw new StartupException(
                    "cannot parse %s: %s".formatted(file, exception.getOriginalMessage()), exception);
        }
    }

    /** Lays out the nodes of {@code settings} in {@code directory}. Existing nodes keep their ports. */
    static ClusterFile assignNodes(Path directory, ClusterSettings settings, List<LocalNode> existingNodes) {
        List<LocalNode> nodes = new ArrayList<>();
        int nextPort = settings.basePort();
        for (LocalNode node : existingNodes) {
            nodes.add(createNode(directory, node.name(), node.role(), node.pid(), node.port()));
            nextPort = Math.max(nextPort, node.port() + 1);
        }
        // Coordinators come first, so that the base port is the first SQL port.
        for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.MANAGER, NodeRole.WORKER)) {
            for (int index = filterNodes(existingNodes, role).size(); index < settings.getNodeCount(role); index++) {
                nextPort += role == NodeRole.COORDINATOR ? 3 : 1;
                nodes.add(createNode(directory, role + "-" + index, role, null, nextPort - 1));
            }
        }
        nodes.sort(Comparator.comparing(LocalNode::role));
        return new ClusterFile(FORMAT_VERSION, settings, List.copyOf(nodes));
    }

    private static LocalNode createNode(Path directory, String name, NodeRole role, @Nullable Long pid, int port) {
        boolean hasClientPorts = role == NodeRole.COORDINATOR;
        return new LocalNode(
                name,
                role,
                pid,
                HOST,
                port,
                hasClientPorts ? port - 2 : null,
                hasClientPorts ? port - 1 : null,
                directory.resolve(name).toString(),
                directory.resolve("logs", name + ".log").toString());
    }

    public List<LocalNode> listNodes(NodeRole role) {
        return filterNodes(nodes, role);
    }

    private static List<LocalNode> filterNodes(List<LocalNode> nodes, NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public LocalNode findNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new StartupException("the cluster has no node named \"" + name + "\""));
    }

    ClusterFile withPid(String name, long pid) {
        return new ClusterFile(
                formatVersion,
                settings,
                nodes.stream()
                        .map(node -> node.name().equals(name) ? node.withPid(pid) : node)
                        .toList());
    }

    void write(Path directory) throws IOException {
        Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
        Files.write(
                temporaryFile,
                MAPPER.writeValueAsBytes(this),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.DSYNC);
        Files.move(temporaryFile, directory.resolve(FILE_NAME), ATOMIC_MOVE);
    }
}
