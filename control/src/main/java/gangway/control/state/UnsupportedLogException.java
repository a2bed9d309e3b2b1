package gangway.control.state;

import gangway.columnar.ClusterVersion;

/** This release cannot continue the replicated state. The message tells the operator what to do. */
public final class UnsupportedLogException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public UnsupportedLogException(String message) {
        super(message);
    }

    /** Throws if this release does not know the rules and records of {@code clusterVersion}. It replays all earlier ones. */
    public static void requireKnownVersion(int clusterVersion) {
        if (clusterVersion > ClusterVersion.SUPPORTED.newest()) {
            throw new UnsupportedLogException(
                    ClusterVersion.SUPPORTED.describeRefusal("the managers' log", clusterVersion));
        }
    }
}
