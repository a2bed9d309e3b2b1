package gangway.coordinator.state;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import gangway.coordinator.security.Identity;
import gangway.expression.TextStyle;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.SqlText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The values of a session's settings. Immutable, so a rollback restores them by keeping a reference.
 *
 * <p>A value comes from the first of these that has one: {@code SET LOCAL}, {@code SET}, the connection's start-up
 * parameters, the default. A name with a dot, other than {@code gangway.*}, is a custom setting with any value.
 */
public final class Settings {
    private static final int MAX_VALUE_LENGTH = 4096;
    private static final int MAX_SETTING_COUNT = 256;
    /** Leaves room for values in a session that uses and resets ever new custom settings. */
    private static final int MAX_REMEMBERED_COUNT = MAX_SETTING_COUNT / 2;

    private static final long ENTRY_BYTES = 128;

    private final Map<String, String> startupValues;
    private final Map<String, String> sessionValues;
    private final Map<String, String> currentValues;
    private final Map<String, String> executionValues;
    private final List<String> searchPath;
    private final long statementTimeoutMillis;

    private Settings(
            Map<String, String> startupValues, Map<String, String> sessionValues, Map<String, String> currentValues) {
        this.startupValues = startupValues;
        this.sessionValues = sessionValues;
        this.currentValues = currentValues;
        executionValues = Map.copyOf(Maps.filterEntries(currentValues, Settings::isExecutionValue));
        searchPath = getParser(Setting.SEARCH_PATH).parseIdentifiers();
        statementTimeoutMillis = getParser(Setting.STATEMENT_TIMEOUT).parseMillis();
    }

    /** Validates the start-up parameters of a connection. */
    public static Settings create(Identity identity, Map<String, String> parameters) {
        Map<String, String> values = new HashMap<>();
        parameters.forEach((name, value) -> values.put(resolveName(name), normalizeValue(name, value)));
        values.put(Setting.SESSION_AUTHORIZATION.getSqlName(), identity.userName());
        values.put(Setting.IS_SUPERUSER.getSqlName(), identity.isAdministrator() ? "on" : "off");
        Map<String, String> startupValues = Map.copyOf(values);
        return new Settings(startupValues, startupValues, startupValues);
    }

    /**
     * Returns the settings under which a stored query runs for the team of {@code owner}. They are the defaults and {@code schemas}
     * as the search path, with this session's time zone, text styles and snapshot, which give no access to anything.
     */
    Settings createOwnerSettings(Identity owner, List<String> schemas, boolean keepsCustomValues) {
        Map<String, String> values =
                new HashMap<>(Maps.filterKeys(currentValues, name -> switch (Setting.findSetting(name)) {
                    case null -> keepsCustomValues;
                    case TIME_ZONE, DATE_STYLE, INTERVAL_STYLE, EXTRA_FLOAT_DIGITS, SNAPSHOT -> true;
                    default -> false;
                }));
        values.put(
                Setting.SEARCH_PATH.getSqlName(),
                String.join(", ", Lists.transform(schemas, SqlText::quoteIdentifier)));
        values.put(Setting.SESSION_AUTHORIZATION.getSqlName(), owner.team());
        values.put(Setting.IS_SUPERUSER.getSqlName(), owner.isAdministrator() ? "on" : "off");
        return new Settings(values, values, values);
    }

    /** Returns the canonical spelling of {@code name}, or throws 42704 if no setting can have it. */
    public static String resolveName(String name) {
        Setting setting = Setting.findSetting(name);
        if (setting != null) {
            return setting.getSqlName();
        }
        String customName = Ascii.toLowerCase(name);
        if (!customName.contains(".") || customName.startsWith("gangway.") || name.length() > MAX_VALUE_LENGTH) {
            throw createUnknownNameError(name);
        }
        return customName;
    }

