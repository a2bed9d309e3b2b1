package gangway.simulator.cluster;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.Event;
import gangway.control.state.CoordinatorRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no commit takes effect after its coordinator's lease has ended, or after it has failed for certain. Each observed commit
 * creates a schema of its own.
 */
final class LateCommandChecker {
    private static final class Commit {
        final long bootId;
        boolean hasLostLease;
        boolean isAppliedUnderLease;
        boolean hasFailed;

        Commit(long bootId) {
            this.bootId = bootId;
        }
    }

    private final Simulation simulation;
    private final Map<String, Commit> commitsBySchema = new LinkedHashMap<>();

    LateCommandChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns the name of the schema that a new commit of the coordinator with {@code bootId} must create. */
    String addCommit(long bootId) {
        String schema = "schema-" + commitsBySchema.size();
        commitsBySchema.put(schema, new Commit(bootId));
        return schema;
    }

    /** Takes each event in the order of the log. A coordinator gets the changes of the catalog only while it has a lease. */
    void onEvent(CoordinatorRecord coordinator, Event event) {
        commitsBySchema.forEach((schema, commit) -> {
            if (commit.bootId == coordinator.getIdentity().bootId()) {
                commit.hasLostLease |= event instanceof Event.LeaseExpired;
                commit.isAppliedUnderLease |= !commit.hasLostLease
                        && event instanceof Event.CatalogChanged changed
                        && changed.changes().stream()
                                .anyMatch(change -> change instanceof CatalogChange.CreateSchema creation
                                        && creation.name().equals(schema));
            }
        });
    }

    void onCommitAnswered(String schema, @Nullable SqlError error) {
        Commit commit = commitsBySchema.get(schema);
        if (commit != null && error != null && error.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
            simulation.incrementCounter(Counter.REFUSED_COMMITS);
            commit.hasFailed = true;
        }
        checkCatalog();
    }

    void checkCatalog() {
        commitsBySchema.forEach((schema, commit) -> {
            if ((commit.hasFailed || !commit.isAppliedUnderLease)
                    && simulation.getCatalog().hasSchema(schema)) {
                throw new PromiseViolation(
                        "P6",
                        "the creation of %s took effect %s"
                                .formatted(schema, commit.hasFailed ? "although it failed" : "after its lease"));
            }
        });
    }
}
