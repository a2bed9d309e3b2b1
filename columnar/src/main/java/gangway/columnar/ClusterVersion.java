package gangway.columnar;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The version of everything that nodes exchange or store. The managers' log holds it, and only an administrator raises it.
 * A node produces nothing of a version that is not active, and accepts every version that it knows, so two consecutive
 * releases can share a cluster. See docs/architecture/cluster-versions.md.
 */
public final class ClusterVersion {
    /** The version of all data that names none, including that of the releases before cluster versions. */
    public static final int FIRST = 1;

    /** The versions at which this release can be a member of a cluster. It reads the stored data of earlier ones too. */
    public static final Range SUPPORTED = new Range(FIRST, 2);

    private static final AtomicInteger ACTIVE = new AtomicInteger(SUPPORTED.oldest());

    /** The cluster versions that a release supports. Both bounds are inclusive. */
    public record Range(int oldest, int newest) {
        public static final Range FIRST_ONLY = new Range(FIRST, FIRST);

        public boolean contains(int version) {
            return oldest <= version && version <= newest;
        }

        /** Tells the operator why a node with this range cannot use {@code subject}, which is at {@code version}. */
        public String describeRefusal(String subject, int version) {
            String remedy = version > newest
                    ? "the upgrade was finalized, so install the release that the other nodes run"
                    : "first upgrade to a release that supports versions %s and %s, and run ALTER CLUSTER FINALIZE UPGRADE"
                            .formatted(version, version + 1);
            return "%s is at cluster version %s, but this release supports only %s; %s"
                    .formatted(subject, version, this, remedy);
        }

        @Override
        public String toString() {
            return oldest == newest ? "version " + oldest : "versions %s to %s".formatted(oldest, newest);
        }
    }

    private ClusterVersion() {}

    /** Returns the latest version that this process has learned from the managers. It may lag, and never decreases. */
    public static int getActive() {
        return ACTIVE.get();
    }

    /** Returns whether every node understands {@code version}. The replicated state machine must use its own copy instead. */
    public static boolean isActive(int version) {
        return version <= getActive();
    }

    /** Records that the managers have committed {@code version}. */
    public static void activate(int version) {
        if (!isActive(version)) {
            ACTIVE.accumulateAndGet(version, Math::max);
        }
    }
}