    static SqlException createUnknownNameError(String name) {
        return new SqlException(
                SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
    }

    public static String normalizeValue(String name, String value) {
        if (value.length() > MAX_VALUE_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "value of parameter \"%s\" exceeds %s characters".formatted(name, MAX_VALUE_LENGTH));
        }
        Setting setting = Setting.findSetting(name);
        return setting == null ? value : setting.normalizeValue(value);
    }

    /** Sets a value or, if {@code value} is null, resets it. A local value lasts until the transaction ends. */
    Settings withValue(String name, @Nullable String value, boolean isLocal) {
        String key = resolveName(name);
        String newValue = value == null ? startupValues.get(key) : normalizeValue(name, value);
        boolean endsWithTransaction = isLocal
                || key.equals(Setting.TRANSACTION_READ_ONLY.getSqlName())
                || key.equals(Setting.TRANSACTION_ISOLATION.getSqlName());
        return new Settings(
                startupValues,
                endsWithTransaction ? sessionValues : replaceValue(sessionValues, key, newValue),
                replaceValue(currentValues, key, newValue));
    }

    long estimateBytes() {
        return currentValues.entrySet().stream()
                .mapToLong(entry ->
                        ENTRY_BYTES + entry.getKey().length() + entry.getValue().length())
                .sum();
    }

    Settings withoutLocalValues() {
        return currentValues.equals(sessionValues) ? this : new Settings(startupValues, sessionValues, sessionValues);
    }

    /** Applies {@code RESET ALL}, which keeps the role and the mode of the transaction. */
    Settings withStartupValues() {
        Set<String> keptNames = Set.of(
                Setting.ROLE.getSqlName(),
                Setting.TRANSACTION_READ_ONLY.getSqlName(),
                Setting.TRANSACTION_ISOLATION.getSqlName());
        UnaryOperator<Map<String, String>> reset = values -> ImmutableMap.<String, String>builder()
                .putAll(startupValues)
                .putAll(Maps.filterKeys(values, keptNames::contains))
                .buildKeepingLast();
        return new Settings(startupValues, reset.apply(sessionValues), reset.apply(currentValues));
    }

    /** Fixes the modes of the current transaction, so that a change of their defaults applies from the next one. */
    Settings withFixedModes() {
        Map<String, String> values = new HashMap<>(currentValues);
        for (Setting mode : List.of(Setting.TRANSACTION_ISOLATION, Setting.TRANSACTION_READ_ONLY)) {
            values.put(mode.getSqlName(), getValue(mode));
        }
        return new Settings(startupValues, sessionValues, Map.copyOf(values));
    }

    /** As in PostgreSQL, a custom setting that {@code earlier} has is empty, not unknown, once it has lost its value. */
    Settings withCustomNamesOf(Settings earlier) {
        Map<String, String> emptyValues = Maps.toMap(
                Iterables.limit(
                        Sets.filter(
                                earlier.currentValues.keySet(),
                                name -> !currentValues.containsKey(name) && Setting.findSetting(name) == null),
                        Math.max(0, MAX_REMEMBERED_COUNT - currentValues.size())),
                _ -> "");
        UnaryOperator<Map<String, String>> extend = values -> ImmutableMap.<String, String>builder()
                .putAll(emptyValues)
                .putAll(values)
                .buildKeepingLast();
        return emptyValues.isEmpty()
                ? this
                : new Settings(startupValues, extend.apply(sessionValues), extend.apply(currentValues));
    }

    private static Map<String, String> replaceValue(Map<String, String> values, String key, @Nullable String value) {
        Map<String, String> newValues = new HashMap<>(values);
        newValues.compute(key, (_, _) -> value);
        if (newValues.size() > MAX_SETTING_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most %s settings".formatted(MAX_SETTING_COUNT));
        }
        return Map.copyOf(newValues);
    }

