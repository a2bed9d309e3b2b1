package gangway.control.layout;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import java.util.Collection;
import java.util.List;

/** Decides which coordinator runs a layout change, and what follows a failed run. */
public final class RunPolicy {
    private static final int MAX_RUN_COUNT = 8;
    private static final long INITIAL_BACKOFF_MILLIS = 250;

    /** Each run holds a second copy of its tables on the workers' disks. */
    private static final int MAX_AUTOMATIC_RUNS_PER_COORDINATOR = 2;

    private static final int MAX_RUNS_PER_COORDINATOR = 8;

    private RunPolicy() {}

    /** Returns whether {@code coordinator} is the one that the change names, or that one has no lease. The first start wins. */
    public static boolean mayRun(LayoutChange change, String coordinator, Collection<String> liveCoordinators) {
        return change.coordinator().equals(coordinator) || !liveCoordinators.contains(change.coordinator());
    }

    public static boolean hasCapacity(LayoutChange change, int runningCount) {
        return runningCount
                < (change.request().isAutomatic() ? MAX_AUTOMATIC_RUNS_PER_COORDINATOR : MAX_RUNS_PER_COORDINATOR);
    }

    /** Returns whether a change fails with the error of its latest run. Conflicts and the loss of nodes lead to another run. */
    public static boolean isFinal(SqlError error, int failedRunCount) {
        boolean isTransient = error.state() == SqlState.SERIALIZATION_FAILURE
                || error.state() == SqlState.IO_ERROR
                || error.kind() == ErrorKind.RESOURCE_SHORTAGE;
        return !isTransient || failedRunCount >= MAX_RUN_COUNT;
    }

    public static long getBackoffMillis(int failedRunCount) {
        return INITIAL_BACKOFF_MILLIS << (failedRunCount - 1);
    }

    /** Returns the changes that end the layout change {@code changeId} of {@code tables} with {@code error}. */
    public static List<CatalogChange> planFailure(List<Table> tables, long changeId, SqlError error, long timeMillis) {
        // With its kind, the statement that waits for the change would be repeated.
        SqlError plainError = error.withKind(null);
        return tables.stream()
                .<CatalogChange>map(
                        table -> new CatalogChange.FailLayoutChange(table.getId(), changeId, plainError, timeMillis))
                .toList();
    }
}
