package gangway.control.protocol;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.ReleaseVersion;
import org.jspecify.annotations.Nullable;

/**
 * One boot of a coordinator process.
 *
 * @param bootId a random number that the process draws when it starts
 * @param version its release; null for a boot of a release before 0.4.0
 */
public record CoordinatorIdentity(
        String name, long bootId, String address, @Nullable String version, ClusterVersion.Range supportedVersions) {
    public CoordinatorIdentity {
        // A boot of release 0.5.0 or earlier decodes it as null.
        supportedVersions = supportedVersions == null ? ClusterVersion.Range.FIRST_ONLY : supportedVersions;
    }

    public CoordinatorIdentity(String name, long bootId, String address) {
        this(name, bootId, address, ReleaseVersion.CURRENT, ClusterVersion.SUPPORTED);
    }
}
