package gangway.control.catalog;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The settings that a statement names. A null component keeps the current or default value. */
public record TeamOptions(
        @Nullable Integer threadLimit,
        @Nullable Double weight,
        @Nullable Long maxRunTimeMillis,
        @Nullable Integer maxQueuedCount,
        TeamSettings.@Nullable QueueOrder queueOrder,
        @Nullable Long storageLimitBytes) {
    public static final TeamOptions NONE = new TeamOptions(null, null, null, null, null, null);

    /** The {@code storageLimitBytes} that removes the limit. */
    public static final long UNLIMITED_BYTES = Long.MAX_VALUE;

    TeamSettings applyTo(TeamSettings settings) {
        Long limitBytes = storageLimitBytes != null ? storageLimitBytes : settings.storageLimitBytes();
        return new TeamSettings(
                threadLimit != null ? threadLimit : settings.threadLimit(),
                weight != null ? weight : settings.weight(),
                maxRunTimeMillis != null ? maxRunTimeMillis : settings.maxRunTimeMillis(),
                maxQueuedCount != null ? maxQueuedCount : settings.maxQueuedCount(),
                queueOrder != null ? queueOrder : settings.queueOrder(),
                Objects.equals(limitBytes, UNLIMITED_BYTES) ? null : limitBytes);
    }
}
