package gangway.control.state;

import gangway.columnar.ClusterVersion;

/** This release cannot continue the replicated state. The message tells the operator what to do. */
public final class UnsupportedLogException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public UnsupportedLogException(String message) {
        super(message);
    }

    /** {@code difference} describes how this manager's state at {@code stateIndex} differs from the leader's. */
    public static UnsupportedLogException createDivergence(long stateIndex, String difference) {
        return new UnsupportedLogException(("this manager's state has diverged: at state index %s %s; start it with the"
                        + " release of that leader and, if it stops again, with an empty data directory")
                .formatted(stateIndex, difference));
    }

    /** Throws if this release does not know the rules and records of {@code clusterVersion}. It replays all earlier ones. */
    public static void requireKnownVersion(int clusterVersion) {
        if (clusterVersion > ClusterVersion.SUPPORTED.newest()) {
            throw new UnsupportedLogException(
                    ClusterVersion.SUPPORTED.describeRefusal("the managers' log", clusterVersion));
        }
    }
}
