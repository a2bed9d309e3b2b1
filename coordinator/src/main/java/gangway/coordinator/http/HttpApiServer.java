package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.User;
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
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the requests of a coordinator's HTTP port, and maps their errors to statuses. */
public final class HttpApiServer {
    private static final Logger LOG = LoggerFactory.getLogger(HttpApiServer.class);
    private static final Pattern TICKET_PATH =
            Pattern.compile("/v1/queries/(?<ticketId>[0-9]{1,18})(?<result>/result)?");
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(3);
    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    private final QueryService queries;
    private final Authenticator authenticator;
    private final RequestGuard guard;
    private final TicketResource tickets;
    private final SharedRead<ClusterOverview> monitor;
    private final ConsoleResource console;

    private HttpApiServer(boolean usesTls, QueryService queries, QueueHistory history, Authenticator authenticator) {
        guard = new RequestGuard(usesTls, authenticator);
        this.queries = queries;
        this.authenticator = authenticator;
        tickets = new TicketResource(queries);
        monitor = new SharedRead<>(new ClusterMonitor(queries)::readOverview);
        console = new ConsoleResource(queries, tickets, monitor, history, authenticator);
    }

    /** Listens on {@code port}, with TLS unless {@code sslContext} is null. Closing lets the responses in progress finish. */
    public static Closeable start(
            NodeConfig config,
            int port,
            @Nullable SSLContext sslContext,
            QueryService queries,
            QueueHistory history,
            Authenticator authenticator) {

        HttpApiServer api = new HttpApiServer(sslContext != null, queries, history, authenticator);
        return HttpListener.start(
                new InetSocketAddress(config.listenAddress(), port),
                sslContext,
                HttpListener.Limits.DEFAULT,
                api::handleExchange)::close;
    }

    private void handleExchange(Exchange exchange) throws IOException {
        try {
            guard.checkHostAndOrigin(exchange);
            routeRequest(exchange);
        } catch (RuntimeException exception) {
            // Jetty's own exceptions have the status for a malformed query string or body.
            if (exchange.hasSentHeaders() || exception instanceof org.eclipse.jetty.http.HttpException) {
                throw exception;
            }
            sendFailure(exchange, exception);
        }
    }

    private void routeRequest(Exchange exchange) throws IOException {
        String path = exchange.getPath();
        Matcher ticketPath = TICKET_PATH.matcher(path);
        if (path.equals("/health")) {
            exchange.checkMethod("GET", "HEAD");
            sendHealth(exchange);
        } else if (path.equals("/metrics")) {
            exchange.checkMethod("GET");
            guard.requirePasswordIfSecured(exchange);
            sendMetrics(exchange);
        } else if (path.startsWith(ConsoleResource.PATH_PREFIX)) {
            console.routeRequest(exchange, guard.authenticateUser(exchange));
        } else if (path.equals("/") || path.startsWith(ConsoleAssets.PATH_PREFIX)) {
            exchange.checkMethod("GET", "HEAD");
            ConsoleAssets.sendAsset(exchange);
        } else if (path.equals("/v1/queries")) {
            exchange.checkMethod("POST");
            Identity identity = guard.authenticateUser(exchange);
            authenticator.createMissingTeam(identity);
            // The login has synchronized the catalog.
            User user = queries.getControlPlane().getCatalog().users().get(identity.userName());
            tickets.submitQuery(exchange, identity, user == null ? Map.of() : user.settings());
        } else if (ticketPath.matches()) {
            Identity identity = guard.authenticateUser(exchange);
            long ticketId = Long.parseLong(ticketPath.group("ticketId"));
            if (ticketPath.group("result") != null) {
                exchange.checkMethod("GET");
                tickets.sendResult(exchange, identity, ticketId);
            } else if (exchange.getMethod().equals("DELETE")) {
                tickets.cancelTicket(exchange, identity, ticketId);
            } else if (exchange.getMethod().equals("PATCH")) {
                tickets.alterTicket(exchange, identity, ticketId);
            } else {
                exchange.checkMethod("GET", "DELETE", "PATCH");
                tickets.sendTicket(exchange, identity, ticketId);
            }
        } else {
            throw exchange.createUnknownPath();
        }
    }

    private void sendMetrics(Exchange exchange) throws IOException {
        String scope = Objects.requireNonNullElse(exchange.findParameter("scope"), "cluster");
        boolean includesCluster = new SettingValue("scope", scope)
                .parseChoice("cluster", "coordinator")
                .equals("cluster");
        exchange.sendBytes(
                HTTP_OK,
                PrometheusScrape.CONTENT_TYPE,
                PrometheusScrape.formatMetrics(queries, includesCluster ? monitor : null)
                        .getBytes(UTF_8));
    }

    /** The coordinator is ready if it can commit a command and reach a live worker. */
    private void sendHealth(Exchange exchange) throws IOException {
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
        exchange.sendJson(HTTP_OK, Exchange.MAPPER.createObjectNode().put("status", "ready"));
    }

    private static void sendFailure(Exchange exchange, RuntimeException exception) throws IOException {
        if (exception instanceof HttpException failure) {
            exchange.sendError(failure.getStatus(), failure.getError());
            return;
        }
        SqlError error = SqlError.fromThrowable(exception);
        int status = switch (error.state()) {
            case INVALID_AUTHORIZATION_SPECIFICATION, INVALID_PASSWORD -> HTTP_UNAUTHORIZED;
            case INSUFFICIENT_PRIVILEGE -> HTTP_FORBIDDEN;
            case INSUFFICIENT_RESOURCES, TOO_MANY_CONNECTIONS -> HTTP_TOO_MANY_REQUESTS;
            case CANNOT_CONNECT_NOW, TRANSACTION_RESOLUTION_UNKNOWN, SERIALIZATION_FAILURE, IO_ERROR ->
                HTTP_UNAVAILABLE;
            case INTERNAL_ERROR -> HTTP_INTERNAL_ERROR;
            default -> HTTP_BAD_REQUEST;
        };
        if (status == HTTP_UNAUTHORIZED) {
            exchange.setHeader("WWW-Authenticate", "Basic realm=\"gangway\", charset=\"UTF-8\"");
        } else if (status == HTTP_INTERNAL_ERROR) {
            LOG.error("HTTP request failed", exception);
        }
        exchange.sendError(status, error);
    }
}
