package gangway.control.catalog;

import java.util.List;

/**
 * A worker and its latest registration.
 *
 * @param index dense, from 0, and stable across boots
 * @param durableSinceIndex the latest registration before which the worker may have lost files
 */
public record Worker(
        int index,
        WorkerIdentity identity,
        long registrationIndex,
        boolean isAlive,
        Membership membership,
        long durableSinceIndex) {
    public Worker {
        // A worker that was stored without this component decodes it as 0.
        durableSinceIndex = durableSinceIndex == 0 ? registrationIndex : durableSinceIndex;
    }

    public Worker(int index, WorkerIdentity identity, long registrationIndex, boolean isAlive, Membership membership) {
        this(index, identity, registrationIndex, isAlive, membership, registrationIndex);
    }

    /** The stages of a worker's removal. */
    public enum Membership {
        ACTIVE,
        /** Its shards are moving to other workers. */
        DRAINING,
        /** It holds no replica, and gets no new task. */
        DRAINED,
        /** It holds nothing. A new boot under its name joins as an empty worker. */
        DROPPED
    }

    public String getName() {
        return identity.name();
    }

    public String getAddress() {
        return identity.address();
    }

    public boolean isBoot(long bootId) {
        return identity.bootId() == bootId;
    }

    public boolean isActive() {
        return membership == Membership.ACTIVE;
    }

    /** Returns whether a new table may have replicas on the worker. */
    boolean acceptsReplicas() {
        return membership == Membership.ACTIVE || membership == Membership.DRAINING;
    }

    /** Returns whether new plans may use the worker. */
    public boolean acceptsTasks() {
        return isAlive && acceptsReplicas();
    }

    /** Returns the most threads that a worker of {@code threadCapacity} sets aside for minimal vectors. */
    public static int getMaxFloorThreads(int threadCapacity) {
        return threadCapacity / 4;
    }

    /** Returns the most threads per worker with which a vector fits beside the floor of every live one of {@code workers}. */
    public static int getMaxVectorThreads(List<Worker> workers) {
        int minCapacity = Integer.MAX_VALUE;
        for (Worker worker : workers) {
            if (worker.isAlive()) {
                minCapacity = Math.min(minCapacity, worker.identity().threadCapacity());
            }
        }
        return minCapacity - getMaxFloorThreads(minCapacity);
    }
}
