package gangway.cli.cluster;

import java.util.Locale;

/** The kinds of node, in the order in which they start. */
public enum NodeRole {
    MANAGER,
    COORDINATOR,
    WORKER;

    /** Returns the lower-case name that node names, jar names and {@code cluster.json} use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
