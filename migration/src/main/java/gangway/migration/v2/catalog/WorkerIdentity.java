package gangway.migration.v2.catalog;

/**
 * One boot of a worker process.
 *
 * @param name identifies the worker and its replicas across boots, so it must stay with the data directory
 * @param bootId a random number that the process draws when it starts
 * @param host the failure domain; workers on one machine name the same host
 */
public record WorkerIdentity(
        String name, long bootId, String address, String host, int threadCapacity, int coreCount) {}
