package gangway.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.node.NodeConfig;
import gangway.node.credentials.Credentials;
import gangway.node.credentials.CredentialsGenerator;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RpcEndpointTest {
    record Echo(byte[] bytes) {}

    record Failing() {}

    record Unhandled() {}

    private static Credentials credentials;

    private final List<RpcEndpoint> endpoints = new ArrayList<>();
    private final AtomicInteger echoCount = new AtomicInteger();

    @BeforeAll
    static void createCredentials(@TempDir Path directory) throws Exception {
        CredentialsGenerator.generateCredentials(directory, List.of("localhost"));
        credentials = Credentials.load(directory);
    }

    @AfterEach
    void closeEndpoints() {
        endpoints.forEach(RpcEndpoint::close);
    }

    @ParameterizedTest(name = "usesTls={0}")
    @ValueSource(booleans = {false, true})
    void answersConcurrentRequestsOfAllSizes(boolean usesTls) throws IOException {
        RpcEndpoint client = startEndpoint(usesTls ? credentials : null);
        RpcEndpoint server = startEndpoint(usesTls ? credentials : null);
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (int size = 1; size < 20_000_000; size *= 3) {
            byte[] bytes = new byte[size];
            new Random(size).nextBytes(bytes);
            for (RpcEndpoint receiver : List.of(server, client)) {
                checks.add(sendRequest(client, receiver, new Echo(bytes))
                        .thenAccept(reply -> assertThat(reply.bytes()).isEqualTo(bytes)));
            }
        }
        checks.forEach(CompletableFuture::join);
    }

    @Test
    void failedRequestReportsItsCause() throws IOException {
        RpcEndpoint client = startEndpoint(null);
        RpcEndpoint server = startEndpoint(null);
        assertThatThrownBy(sendRequest(client, server, new Failing())::join)
                .cause()
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
        assertThatThrownBy(sendRequest(client, server, new Unhandled())::join).hasMessageContaining("has no handler");
        server.close();
        assertThatThrownBy(sendRequest(client, server, new Failing())::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void repliesAfterAConnectionHasClosedOnlyForTheRequester() throws Exception {
        RpcEndpoint client = startEndpoint(null);
        RpcEndpoint server = startEndpoint(null);
        CompletableFuture<NodeAddress> loss = new CompletableFuture<>();
        client.onConnectionLost(loss::complete);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket proxy = new ServerSocket(0, 0, loopback)) {
            NodeAddress proxyAddress = new NodeAddress(loopback.getHostAddress(), proxy.getLocalPort());
            Echo request = new Echo(new byte[] {7});
            // The server's side of the first connection stays open to the end.
            try (Socket firstUpstream =
                            new Socket(loopback, server.getLocalAddress().port());
                    Socket secondUpstream =
                            new Socket(loopback, server.getLocalAddress().port())) {
                for (Socket upstream : List.of(firstUpstream, secondUpstream)) {
                    CompletableFuture<Echo> reply =
                            client.request(proxyAddress, request, Echo.class, Duration.ofSeconds(30));
                    try (Socket downstream = proxy.accept()) {
                        startForwarding(downstream, upstream);
                        startForwarding(upstream, downstream);
                        assertThat(reply)
                                .succeedsWithin(Duration.ofSeconds(40))
                                .extracting(Echo::bytes)
                                .isEqualTo(request.bytes());
                    }
                    loss.join();
                }
            }
        }
    }

    private static void startForwarding(Socket source, Socket target) {
        Thread.startVirtualThread(() -> {
            try {
                source.getInputStream().transferTo(target.getOutputStream());
            } catch (IOException _) {
                // The test has closed one of the sockets.
            }
        });
    }

    @Test
    void refusesNodesWithoutTheClustersCertificate(@TempDir Path otherDirectory) throws Exception {
        CredentialsGenerator.generateCredentials(otherDirectory, List.of("localhost"));
        RpcEndpoint server = startEndpoint(credentials);
        for (RpcEndpoint client : List.of(
                startEndpoint(null),
                startEndpoint(Credentials.load(otherDirectory)),
                startEndpoint(createCredentialsWithoutKey()))) {
            assertThatThrownBy(sendRequest(client, server, new Echo(new byte[1]))::join)
                    .hasCauseInstanceOf(IOException.class);
        }
        assertThat(echoCount).hasValue(0);
    }

    private static Credentials createCredentialsWithoutKey() throws Exception {
        Path keyStoreFile = credentials.directory().resolve(Credentials.KEY_STORE_FILE);
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(KeyStore.getInstance(keyStoreFile.toFile(), Credentials.KEY_STORE_PASSWORD.toCharArray()));
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trustManagers.getTrustManagers(), null);
        return new Credentials(credentials.directory(), context, credentials.clusterSecret());
    }

    private RpcEndpoint startEndpoint(Credentials nodeCredentials) throws IOException {
        RpcEndpoint endpoint = RpcEndpoint.bind(new NodeConfig(
                "test",
                Path.of("unused"),
                List.of(),
                InetAddress.getLoopbackAddress(),
                "127.0.0.1",
                0,
                nodeCredentials));
        endpoint.onBlockingRequest(Echo.class, (_, echo) -> {
            echoCount.incrementAndGet();
            return echo;
        });
        endpoint.onRequest(Failing.class, (_, _) -> {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        });
        endpoint.start();
        endpoints.add(endpoint);
        return endpoint;
    }

    private static CompletableFuture<Echo> sendRequest(RpcEndpoint client, RpcEndpoint server, Object request) {
        return client.request(server.getLocalAddress(), request, Echo.class, Duration.ofMinutes(1));
    }
}
