package gangway.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.node.credentials.Credentials;
import gangway.node.options.StartupException;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings that every node has.
 *
 * @param name the node's unique name, which is stable across restarts
 * @param advertisedHost the host at which other nodes reach this one; also its failure domain
 * @param port the port for other nodes; 0 selects a free port
 * @param credentials null only if {@code listenAddress} is a loopback address
 * @param profileSettings the endpoints and secrets of object storage; a supplier, so that {@link #toString} omits them
 */
public record NodeConfig(
        String name,
        Path dataDirectory,
        List<NodeAddress> managers,
        InetAddress listenAddress,
        String advertisedHost,
        int port,
        @Nullable Credentials credentials,
        Supplier<Map<String, String>> profileSettings) {
    public NodeConfig(
            String name,
            Path dataDirectory,
            List<NodeAddress> managers,
            InetAddress listenAddress,
            String advertisedHost,
            int port,
            @Nullable Credentials credentials) {
        this(name, dataDirectory, managers, listenAddress, advertisedHost, port, credentials, Map::of);
    }

    public NodeConfig {
        if (credentials == null && !listenAddress.isLoopbackAddress()) {
            throw new StartupException(
                    "--listen %s is not a loopback address, so --credentials is required; create them with \"gangway credentials create\""
                            .formatted(listenAddress.getHostAddress()));
        }
    }

    /** Returns the settings of a temporary node inside this one. Its credentials keep other local users out, and exercise TLS. */
    public NodeConfig createWarmUpConfig(String warmUpName, List<NodeAddress> warmUpManagers) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        return new NodeConfig(
                warmUpName,
                getWarmUpDirectory().resolve(warmUpName),
                warmUpManagers,
                loopback,
                loopback.getHostAddress(),
                0,
                credentials);
    }

    public void deleteWarmUpFiles() throws IOException {
        if (Files.exists(getWarmUpDirectory())) {
            MoreFiles.deleteRecursively(getWarmUpDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Path getWarmUpDirectory() {
        return dataDirectory.resolve("warm-up");
    }

    /** Returns the settings of a node on loopback without credentials. */
    public static NodeConfig createLocal(String name, Path dataDirectory, List<NodeAddress> managers, int port) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        return new NodeConfig(name, dataDirectory, managers, loopback, loopback.getHostAddress(), port, null);
    }
}
