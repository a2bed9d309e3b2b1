package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.state.SettingValue;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads and checks the parts of a request. */
final class Requests {
    private static final int MAX_BODY_BYTES = 1 << 20;

    private Requests() {}

    static void checkMethod(HttpExchange exchange, String... allowedMethods) {
        if (!List.of(allowedMethods).contains(exchange.getRequestMethod())) {
            exchange.getResponseHeaders().set("Allow", String.join(", ", allowedMethods));
            throw new HttpException(
                    HTTP_BAD_METHOD,
                    SqlState.PROTOCOL_VIOLATION,
                    "method %s is not allowed for this path".formatted(exchange.getRequestMethod()));
        }
    }

    /** Returns the decoded value of a query parameter, or null. */
    static @Nullable String findParameter(HttpExchange exchange, String name) {
        for (String pair : Splitter.on('&')
                .split(Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), ""))) {
            if (pair.startsWith(name + "=")) {
                return URLDecoder.decode(pair.substring(name.length() + 1), UTF_8);
            }
        }
        return null;
    }

    static SettingValue requireParameter(HttpExchange exchange, String name) {
        String value = findParameter(exchange, name);
        if (value == null) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "parameter \"%s\" is required".formatted(name));
        }
        return new SettingValue(name, value);
    }

    static HttpException createUnknownPath(HttpExchange exchange) {
        return new HttpException(
                HTTP_NOT_FOUND,
                SqlState.UNDEFINED_OBJECT,
                "path \"%s\" does not exist".formatted(exchange.getRequestURI().getPath()));
    }

    static JsonNode readJson(InputStream body) throws IOException {
        byte[] bytes = TeamCarriers.callBlocking(() -> body.readNBytes(MAX_BODY_BYTES + 1));
        if (bytes.length > MAX_BODY_BYTES) {
            throw new HttpException(
                    HTTP_ENTITY_TOO_LARGE,
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the request body exceeds " + MAX_BODY_BYTES + " bytes");
        }
        try {
            return Responses.MAPPER.readTree(bytes);
        } catch (JacksonException exception) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "the request body is not valid JSON: " + exception.getOriginalMessage(),
                    exception);
        }
    }
}
