package gangway.control.protocol;

import gangway.control.catalog.ReleaseVersion;
import org.jspecify.annotations.Nullable;

/**
 * One boot of a coordinator process.
 *
 * @param bootId a random number that the process draws when it starts
 * @param version its release; null for a boot of a release before 0.4.0
 */
public record CoordinatorIdentity(
        String name, long bootId, String address, @Nullable String version) {
    public CoordinatorIdentity(String name, long bootId, String address) {
        this(name, bootId, address, ReleaseVersion.CURRENT);
    }
}
