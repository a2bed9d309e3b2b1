package gangway.cli.cluster;

import java.util.Locale;

/** The kinds of node, in the order in which they start. */
public enum NodeRole {
    MANAGER("gangway.manager.ManagerMain"),
    COORDINATOR("gangway.coordinator.CoordinatorMain"),
    WORKER("gangway.worker.WorkerMain");

    private final String mainClass;

    NodeRole(String mainClass) {
        this.mainClass = mainClass;
    }

    String getMainClass() {
        return mainClass;
    }

    /** Returns the lower-case name that node names, jar names and {@code cluster.json} use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
