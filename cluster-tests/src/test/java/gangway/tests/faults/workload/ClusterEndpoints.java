package gangway.tests.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How clients reach a cluster.
 *
 * @param coordinators the node at index N is named {@code coordinator-N}
 * @param credentialsDirectory null for a cluster on loopback
 */
public record ClusterEndpoints(List<Coordinator> coordinators, Path credentialsDirectory) {
    /** Longer than any fault and the recovery from it. */
    static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(3);

    public record Coordinator(String host, int sqlPort, int httpPort) {}

    public Connection openConnection(int coordinatorIndex, String user) throws SQLException {
        Coordinator coordinator = coordinators.get(coordinatorIndex);
        // Only a keep-alive probe ends a wait for a coordinator whose machine has lost power.
        String url = "jdbc:postgresql://%s:%s/gangway?tcpKeepAlive=true&socketTimeout=%s&sslResponseTimeout=%s"
                .formatted(
                        coordinator.host(),
                        coordinator.sqlPort(),
                        CLIENT_TIMEOUT.toSeconds(),
                        CLIENT_TIMEOUT.toMillis());
        return DriverManager.getConnection(url, user, readPassword());
    }

    int drawCoordinatorIndex() {
        return ThreadLocalRandom.current().nextInt(coordinators.size());
    }

    /** Returns the administrator's password, which the workload also gives to its users. */
    String readPassword() {
        try {
            return credentialsDirectory == null
                    ? "unused"
                    : Files.readString(credentialsDirectory.resolve("admin-password"))
                            .strip();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
