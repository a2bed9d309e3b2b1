package gangway.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import gangway.plan.external.Bucket;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs requests against a server on loopback that gives the queued responses in turn. */
final class ObjectStoreTest {
    private static final ObjectStore.Upload UPLOAD = new ObjectStore.Upload("key", "upload");
    private static final String LAST_PAGE = """
            <ListBucketResult><IsTruncated>false</IsTruncated>
            <Contents><Key>key</Key><Size>1</Size><ETag>tag</ETag></Contents></ListBucketResult>""";

    private final Queue<HttpHandler> responses = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> responses.remove().handle(exchange));
        server.start();
        store = new ObjectStores(Map.of(
                        "GANGWAY_S3_LAKE_ENDPOINT",
                        "http://127.0.0.1:" + server.getAddress().getPort(),
                        "GANGWAY_S3_LAKE_REGION",
                        "local",
                        "GANGWAY_S3_LAKE_ACCESS_KEY",
                        "access",
                        "GANGWAY_S3_LAKE_SECRET_KEY",
                        "secret"))
                .openBucket(new Bucket("lake", "bucket"));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void repeatsACompletionWhoseResponseHasNoBody() {
        addResponses("", "<CompleteMultipartUploadResult><ETag>tag</ETag></CompleteMultipartUploadResult>");

        assertThat(store.completeUpload(UPLOAD, List.of("tag"), /* requiresAbsence= */ false))
                .isTrue();
        assertThat(responses).isEmpty();
    }

    @Test
    void repeatsAListingWhoseResponseHasNoBody() {
        addResponses("", LAST_PAGE);

        assertThat(store.listAllObjects("")).extracting(StoredObject::key).containsExactly("key");
    }

    @Test
    void repeatsARequestWhoseConnectionEndsAfterTheHeaders() {
        responses.add(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
            // The server closes the connection of a failed handler.
            throw new IOException("cut");
        });
        addResponses(LAST_PAGE);

        assertThat(store.findObject("key")).isNotNull();
    }

    @Test
    void continuesAfterAnEmptyPage() {
        addResponses(
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>",
                LAST_PAGE);

        assertThat(store.listObjects("", null, 3).objects()).hasSize(1);
    }

    @Test
    void repeatsAnUploadThatTheStoreStopsReading() throws Exception {
        responses.add(_ -> {});
        responses.add(exchange -> {
            exchange.getResponseHeaders().add("ETag", "tag");
            sendBody(exchange, "");
        });
        ByteSource part = ByteSource.wrap(new byte[ObjectStore.MIN_PART_BYTES]);

        try (Transfers transfers = new Transfers()) {
            assertThat(transfers
                            .startCall(() -> store.writePart(UPLOAD, 0, part, ObjectStore.MIN_PART_BYTES))
                            .get(2, TimeUnit.MINUTES))
                    .isEqualTo("tag");
        }
    }

    private void addResponses(String... bodies) {
        for (String body : bodies) {
            responses.add(exchange -> sendBody(exchange, body));
        }
    }

    private static void sendBody(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
