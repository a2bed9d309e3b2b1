package gangway.cli.cluster;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid the id of the node's latest process, or null if it has never started
 * @param sqlPort null unless the node is a coordinator, as is {@code httpPort}
 */
public record LocalNode(
        String name,
        NodeRole role,
        @Nullable Long pid,
        String host,
        int port,
        @Nullable Integer sqlPort,
        @Nullable Integer httpPort,
        String dataDirectory,
        String logFile) {

    /** Returns the node's process, if it is running or paused. */
    public Optional<ProcessHandle> findProcess() {
        String marker = " --data-directory " + dataDirectory + " ";
        return Optional.ofNullable(pid)
                .flatMap(ProcessHandle::of)
                .filter(process -> process.info().commandLine().orElse("").contains(marker));
    }

    /** Returns the address at which other nodes reach this one. */
    public String formatAddress() {
        return host + ":" + port;
    }

    public String formatJdbcUrl() {
        return "jdbc:postgresql://%s:%s/gangway".formatted(host, sqlPort);
    }

    LocalNode withPid(long newPid) {
        return new LocalNode(name, role, newPid, host, port, sqlPort, httpPort, dataDirectory, logFile);
    }
}
