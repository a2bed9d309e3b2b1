package gangway.coordinator.state;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Priority;
import gangway.coordinator.execution.QuerySpecification;
import gangway.expression.value.TimeZones;
import gangway.formats.ClientEncoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The built-in run-time parameters. */
public enum Setting {
    APPLICATION_NAME("application_name", ""),
    BYTEA_OUTPUT("bytea_output", "hex"),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on"),
    CLIENT_ENCODING("client_encoding", "UTF8"),
    CLIENT_MIN_MESSAGES("client_min_messages", "notice"),
    DATE_STYLE("DateStyle", "ISO, MDY"),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap"),
    DEFAULT_TABLESPACE("default_tablespace", ""),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed"),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off"),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1"),
    /** Only an administrator's {@code ALTER USER} sets it, and the limit that binds is the one in the catalog. */
    MAX_PRIORITY(Priority.LIMIT_SETTING, "normal"),
    MAX_THREADS_PER_WORKER("gangway.max_threads_per_worker", "0"),
    PRIORITY(Priority.SETTING, "normal"),
    REQUEST_ID("gangway.request_id", ""),
    RESULT_CACHE(QuerySpecification.RESULT_CACHE_SETTING, "on"),
    SNAPSHOT("gangway.snapshot", ""),
    DISTRIBUTED_BY("gangway.distributed_by", ""),
    /**
     * Saves the work that the first failure would lose. It is off because splits repeat scans and builds; turn it on for reads
     * of many minutes. See journal/splits.md.
     */
    SPLIT_READS(QuerySpecification.SPLIT_READS_SETTING, "off"),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0"),
    IN_HOT_STANDBY("in_hot_standby", "off"),
    INTEGER_DATETIMES("integer_datetimes", "on"),
    INTERVAL_STYLE("IntervalStyle", "postgres"),
    IS_SUPERUSER("is_superuser", "off"),
    JIT("jit", "off"),
    LC_COLLATE("lc_collate", "C"),
    /** No statement waits for a lock, so it never expires. */
    LOCK_TIMEOUT("lock_timeout", "0"),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
    MAX_INDEX_KEYS("max_index_keys", "32"),
    ROLE("role", "none"),
    ROW_SECURITY("row_security", "on"),
    SEARCH_PATH("search_path", "\"$user\", public"),
    SERVER_ENCODING("server_encoding", "UTF8"),
    SERVER_VERSION("server_version", "18.0"),
    SERVER_VERSION_NUM("server_version_num", "180000"),
    SESSION_AUTHORIZATION("session_authorization", ""),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on"),
    STATEMENT_TIMEOUT("statement_timeout", "0"),
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on"),
    TIME_ZONE("TimeZone", "UTC"),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed"),
    TRANSACTION_READ_ONLY("transaction_read_only", "off"),
    TRANSACTION_TIMEOUT("transaction_timeout", "0"),
    XML_OPTION("xmloption", "content");

    /** The settings whose values the protocol sends to the client at the start and after each change. */
    public static final ImmutableSet<Setting> REPORTED = Sets.immutableEnumSet(
            APPLICATION_NAME,
            CLIENT_ENCODING,
            DATE_STYLE,
            DEFAULT_TRANSACTION_READ_ONLY,
            IN_HOT_STANDBY,
            INTEGER_DATETIMES,
            INTERVAL_STYLE,
            IS_SUPERUSER,
            SERVER_ENCODING,
            SERVER_VERSION,
            SESSION_AUTHORIZATION,
            STANDARD_CONFORMING_STRINGS,
            TIME_ZONE);

    public static final ImmutableSet<Setting> DURATIONS = Sets.immutableEnumSet(
            IDLE_IN_TRANSACTION_SESSION_TIMEOUT, LOCK_TIMEOUT, STATEMENT_TIMEOUT, TRANSACTION_TIMEOUT);

    static final String REPEATABLE_READ = "repeatable read";

    private static final int MAX_APPLICATION_NAME_LENGTH = 63;
    private static final ImmutableMap<String, Setting> BY_LOWER_CASE_NAME =
            Maps.uniqueIndex(List.of(values()), setting -> Ascii.toLowerCase(setting.sqlName));

    private final String sqlName;
    private final String defaultValue;

    Setting(String sqlName, String defaultValue) {
        this.sqlName = sqlName;
        this.defaultValue = defaultValue;
    }

    public static @Nullable Setting findSetting(String name) {
        return BY_LOWER_CASE_NAME.get(Ascii.toLowerCase(name));
    }

    public String getSqlName() {
        return sqlName;
    }

    public String getDefaultValue() {
        return defaultValue;
    }

    /** Throws unless a connection may choose its own value of the setting {@code name}. */
    public static void requireUserSettable(String name) {
        if (findSetting(name) == MAX_PRIORITY) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to set parameter \"%s\"".formatted(MAX_PRIORITY.sqlName),
                    "An administrator sets it with ALTER USER.");
        }
    }

    /** Returns the canonical form of {@code value}. A value that would have no effect here is refused. */
    String normalizeValue(String value) {
        SettingValue input = new SettingValue(sqlName, value);
        return switch (this) {
            case APPLICATION_NAME -> Ascii.truncate(value, MAX_APPLICATION_NAME_LENGTH, "");
            case REQUEST_ID, ROLE, SNAPSHOT -> value;
            case SEARCH_PATH, DISTRIBUTED_BY -> {
                input.parseIdentifiers();
                yield value;
            }
            case TIME_ZONE -> TimeZones.normalizeSetting(value);
            // SQL_ASCII requests no conversion.
            case CLIENT_ENCODING ->
                Ascii.equalsIgnoreCase(value, "SQL_ASCII")
                        ? "SQL_ASCII"
                        : ClientEncoding.parseName(CharMatcher.is('\'').trimFrom(value))
                                .getName();
            case DATE_STYLE ->
                Ascii.toLowerCase(value).matches("(iso *, *)?(dmy|euro(pean)?)( *, *iso)?")
                        ? "ISO, DMY"
                        : input.requireSupported("(iso|mdy|us)( *, *(iso|mdy|us))?", defaultValue);
            case INTERVAL_STYLE ->
                Ascii.equalsIgnoreCase(value, "iso_8601")
                        ? "iso_8601"
                        : input.requireSupported(defaultValue, defaultValue);
            case BYTEA_OUTPUT, DEFAULT_TABLE_ACCESS_METHOD, DEFAULT_TABLESPACE, TRANSACTION_TIMEOUT, XML_OPTION ->
                input.requireSupported(defaultValue, defaultValue);
            case STANDARD_CONFORMING_STRINGS -> input.requireSupported("on|true|yes|1", defaultValue);
            case DEFAULT_TRANSACTION_ISOLATION, TRANSACTION_ISOLATION ->
                Ascii.equalsIgnoreCase(value, REPEATABLE_READ)
                        ? REPEATABLE_READ
                        : input.requireSupported("read (un)?committed", defaultValue);
            case CLIENT_MIN_MESSAGES ->
                input.parseChoice(
                        "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error");
            case CHECK_FUNCTION_BODIES,
                    DEFAULT_TRANSACTION_READ_ONLY,
                    JIT,
                    RESULT_CACHE,
                    ROW_SECURITY,
                    SPLIT_READS,
                    SYNCHRONIZE_SEQSCANS,
                    TRANSACTION_READ_ONLY -> input.parseBoolean() ? "on" : "off";

            case EXTRA_FLOAT_DIGITS -> Integer.toString(input.parseInteger(-15, 3));
            case MAX_PRIORITY, PRIORITY -> input.parsePriority().getSqlName();
            case MAX_THREADS_PER_WORKER -> Integer.toString(input.parseInteger(0, Integer.MAX_VALUE));
            case IDLE_IN_TRANSACTION_SESSION_TIMEOUT, LOCK_TIMEOUT, STATEMENT_TIMEOUT ->
                SettingValue.formatMillis(input.parseMillis());
            case IN_HOT_STANDBY,
                    INTEGER_DATETIMES,
                    IS_SUPERUSER,
                    LC_COLLATE,
                    MAX_IDENTIFIER_LENGTH,
                    MAX_INDEX_KEYS,
                    SERVER_ENCODING,
                    SERVER_VERSION,
                    SERVER_VERSION_NUM,
                    SESSION_AUTHORIZATION ->
                throw new SqlException(
                        SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"%s\" cannot be changed".formatted(sqlName));
        };
    }
}
