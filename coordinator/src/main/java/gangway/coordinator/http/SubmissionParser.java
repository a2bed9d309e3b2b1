package gangway.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.SettingValue;
import gangway.coordinator.state.Settings;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses the body of {@code POST /v1/queries}. */
final class SubmissionParser {
    private static final int MAX_REQUEST_ID_LENGTH = 256;
    private static final Set<String> FIELD_NAMES = Set.of("sql", "request_id", "priority", "snapshot");

    private SubmissionParser() {}

    static QueryRequest parseSubmission(Exchange exchange, Identity identity, Map<String, String> userDefaults) {
        JsonNode fields = exchange.readJson();
        // A misspelled request_id would otherwise make a retry run twice.
        for (String name : fields.propertyNames()) {
            checkField(
                    FIELD_NAMES.contains(name),
                    name,
                    "is unknown; the fields are \"sql\", \"request_id\", \"priority\" and \"snapshot\"");
        }
        String sql = readText(fields, "sql");
        checkField(sql != null, "sql", "is required");
        String requestId = readText(fields, "request_id");
        checkField(
                requestId == null || requestId.length() <= MAX_REQUEST_ID_LENGTH,
                "request_id",
                "exceeds " + MAX_REQUEST_ID_LENGTH + " characters");
        Map<String, String> settings = new TreeMap<>(userDefaults);
        Priority priority = readPriority(fields);
        if (priority != null) {
            settings.put(Priority.SETTING, priority.getSqlName());
        }
        String snapshot = readText(fields, "snapshot");
        if (snapshot != null) {
            settings.put(Setting.SNAPSHOT.getSqlName(), snapshot);
        }
        return QueryRequest.createSessionless(
                        identity.team(),
                        identity.userName(),
                        "http",
                        requestId,
                        requireNonNull(sql),
                        new TreeMap<>(Settings.create(identity, settings).getExecutionValues()),
                        /* isDetached= */ true)
                .withUser(identity.userId(), identity.isAdministrator());
    }

    /** Parses the body of {@code PATCH /v1/queries/{ticket_id}}. */
    static Priority parseChange(Exchange exchange) {
        JsonNode fields = exchange.readJson();
        for (String name : fields.propertyNames()) {
            checkField(name.equals("priority"), name, "is unknown; the only field is \"priority\"");
        }
        Priority priority = readPriority(fields);
        checkField(priority != null, "priority", "is required");
        return requireNonNull(priority);
    }

    private static @Nullable Priority readPriority(JsonNode fields) {
        String text = readText(fields, "priority");
        return text == null ? null : new SettingValue("priority", text).parsePriority();
    }

    private static @Nullable String readText(JsonNode fields, String name) {
        if (!fields.hasNonNull(name)) {
            return null;
        }
        JsonNode value = fields.get(name);
        checkField(value.isString() && !value.stringValue().isBlank(), name, "must be a non-empty string");
        checkField(value.stringValue().indexOf('\0') < 0, name, "contains the character U+0000");
        checkField(UTF_8.newEncoder().canEncode(value.stringValue()), name, "contains an unpaired surrogate");
        return value.stringValue();
    }

    private static void checkField(boolean isValid, String name, String problem) {
        if (!isValid) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field \"%s\" %s".formatted(name, problem));
        }
    }
}
