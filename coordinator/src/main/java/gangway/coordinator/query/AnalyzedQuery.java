package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Privilege;
import gangway.coordinator.state.CatalogView;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.OutputColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query or write whose names were resolved with {@code searchPath}.
 *
 * @param literalRows if not null, the rows of an {@code INSERT} of which {@code prepared} has only the first
 * @param tableSource not null if this is the {@code INSERT} of a {@code CREATE TABLE AS}
 */
public record AnalyzedQuery(
        String sql,
        PreparedQuery prepared,
        List<String> searchPath,
        @Nullable LiteralRows literalRows,
        @Nullable TableSource tableSource) {
    /** The query of a {@code CREATE TABLE AS}, and the result columns from which the table's were derived. */
    public record TableSource(String sql, List<OutputColumn> columns) {}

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

        prepared.getReadRelations().forEach(view.getAccess()::requireReadable);
        PreparedQuery.WriteTarget target = prepared.findWriteTarget();
        if (target != null) {
            listWritePrivileges().forEach(privilege -> view.getAccess().requirePrivilege(target.table(), privilege));
        }
    }

    /** Returns the privileges that a write needs on its table. */
    public List<Privilege> listWritePrivileges() {
        return requireNonNull(prepared.findWriteTarget()).actions().stream()
                .map(action -> Privilege.valueOf(action.name()))
                .toList();
    }
}
