package gangway.control.catalog;

import gangway.columnar.ClusterVersion;
import org.jspecify.annotations.Nullable;

/**
 * One boot of a worker process.
 *
 * @param name identifies the worker and its replicas across boots, so it must stay with the data directory
 * @param bootId a random number that the process draws when it starts
 * @param host the smallest failure domain; workers on one machine name the same host
 * @param version its release; null for a boot of a release before 0.4.0
 * @param intactBootId an earlier boot of which this one has found every file, or null
 * @param rack the failure domain above the host, or null if the worker names none
 */
public record WorkerIdentity(
        String name,
        long bootId,
        String address,
        String host,
        int threadCapacity,
        int coreCount,
        @Nullable String version,
        @Nullable Long intactBootId,
        @Nullable String rack,
        ClusterVersion.Range supportedVersions) {
    public WorkerIdentity {
        // A boot of release 0.5.0 or earlier decodes it as null.
        supportedVersions = supportedVersions == null ? ClusterVersion.Range.FIRST_ONLY : supportedVersions;
    }

    public WorkerIdentity(String name, long bootId, String address, String host, int threadCapacity, int coreCount) {
        this(
                name,
                bootId,
                address,
                host,
                threadCapacity,
                coreCount,
                ReleaseVersion.CURRENT,
                null,
                null,
                ClusterVersion.SUPPORTED);
    }

    public WorkerIdentity withIntactBootId(@Nullable Long earlierBootId) {
        return new WorkerIdentity(
                name,
                bootId,
                address,
                host,
                threadCapacity,
                coreCount,
                version,
                earlierBootId,
                rack,
                supportedVersions);
    }

    public WorkerIdentity withRack(@Nullable String rackName) {
        return new WorkerIdentity(
                name,
                bootId,
                address,
                host,
                threadCapacity,
                coreCount,
                version,
                intactBootId,
                rackName,
                supportedVersions);
    }
}
