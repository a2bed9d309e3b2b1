package gangway.coordinator.ddl;

import com.google.common.collect.Maps;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.expression.SessionValues;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import gangway.planner.OutputColumn;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Protects views from changes to the columns that they read. A view is stored as text, so such a change could alter its
 * meaning; the views are therefore analyzed before and after it.
 */
final class DependentViews {
    private final SessionState session;

    DependentViews(SessionState session) {
        this.session = session;
    }

    /** Adds a change of {@code relationName}. A view that it affects is dropped if {@code isCascade}, or else 2BP01 is thrown. */
    void applyChange(QualifiedName relationName, CatalogChange change, boolean isCascade) {
        Transaction transaction = session.getTransaction();
        Map<ViewDefinition, List<OutputColumn>> oldOutputs = Maps.toMap(
                DropPlanner.findDependentViews(transaction.getCatalog(), relationName), this::analyzeOutputs);
        transaction.addChange(change);
        Set<QualifiedName> affectedNames = oldOutputs.entrySet().stream()
                .filter(entry -> !analyzeOutputs(entry.getKey()).equals(entry.getValue()))
                .map(entry -> entry.getKey().name())
                .collect(Collectors.toCollection(TreeSet::new));
        if (!affectedNames.isEmpty() && !isCascade) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot change the columns of %s because view %s depends on them"
                            .formatted(relationName, affectedNames.iterator().next()),
                    "Drop the view and create it again afterwards, in one transaction.");
        }
        DropPlanner.planRelationDrops(transaction.getCatalog(), affectedNames, true)
                .forEach(transaction::addChange);
    }

    /** Returns the sources and types of the view's columns, or none if its query is invalid. */
    private List<OutputColumn> analyzeOutputs(ViewDefinition view) {
        try {
            return session.getServices()
                    .planner()
                    .prepareQuery(
                            "TABLE " + Identifiers.quoteName(view.name()),
                            List.of(),
                            session.getCatalogView(),
                            List.of(),
                            () -> SessionValues.DEFAULT)
                    .getColumns();
        } catch (SqlException _) {
            return List.of();
        }
    }
}
