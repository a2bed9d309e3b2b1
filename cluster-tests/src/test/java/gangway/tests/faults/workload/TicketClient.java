package gangway.tests.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.node.credentials.Credentials;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.Event.TicketOutcome;
import gangway.tests.faults.history.HistoryFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Submits and polls HTTP queries, each request through a random coordinator, and records the tickets. Thread-safe. */
final class TicketClient implements AutoCloseable {
    private static final Duration RESEND_INTERVAL = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** {@code status} is 0 if no response arrived. */
    record Response(Call call, int status, JsonNode body) {}

    private final ClusterEndpoints endpoints;
    private final HistoryFile history;
    private final HttpClient client;

    TicketClient(ClusterEndpoints endpoints, HistoryFile history) {
        this.endpoints = endpoints;
        this.history = history;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (endpoints.credentialsDirectory() != null) {
            builder.sslContext(
                    Credentials.load(endpoints.credentialsDirectory()).sslContext());
        }
        client = builder.build();
    }

    /** Repeats the submission until it is acknowledged or the client's timeout has passed, and returns the last one. */
    Submission submitQuery(String team, String requestId, String sql) throws InterruptedException {
        return submitQuery(team, team, Map.of("sql", sql, "request_id", requestId));
    }

    /** Like the other overload, for any user of {@code team}. {@code fields} includes a {@code request_id}. */
    Submission submitQuery(String team, String userName, Map<String, String> fields) throws InterruptedException {
        String body = JsonMapper.shared().writeValueAsString(fields);
        long deadlineMillis = computeDeadlineMillis();
        while (true) {
            Response response = sendRequest(team, userName, "POST", "", body);
            Submission submission = new Submission(
                    response.call(),
                    fields.get("request_id"),
                    response.body().path("ticket_id").asLong(0),
                    response.body().path("sequence").asLong(0));
            history.appendEvent(submission);
            if (response.call().hasSucceeded() || response.call().endMillis() > deadlineMillis) {
                return submission;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Polls an acknowledged ticket until it has finished, is missing, or the client's timeout has passed. */
    TicketOutcome awaitOutcome(Submission submission) throws InterruptedException {
        return awaitOutcome(submission, _ -> {});
    }

    /** Like the other overload, and passes the ticket's last JSON to {@code onOutcome}. */
    TicketOutcome awaitOutcome(Submission submission, Consumer<JsonNode> onOutcome) throws InterruptedException {
        String team = submission.call().team();
        long deadlineMillis = computeDeadlineMillis();
        while (true) {
            Response response = sendRequest(team, team, "GET", "/" + submission.ticketId(), "");
            JsonNode ticket = response.body();
            String state =
                    response.status() == 404 ? "missing" : ticket.path("state").asString("unknown");
            boolean isFinal = state.matches("succeeded|failed|cancelled|missing");
            if (isFinal || response.call().endMillis() > deadlineMillis) {
                Call call = new Call(
                        team,
                        submission.call().endMillis(),
                        response.call().endMillis(),
                        isFinal ? ticket.at("/error/sqlstate").asString(Call.SUCCESS) : Call.CLIENT_TIMEOUT,
                        ticket.at("/error/message").asString(""));
                TicketOutcome outcome = new TicketOutcome(
                        call,
                        submission.ticketId(),
                        ticket.path("sequence").asLong(submission.sequence()),
                        state,
                        ticket.hasNonNull("admission_index")
                                ? ticket.get("admission_index").asLong()
                                : -1);
                history.appendEvent(outcome);
                onOutcome.accept(ticket);
                return outcome;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    Response fetchResult(Submission submission) throws InterruptedException {
        String team = submission.call().team();
        return sendRequest(team, team, "GET", "/" + submission.ticketId() + "/result", "");
    }

    Response changePriority(Submission submission, String userName, String priority) throws InterruptedException {
        return sendRequest(
                submission.call().team(),
                userName,
                "PATCH",
                "/" + submission.ticketId(),
                JsonMapper.shared().writeValueAsString(Map.of("priority", priority)));
    }

    private static long computeDeadlineMillis() {
        return System.currentTimeMillis() + ClusterEndpoints.CLIENT_TIMEOUT.toMillis();
    }

    /** Sends an idempotent request, and sends it again whenever a coordinator takes longer than the resend interval. */
    private HttpResponse<String> sendUntilAnswered(String userName, String method, String path, String body)
            throws IOException, InterruptedException {
        String scheme = endpoints.credentialsDirectory() == null ? "http" : "https";
        byte[] login = (userName + ":" + endpoints.readPassword()).getBytes(UTF_8);
        long deadlineMillis = computeDeadlineMillis();
        while (true) {
            ClusterEndpoints.Coordinator coordinator = endpoints.coordinators().get(endpoints.drawCoordinatorIndex());
            HttpRequest request = HttpRequest.newBuilder(URI.create("%s://%s:%s/v1/queries%s"
                            .formatted(scheme, coordinator.host(), coordinator.httpPort(), path)))
                    .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
                    .method(method, BodyPublishers.ofString(body))
                    .timeout(RESEND_INTERVAL)
                    .build();
            try {
                return client.send(request, BodyHandlers.ofString());
            } catch (HttpTimeoutException exception) {
                if (System.currentTimeMillis() > deadlineMillis) {
                    throw exception;
                }
            }
        }
    }

    private Response sendRequest(String team, String userName, String method, String path, String body)
            throws InterruptedException {
        long startMillis = System.currentTimeMillis();
        try {
            HttpResponse<String> response = sendUntilAnswered(userName, method, path, body);
            JsonNode json = JsonMapper.shared().readTree(response.body());
            int status = response.statusCode();
            String sqlState =
                    status < 300 ? Call.SUCCESS : json.at("/error/sqlstate").asString("");
            String message = status < 300
                    ? ""
                    : "HTTP " + status + ": " + json.at("/error/message").asString(response.body());
            return new Response(
                    new Call(team, startMillis, System.currentTimeMillis(), sqlState, message), status, json);
        } catch (IOException exception) {
            Call call = new Call(team, startMillis, System.currentTimeMillis(), "08006", exception.toString());
            return new Response(call, 0, MissingNode.getInstance());
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
