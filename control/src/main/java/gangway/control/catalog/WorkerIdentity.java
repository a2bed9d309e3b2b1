package gangway.control.catalog;

import org.jspecify.annotations.Nullable;

/**
 * One boot of a worker process.
 *
 * @param name identifies the worker and its replicas across boots, so it must stay with the data directory
 * @param bootId a random number that the process draws when it starts
 * @param host the failure domain; workers on one machine name the same host
 * @param version its release; null for a boot of a release before 0.4.0
 * @param intactBootId an earlier boot of which this one has found every file, or null
 */
public record WorkerIdentity(
        String name,
        long bootId,
        String address,
        String host,
        int threadCapacity,
        int coreCount,
        @Nullable String version,
        @Nullable Long intactBootId) {
    public WorkerIdentity(String name, long bootId, String address, String host, int threadCapacity, int coreCount) {
        this(name, bootId, address, host, threadCapacity, coreCount, ReleaseVersion.CURRENT, null);
    }

    public WorkerIdentity withIntactBootId(@Nullable Long earlierBootId) {
        return new WorkerIdentity(name, bootId, address, host, threadCapacity, coreCount, version, earlierBootId);
    }
}
