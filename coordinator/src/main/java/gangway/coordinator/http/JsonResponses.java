package gangway.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import gangway.columnar.SqlError;
import java.io.IOException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes JSON responses. */
final class JsonResponses {
    static final JsonMapper MAPPER = JsonMapper.shared();
    static final String CONTENT_TYPE = "application/json";

    private JsonResponses() {}

    static void sendObject(HttpExchange exchange, int status, ObjectNode body) throws IOException {
        byte[] bytes = MAPPER.writeValueAsBytes(body);
        exchange.getResponseHeaders().set("Content-Type", CONTENT_TYPE);
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
        } else {
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    static void sendError(HttpExchange exchange, int status, SqlError error) throws IOException {
        sendObject(exchange, status, MAPPER.createObjectNode().set("error", formatError(error)));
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
