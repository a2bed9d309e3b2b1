package gangway.control.catalog;

import com.google.common.collect.Lists;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/** Decides which layout changes are allowed. */
public final class LayoutRules {
    private static final long MIN_INTERVAL_MILLIS = 10_000;
    private static final long MIN_INTERVAL_AFTER_FAILURE_MILLIS = 60_000;
    private static final long MAX_INTERVAL_MILLIS = 3_600_000;

    /** Automatic changes of a table run for at most about the inverse of this fraction of the time. */
    private static final int INTERVAL_TO_DURATION_RATIO = 10;

    private LayoutRules() {}

    /** Returns whether the table's latest layout change, if it has one, finished long enough before {@code timeMillis}. */
    public static boolean allowsAutomaticChange(Table table, long timeMillis) {
        LayoutChange change = table.layoutChange();
        if (change == null) {
            return true;
        }
        LayoutChange.Outcome outcome = change.outcome();
        if (outcome == null) {
            return false;
        }
        // A layout that was chosen during a load may not suit its end. The copies after each doubling add up to twice
        // the table.
        boolean hasDoubled = outcome.error() == null && table.writes().getRowCount() > 2 * change.rowCount();
        long durationMillis = outcome.timeMillis() - change.request().timeMillis();
        return timeMillis - outcome.timeMillis()
                >= Math.clamp(
                        hasDoubled ? 0 : INTERVAL_TO_DURATION_RATIO * durationMillis,
                        outcome.error() == null ? MIN_INTERVAL_MILLIS : MIN_INTERVAL_AFTER_FAILURE_MILLIS,
                        MAX_INTERVAL_MILLIS);
    }

    /** Throws unless {@code table} can have the layout {@code target}. */
    public static void checkTarget(TableDefinition table, Distribution target) {
        List<Integer> columnIds = new ArrayList<>(target.listShardColumnIds());
        if (target.spread().mode() == Spread.Mode.FIXED_COLUMN) {
            columnIds.add(target.spread().columnId());
        }
        for (int columnId : columnIds) {
            if (table.getColumnIndex(columnId) < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "a column of the new layout of table %s was dropped or converted".formatted(table.name()));
            }
        }
        checkKeys(table, target);
    }

    /** Throws 0A000 unless one writer sees all rows that have the same enforced key of {@code table}, if it has {@code layout}. */
    public static void checkKeys(TableDefinition table, Distribution layout) {
        for (TableConstraint.Key key : table.listEnforcedKeys()) {
            if (layout.isShardDeterminedBy(key.columnIds())) {
                continue;
            }
            boolean hasKey = layout instanceof Distribution.Hashed hashed
                    && key.columnIds().containsAll(hashed.columnIds());
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "constraint \"%s\" of table %s cannot be enforced, because it does not contain %s"
                            .formatted(
                                    key.name(),
                                    table.name(),
                                    hasKey
                                            ? "the column that spreads the hot keys"
                                            : "a distribution key of the table"),
                    hasKey
                            ? "Use ALTER TABLE ... SET (spread_by = 'none'), or spread by a column of the constraint."
                            : "Use DISTRIBUTED BY with columns that every key contains, or DISTRIBUTED REPLICATED for a small table, or declare the constraint NOT ENFORCED. ALTER TABLE ... SET DISTRIBUTED changes an existing table.");
        }
    }

    /**
     * Throws 58030 unless each shard's workers are on as many hosts and racks as a commit in this cluster can need. A group that is created
     * while workers are down may have fewer, and rows that move there would become easier to lose.
     */
    public static void checkPlacement(
            TableDefinition table, List<List<Integer>> workerIndexesByShard, List<Worker> workers) {
        List<Worker> activeWorkers = workers.stream().filter(Worker::isActive).toList();
        for (List<Integer> workerIndexes : workerIndexesByShard) {
            if (!DurabilityRule.isRedundant(Lists.transform(workerIndexes, workers::get), activeWorkers)) {
                throw new SqlException(
                        SqlState.IO_ERROR,
                        "too few workers, hosts or racks are live to store the new layout of table %s"
                                .formatted(table.name()));
            }
        }
    }

    public static SqlException createOutdatedCopyError(Table table) {
        return new SqlException(new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "table %s has a write that its layout change has not copied"
                                .formatted(table.definition().name()))
                .withKind(ErrorKind.OUTDATED_COPY));
    }

    public static SqlException createRemovedFilesError(TableDefinition table) {
        return WriteValidator.createConflict("removal of the files of table " + table.name());
    }
}
