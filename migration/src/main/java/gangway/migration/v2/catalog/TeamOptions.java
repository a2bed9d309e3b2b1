package gangway.migration.v2.catalog;

import org.jspecify.annotations.Nullable;

/** The settings that a statement names. A null component keeps the current or default value. */
public record TeamOptions(
        @Nullable Integer threadLimit,
        @Nullable Double weight,
        @Nullable Long maxRunTimeMillis,
        @Nullable Integer maxQueuedCount,
        TeamSettings.@Nullable QueueOrder queueOrder) {
    public static final TeamOptions NONE = new TeamOptions(null, null, null, null, null);

    TeamSettings applyTo(TeamSettings settings) {
        return new TeamSettings(
                threadLimit != null ? threadLimit : settings.threadLimit(),
                weight != null ? weight : settings.weight(),
                maxRunTimeMillis != null ? maxRunTimeMillis : settings.maxRunTimeMillis(),
                maxQueuedCount != null ? maxQueuedCount : settings.maxQueuedCount(),
                queueOrder != null ? queueOrder : settings.queueOrder());
    }
}
