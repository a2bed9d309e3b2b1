package gangway.control.coordinator;

import gangway.columnar.ClusterVersion;
import org.jspecify.annotations.Nullable;

/**
 * A manager, as one coordinator sees it.
 *
 * @param name the manager's name, or its address if it has never replied
 */
public record ManagerStatus(
        String name,
        String address,
        boolean isAlive,
        boolean isLeader,
        @Nullable String version,
        ClusterVersion.@Nullable Range supportedVersions,
        boolean isCaughtUp) {}
