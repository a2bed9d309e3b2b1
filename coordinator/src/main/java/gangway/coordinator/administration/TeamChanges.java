package gangway.coordinator.administration;

import com.google.common.base.Ascii;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.SettingValue;
import gangway.node.options.ByteSizeConverter;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.Option;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import picocli.CommandLine.TypeConversionException;

/** Translates the statements about teams. The catalog checks the ranges of their settings. */
public final class TeamChanges {
    private TeamChanges() {}

    static CatalogChange createTeam(AdministrationStatement.CreateTeam statement) {
        checkName(statement.name());
        return new CatalogChange.CreateTeam(
                statement.name(), parseOptions(statement.options()), statement.ifNotExists());
    }

    /** Refuses the words to which {@code GRANT} and {@code SET ROLE} give another meaning. */
    static void checkName(String name) {
        if (name.equals(ObjectAttributes.PUBLIC) || name.equals(Setting.ROLE.getDefaultValue())) {
            throw new SqlException(SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
        }
    }

    /** Refuses to leave objects or privileges behind, which a later team of the same name would inherit. */
    static List<CatalogChange> dropTeam(AccessControl access, String name) {
        access.requireAdministrator("run DROP TEAM");
        Catalog catalog = access.catalog();
        BiConsumer<Object, ObjectAttributes> checkObject = (objectName, attributes) -> {
            if (attributes.owner().equals(name)
                    || !attributes
                            .privilegesByGrantee()
                            .getOrDefault(name, Set.of())
                            .isEmpty()) {
                throw new SqlException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "team \"%s\" cannot be dropped because it owns or has privileges on %s"
                                .formatted(name, objectName));
            }
        };
        catalog.schemas().forEach(checkObject);
        catalog.relationIds()
                .forEach((relationName, id) -> checkObject.accept(relationName, catalog.getRelationAttributes(id)));
        return List.of(new CatalogChange.DropTeam(name));
    }

    public static TeamOptions parseOptions(List<Option> options) {
        Integer threadLimit = null;
        Double weight = null;
        Long maxRunTimeMillis = null;
        Integer maxQueuedCount = null;
        Long storageLimitBytes = null;
        TeamSettings.QueueOrder queueOrder = null;
        for (Option option : options) {
            SettingValue value = new SettingValue(option.name(), option.requireValue());
            switch (option.name()) {
                case "thread_limit" -> threadLimit = value.parseInteger(0, Integer.MAX_VALUE);
                case "weight" -> weight = value.parseDouble();
                case "max_run_time" -> maxRunTimeMillis = value.parseIntervalMillis();
                case "max_queued_count" -> maxQueuedCount = value.parseInteger(0, Integer.MAX_VALUE);
                case "storage_limit" -> storageLimitBytes = parseStorageLimit(value.text());
                case "queue_order" ->
                    queueOrder = TeamSettings.QueueOrder.valueOf(
                            Ascii.toUpperCase(value.parseChoice("fifo", "backfill", "fair")));
                default ->
                    throw new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "unrecognized parameter \"%s\"".formatted(option.name()),
                            "A team has thread_limit, weight, max_run_time, max_queued_count, queue_order and storage_limit.");
            }
        }
        return new TeamOptions(threadLimit, weight, maxRunTimeMillis, maxQueuedCount, queueOrder, storageLimitBytes);
    }

    private static long parseStorageLimit(String text) {
        try {
            return Ascii.equalsIgnoreCase(text, "unlimited")
                    ? TeamOptions.UNLIMITED_BYTES
                    : new ByteSizeConverter().convert(text);
        } catch (TypeConversionException | ArithmeticException exception) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "storage_limit must be a size such as '500GB', or 'unlimited', got \"%s\"".formatted(text),
                    exception);
        }
    }
}
