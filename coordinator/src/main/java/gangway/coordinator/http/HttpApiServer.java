package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.monitoring.ClusterMonitor;
import gangway.coordinator.monitoring.ClusterOverview;
import gangway.coordinator.monitoring.PrometheusScrape;
import gangway.coordinator.monitoring.QueueHistory;
import gangway.coordinator.monitoring.SharedRead;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.SettingValue;
import gangway.coordinator.system.ClusterReader;
import gangway.node.NodeConfig;
import gangway.node.credentials.Credentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's HTTP port, on the JDK's server. Each request runs on its own virtual thread. */
public final class HttpApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpApiServer.class);
    private static final Pattern TICKET_PATH =
            Pattern.compile("/v1/queries/(?<ticketId>[0-9]{1,18})(?<result>/result)?");
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(3);
    private static final int STOP_TIMEOUT_SECONDS = 10;
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    static {
        // The JDK's server has no other way to be configured. Its defaults delay each reply by Nagle's algorithm, keep
        // only 200 idle connections, accept any number of others, and wait for ever for the rest of a request.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        System.setProperty("jdk.httpserver.maxConnections", "20000");
        System.setProperty("sun.net.httpserver.maxReqTime", "60");
    }

    private final HttpServer server;
    private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();
    private final QueryService queries;
    private final RequestGuard guard;
    private final TicketResource tickets;
    private final SharedRead<ClusterOverview> monitor;
    private final ConsoleResource console;

    private HttpApiServer(HttpServer server, QueryService queries, QueueHistory history, Authenticator authenticator) {
        this.server = server;
        guard = new RequestGuard(server instanceof HttpsServer, authenticator);
        this.queries = queries;
        tickets = new TicketResource(queries);
        monitor = new SharedRead<>(new ClusterMonitor(queries)::readOverview);
        console = new ConsoleResource(queries, tickets, monitor, history, authenticator);
    }

    /**
     * Listens on {@code port}, with TLS if the node has credentials.
     */
    public static HttpApiServer start(
            NodeConfig config, int port, QueryService queries, QueueHistory history, Authenticator authenticator)
            throws IOException {
        Credentials credentials = config.credentials();
        HttpServer server = credentials == null ? HttpServer.create() : createTlsServer(credentials);
        server.bind(new InetSocketAddress(config.listenAddress(), port), ACCEPT_BACKLOG);
        HttpApiServer api = new HttpApiServer(server, queries, history, authenticator);
        server.createContext("/", api::handleExchange);
        server.setExecutor(api.handlers);
        server.start();
        return api;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    /** Lets the responses in progress finish first. */
    @Override
    public void close() {
        // The server cannot close a TLS connection while a handler is blocked in a write to it.
        var _ = ForkJoinPool.commonPool().schedule(handlers::shutdownNow, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        server.stop(STOP_TIMEOUT_SECONDS);
    }

    private static HttpServer createTlsServer(Credentials credentials) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(credentials.sslContext()));
        return server;
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        if (exchange.getRequestMethod().equals("GET")) {
            // While a body is unread, maxReqTime applies to the response too.
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
        }
        try {
            guard.checkHostAndOrigin(exchange.getRequestHeaders());
            routeRequest(exchange);
        } catch (RuntimeException exception) {
            if (exchange.getResponseCode() >= 0) {
                // The server then closes the connection without the last chunk.
                throw new IOException("the response failed after its headers were sent", exception);
            }
            sendFailure(exchange, exception);
        }
        exchange.close();
    }

    private void routeRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        Matcher ticketPath = TICKET_PATH.matcher(path);
        if (path.equals("/health")) {
            Requests.checkMethod(exchange, "GET", "HEAD");
            sendHealth(exchange);
        } else if (path.equals("/metrics")) {
            Requests.checkMethod(exchange, "GET");
            guard.requirePasswordIfSecured(exchange);
            sendMetrics(exchange);
        } else if (path.startsWith(ConsoleResource.PATH_PREFIX)) {
            console.routeRequest(exchange, guard.authenticateUser(exchange));
        } else if (path.equals("/") || path.startsWith(ConsoleAssets.PATH_PREFIX)) {
            Requests.checkMethod(exchange, "GET", "HEAD");
            ConsoleAssets.sendAsset(exchange);
        } else if (path.equals("/v1/queries")) {
            Requests.checkMethod(exchange, "POST");
            tickets.submitQuery(exchange, guard.authenticateUser(exchange));
        } else if (ticketPath.matches()) {
            Identity identity = guard.authenticateUser(exchange);
            long ticketId = Long.parseLong(ticketPath.group("ticketId"));
            if (ticketPath.group("result") != null) {
                Requests.checkMethod(exchange, "GET");
                tickets.sendResult(exchange, identity, ticketId);
            } else if (exchange.getRequestMethod().equals("DELETE")) {
                tickets.cancelTicket(exchange, identity, ticketId);
            } else {
                Requests.checkMethod(exchange, "GET", "DELETE");
                tickets.sendTicket(exchange, identity, ticketId);
            }
        } else {
            throw Requests.createUnknownPath(exchange);
        }
    }

    private void sendMetrics(HttpExchange exchange) throws IOException {
        String scope = Objects.requireNonNullElse(Requests.findParameter(exchange, "scope"), "cluster");
        boolean includesCluster = new SettingValue("scope", scope)
                .parseChoice("cluster", "coordinator")
                .equals("cluster");
        Responses.sendBytes(
                exchange,
                HTTP_OK,
                PrometheusScrape.CONTENT_TYPE,
                PrometheusScrape.formatMetrics(queries, includesCluster ? monitor : null)
                        .getBytes(UTF_8));
    }

    /** The coordinator is ready if it can commit a command and reach a live worker. */
    private void sendHealth(HttpExchange exchange) throws IOException {
        if (queries.getDrainStart().isDone()) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the coordinator is draining");
        }
        if (ClusterReader.awaitReply(queries.getControlPlane().synchronizeCatalog(), HEALTH_TIMEOUT)
                        .getLiveWorkers()
                        .length
                == 0) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the cluster has no live worker");
        }
        if (!queries.getWorkers().isAnyWorkerReachable()) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the coordinator cannot reach any live worker");
        }
        Responses.sendJson(
                exchange, HTTP_OK, Responses.MAPPER.createObjectNode().put("status", "ready"));
    }

    private static void sendFailure(HttpExchange exchange, RuntimeException exception) throws IOException {
        if (exception instanceof HttpException failure) {
            Responses.sendError(exchange, failure.getStatus(), failure.getError());
            return;
        }
        SqlError error = SqlError.fromThrowable(exception);
        int status = switch (error.state()) {
            case INVALID_AUTHORIZATION_SPECIFICATION, INVALID_PASSWORD -> HTTP_UNAUTHORIZED;
            case INSUFFICIENT_PRIVILEGE -> HTTP_FORBIDDEN;
            case INSUFFICIENT_RESOURCES, TOO_MANY_CONNECTIONS -> HTTP_TOO_MANY_REQUESTS;
            case CANNOT_CONNECT_NOW, SERIALIZATION_FAILURE, IO_ERROR -> HTTP_UNAVAILABLE;
            case INTERNAL_ERROR -> HTTP_INTERNAL_ERROR;
            default -> HTTP_BAD_REQUEST;
        };
        if (status == HTTP_UNAUTHORIZED) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"gangway\", charset=\"UTF-8\"");
        } else if (status == HTTP_INTERNAL_ERROR) {
            LOG.error("HTTP request failed", exception);
        }
        Responses.sendError(exchange, status, error);
    }
}
