package gangway.benchmark.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import gangway.benchmark.QueryResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import tools.jackson.databind.json.JsonMapper;

/** A way to send one statement and receive its whole result. */
enum FeatureClient {
    /** An open connection. DuckDB has no {@code COPY} protocol, so it writes a file instead. */
    JDBC {
        @Override
        Reply executeStatement(Database database, Connection connection, String sql) throws IOException, SQLException {
            if (isCopy(sql) && connection instanceof PGConnection postgres) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                postgres.getCopyAPI().copyOut(sql, output);
                return () -> parseCsv(output.toString(UTF_8).lines());
            }
            try (Statement statement = connection.createStatement()) {
                if (isCopy(sql)) {
                    Path file = Files.createTempFile("copy", ".csv");
                    statement.execute(sql.replace("STDOUT", statement.enquoteLiteral(file.toString())));
                    return () -> {
                        List<String> lines = Files.readAllLines(file);
                        Files.delete(file);
                        return parseCsv(lines.stream());
                    };
                }
                QueryResult result = statement.execute(sql)
                        ? QueryResult.readRows(statement.getResultSet())
                        : new QueryResult(List.of());
                return () -> result;
            }
        }
    },

    /** A new process and connection for each statement. */
    PSQL {
        @Override
        Reply executeStatement(Database database, Connection connection, String sql) throws IOException {
            String url = "postgresql://admin@" + ((GangwayCluster) database).formatAddress(0);
            String output = Commands.runCommand(
                    List.of("psql", "--no-psqlrc", "--csv", "--tuples-only", "--command", sql, url));
            return () -> parseCsv(output.lines());
        }
    },

    /** Submits a ticket and polls for its result as CSV, which is also the API's equivalent of {@code COPY}. */
    HTTP {
        private static final HttpClient CLIENT =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

        @Override
        Reply executeStatement(Database database, Connection connection, String sql)
                throws IOException, InterruptedException {
            URI queries = ((GangwayCluster) database).getHttpAddress().resolve("/v1/queries");
            String body = JsonMapper.shared()
                    .writeValueAsString(Map.of("sql", sql.replaceFirst("^COPY \\((.*)\\) TO STDOUT.*", "$1")));
            HttpResponse<String> ticket =
                    sendRequest(HttpRequest.newBuilder(queries).POST(HttpRequest.BodyPublishers.ofString(body)));
            URI result = URI.create("%s/%s/result"
                    .formatted(
                            queries,
                            JsonMapper.shared()
                                    .readTree(ticket.body())
                                    .path("ticket_id")
                                    .asString()));
            while (true) {
                HttpResponse<String> response =
                        sendRequest(HttpRequest.newBuilder(result).header("Accept", "text/csv"));
                if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                    return () -> parseCsv(response.body().lines().skip(1));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }

        private static HttpResponse<String> sendRequest(HttpRequest.Builder request)
                throws IOException, InterruptedException {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString("admin:".getBytes(UTF_8)));
            HttpResponse<String> response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != HttpURLConnection.HTTP_OK
                    && JsonMapper.shared().readTree(response.body()).hasNonNull("error")) {
                throw new IOException(response.body());
            }
            return response;
        }
    };

    private static final Pattern NUMBER = Pattern.compile("-?[0-9.]+(e[-+][0-9]+)?");

    /** A received result, whose conversion for the answer check is not timed. */
    interface Reply {
        QueryResult parseResult() throws IOException;
    }

    abstract Reply executeStatement(Database database, Connection connection, String sql)
            throws IOException, SQLException, InterruptedException;

    private static boolean isCopy(String sql) {
        return sql.startsWith("COPY");
    }

    /** Parses CSV without quoted fields, which no feature returns. */
    private static QueryResult parseCsv(Stream<String> lines) {
        return new QueryResult(lines.<List<@Nullable Object>>map(line -> Splitter.on(',')
                        .splitToStream(line)
                        .<@Nullable Object>map(FeatureClient::parseValue)
                        .toList())
                .toList());
    }

    private static @Nullable Object parseValue(String text) {
        return NUMBER.matcher(text).matches() ? new BigDecimal(text) : Strings.emptyToNull(text);
    }
}
