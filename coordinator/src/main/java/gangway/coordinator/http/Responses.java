package gangway.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import gangway.columnar.SqlError;
import java.io.IOException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes responses whose length is known. */
final class Responses {
    static final JsonMapper MAPPER = JsonMapper.shared();
    static final String JSON_CONTENT_TYPE = "application/json";

    private Responses() {}

    /** Sends a JSON node, or a record, list or map as JSON. */
    static void sendJson(HttpExchange exchange, int status, Object body) throws IOException {
        sendBytes(exchange, status, JSON_CONTENT_TYPE, MAPPER.writeValueAsBytes(body));
    }

    static void sendBytes(HttpExchange exchange, int status, String contentType, byte[] bytes) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
        } else {
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    static void sendError(HttpExchange exchange, int status, SqlError error) throws IOException {
        sendJson(exchange, status, MAPPER.createObjectNode().set("error", formatError(error)));
    }

    static ObjectNode formatError(SqlError error) {
        ObjectNode fields = MAPPER.createObjectNode()
                .put("sqlstate", error.state().getCode())
                .put("message", error.message())
                .put("detail", error.detail())
                .put("hint", error.hint())
                .put("position", error.position() == 0 ? null : Integer.valueOf(error.position()));
        return fields.removeNulls();
    }
}