    public String getValue(Setting setting) {
        String value = currentValues.get(setting.getSqlName());
        if (value != null) {
            return value;
        }
        return switch (setting) {
            case TRANSACTION_READ_ONLY -> getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY);
            case TRANSACTION_ISOLATION -> getValue(Setting.DEFAULT_TRANSACTION_ISOLATION);
            case MAX_PRIORITY ->
                PriorityRules.getDefaultLimit(getValue(Setting.IS_SUPERUSER).equals("on"))
                        .getSqlName();
            case PRIORITY ->
                PriorityRules.getDefaultPriority(Priority.fromSqlName(getValue(Setting.MAX_PRIORITY)))
                        .getSqlName();
            default -> setting.getDefaultValue();
        };
    }

    @Nullable
    String findValue(String name) {
        Setting setting = Setting.findSetting(name);
        return setting != null ? getValue(setting) : currentValues.get(Ascii.toLowerCase(name));
    }

    /** Returns the values that another coordinator needs to compute the same answer. */
    public Map<String, String> getExecutionValues() {
        return executionValues;
    }

    /** {@code current_setting} can read any value. A ticket has the user and the request id in fields of their own. */
    private static boolean isExecutionValue(Map.Entry<String, String> entry) {
        return switch (Setting.findSetting(entry.getKey())) {
            case null -> true;
            case IS_SUPERUSER, REQUEST_ID, SESSION_AUTHORIZATION -> false;
            // The defaults of these depend on other settings.
            case MAX_PRIORITY, TRANSACTION_ISOLATION, TRANSACTION_READ_ONLY -> true;
            case Setting setting -> !entry.getValue().equals(setting.getDefaultValue());
        };
    }

    /** Returns the names and values of the custom settings, and of those that decide how values are parsed and formatted. */
    public List<String> listResultSettings() {
        return executionValues.entrySet().stream()
                .filter(entry -> switch (Setting.findSetting(entry.getKey())) {
                    case null -> true;
                    case DATE_STYLE, INTERVAL_STYLE, EXTRA_FLOAT_DIGITS, SNAPSHOT -> true;
                    default -> false;
                })
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .sorted()
                .toList();
    }

    List<String> getSearchPath() {
        return searchPath;
    }

    /** Returns the team of {@code SET ROLE}, or null if there is none. */
    @Nullable
    String findRole() {
        String role = getValue(Setting.ROLE);
        return role.equals(Setting.ROLE.getDefaultValue()) ? null : role;
    }

    @Nullable
    String findSnapshotName() {
        return Strings.emptyToNull(getValue(Setting.SNAPSHOT));
    }

    /** Throws 25006 if {@code gangway.snapshot} names a snapshot of {@code catalog} that has {@code table} or its name. */
    void requireOutsideSnapshot(Catalog catalog, TableDefinition table) {
        String name = findSnapshotName();
        NamedSnapshot snapshot =
                name == null ? null : catalog.history().snapshots().get(name);
        if (snapshot != null
                && (snapshot.hasTable(table.id()) || snapshot.tableIdsByName().containsKey(table.name()))) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot change table %s while gangway.snapshot is \"%s\""
                            .formatted(table.name().name(), name),
                    "Run RESET gangway.snapshot first.");
        }
    }

    public long getStatementTimeoutMillis() {
        return statementTimeoutMillis;
    }

    long getIdleInTransactionTimeoutMillis() {
        return getParser(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT).parseMillis();
    }

    /** Returns {@code Integer.MAX_VALUE} if only the team's limit applies. */
    public int getMaxThreadsPerWorker() {
        int threadCount = Integer.parseInt(getValue(Setting.MAX_THREADS_PER_WORKER));
        return threadCount == 0 ? Integer.MAX_VALUE : threadCount;
    }

    private SettingValue getParser(Setting setting) {
        return new SettingValue(setting.getSqlName(), getValue(setting));
    }

    TextStyle getTextStyle() {
        return new TextStyle(
                getValue(Setting.DATE_STYLE).endsWith("DMY"),
                getValue(Setting.INTERVAL_STYLE).equals("iso_8601"),
                Integer.parseInt(getValue(Setting.EXTRA_FLOAT_DIGITS)));
    }
}
