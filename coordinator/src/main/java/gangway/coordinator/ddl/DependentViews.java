package gangway.coordinator.ddl;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.StoredTexts;
import java.util.Set;
import java.util.TreeSet;

/** Protects views from changes to the columns that they read. */
final class DependentViews {
    private static final String HINT = "Drop the view and create it again afterwards, in one transaction.";

    private final Transaction transaction;
    private final TableDefinition table;
    private final ColumnDefinition column;
    private final Set<QualifiedName> viewNames = new TreeSet<>();

    /** Finds the views that read {@code column}, including the temporary views of other sessions. */
    DependentViews(SessionState session, TableDefinition table, ColumnDefinition column) {
        this.table = table;
        this.column = column;
        transaction = session.getTransaction();
        ScanRequest relations = session.getCatalogView().createScanRequest();
        for (ViewDefinition view : DropPlanner.findDependentViews(transaction.getCatalog(), table.name())) {
            if (readsColumn(view, relations)) {
                viewNames.add(view.name());
            }
        }
    }

    /** Drops the views if {@code isCascade}, and otherwise throws 2BP01 if there are any. */
    void prepareDrop(boolean isCascade) {
        if (!viewNames.isEmpty() && !isCascade) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop column %s of table %s because view %s depends on it"
                            .formatted(
                                    column.name(),
                                    table.name(),
                                    viewNames.iterator().next()),
                    HINT);
        }
        DropPlanner.planRelationDrops(transaction.getCatalog(), viewNames, true).forEach(transaction::addChange);
    }

    void checkTypeChange() {
        if (!viewNames.isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot alter type of column %s of table %s because view %s depends on it"
                            .formatted(
                                    column.name(),
                                    table.name(),
                                    viewNames.iterator().next()),
                    HINT);
        }
    }

    private boolean readsColumn(ViewDefinition view, ScanRequest relations) {
        try {
            return StoredTexts.findReferencedColumnIds(view, table, relations::findRelation)
                    .contains(column.id());
        } catch (SqlException _) {
            // An invalid view may be repaired through a view that it reads, so it keeps all the columns that it had.
            return view.getOriginalColumnNames(table).containsKey(column.id());
        }
    }
}
