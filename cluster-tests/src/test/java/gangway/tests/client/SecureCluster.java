package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;

import gangway.node.credentials.Credentials;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One manager, one worker and one coordinator that have credentials, so that clients need TLS and a password. */
final class SecureCluster implements AutoCloseable {
    final PortRange ports = PortRange.reserve();
    final Credentials credentials;

    /** Further variables for the nodes that start later. */
    final Map<String, String> environment = new HashMap<>();

    private final Path directory;
    final List<Process> processes = new ArrayList<>();

    SecureCluster(Path directory) throws IOException {
        this.directory = directory;
        GangwayCommand.runGangway("credentials", "create", "--directory", directory.resolve("credentials"))
                .requireSuccess();
        credentials = Credentials.load(directory.resolve("credentials"));
    }

    /** Starts the nodes, and returns the administrator's connection. */
    SqlClient startNodes(Object... coordinatorOptions) throws Exception {
        startNode("manager", 2);
        startNode("worker", 3);
        startNode(
                "coordinator",
                4,
                Stream.concat(
                                Stream.of("--sql-port", ports.getBasePort(), "--http-port", ports.getBasePort() + 1),
                                Stream.of(coordinatorOptions))
                        .toArray());
        TestCluster.waitUntilAsserted(() -> assertThatNoException()
                .isThrownBy(() -> connectAsAdministrator().close()));
        SqlClient administrator = connectAsAdministrator();
        administrator.waitForRows("SELECT state FROM gangway.nodes WHERE role = 'worker'", "live");
        return administrator;
    }

    Process startNode(String role, int portOffset, Object... options) throws IOException {
        return startNode(credentials.directory(), role, portOffset, options);
    }

    Process startNode(Path credentialsDirectory, String role, int portOffset, Object... options) throws IOException {
        String name = Files.exists(directory.resolve(role)) ? role + portOffset : role;
        List<Object> arguments = new ArrayList<>(List.of(
                role,
                "--name",
                name,
                "--data-directory",
                directory.resolve(name),
                "--credentials",
                credentialsDirectory,
                "--managers",
                "127.0.0.1:" + (ports.getBasePort() + 2),
                "--port",
                ports.getBasePort() + portOffset));
        arguments.addAll(List.of(options));
        ProcessBuilder command = GangwayCommand.prepareGangway(arguments.toArray());
        command.environment().putAll(environment);
        processes.add(command.redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start());
        return processes.getLast();
    }

    SqlClient connectAsAdministrator() throws SQLException {
        return connect("admin", credentials.readInitialAdminPassword(), "verify-full");
    }

    SqlClient connect(String user, String password, String sslMode) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%s/gangway?socketTimeout=120&sslmode=%s&sslrootcert=%s"
                .formatted(ports.getBasePort(), sslMode, credentials.directory().resolve(Credentials.AUTHORITY_FILE));
        return new SqlClient(DriverManager.getConnection(url, user, password));
    }

    String getHttpUrl() {
        return "https://127.0.0.1:" + (ports.getBasePort() + 1);
    }

    static String formatBasicAuthorization(String user, String password) {
        return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    }

    HttpResponse<String> sendRequest(String authorization, String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getHttpUrl() + path))
                .header("Authorization", authorization)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient httpClient =
                HttpClient.newBuilder().sslContext(credentials.sslContext()).build()) {
            return httpClient.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    @Override
    public void close() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }
}
