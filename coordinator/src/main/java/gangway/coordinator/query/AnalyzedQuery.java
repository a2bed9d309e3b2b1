package gangway.coordinator.query;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.Relation;
import gangway.planner.PreparedQuery;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A query or write whose names were resolved with {@code searchPath}.
 *
 * @param literalRows if not null, the rows of an {@code INSERT} of which {@code prepared} has only the first
 */
public record AnalyzedQuery(
        String sql,
        PreparedQuery prepared,
        List<String> searchPath,
        @Nullable LiteralRows literalRows) {
    /** Returns null for a write. */
    public @Nullable List<ResultColumn> findColumns() {
        return prepared.findWriteTarget() == null ? getColumns() : null;
    }

    List<ResultColumn> getColumns() {
        return prepared.getColumns().stream()
                .map(column -> ResultColumn.fromOutput(column, prepared.getReadRelations()))
                .toList();
    }

    public boolean isCurrent(CatalogView view) {
        return searchPath.equals(view.getSearchPath()) && prepared.isCurrent(view);
    }

    public void checkPrivileges(CatalogView view) {
        checkPrivileges(view, _ -> true);
    }

    /** Checks the privileges on those relations of {@code snapshot} that {@code view} still has under the same name. */
    void checkRemainingPrivileges(CatalogView view, Catalog snapshot) {
        checkPrivileges(
                view,
                relation -> Objects.equals(
                        snapshot.relationIds().get(relation.name()),
                        view.getCatalog().relationIds().get(relation.name())));
    }

    private void checkPrivileges(CatalogView view, Predicate<Relation> isChecked) {
        prepared.getReadRelations().stream().filter(isChecked).forEach(view.getAccess()::requireReadable);
        PreparedQuery.WriteTarget target = prepared.findWriteTarget();
        if (target != null && isChecked.test(target.table())) {
            target.actions()
                    .forEach(action ->
                            view.getAccess().requirePrivilege(target.table(), Privilege.valueOf(action.name())));
        }
    }
}
