package gangway.coordinator.query;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.SqlException;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Privilege;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.OutputColumn;
import java.util.List;
import java.util.function.Predicate;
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
        @Nullable TableSource tableSource,
        Purpose purpose) {
    private static final ImmutableSet<QualifiedName> USER_DEPENDENT_RELATIONS = ImmutableSet.of(
            new QualifiedName(AuditSchema.NAME, "tickets"), new QualifiedName(AuditSchema.NAME, "query_history"));

    /** The query of a {@code CREATE TABLE AS}, and the result columns from which the table's were derived. */
    public record TableSource(String sql, List<OutputColumn> columns) {}

    public enum Purpose {
        /** A user's own statement. */
        STATEMENT,
        /** {@code ALTER TABLE} or {@code ANALYZE} generated it, so owning its table replaces the privileges on that table. */
        MAINTENANCE,
        /** It inserts the rows of a materialized view, and runs as that view's owner. */
        REFRESH
    }

    public AnalyzedQuery withPurpose(Purpose newPurpose) {
        return new AnalyzedQuery(sql, prepared, searchPath, literalRows, tableSource, newPurpose);
    }

    /** Returns the view in which this query is analyzed, authorized and evaluated, given that of its session. */
    public CatalogView selectView(SessionState session, CatalogView sessionView) {
        return purpose == Purpose.REFRESH
                ? session.createRefreshView(sessionView, getWriteTarget().table())
                : sessionView;
    }

    PreparedQuery.WriteTarget getWriteTarget() {
        return requireNonNull(prepared.findWriteTarget());
    }

    /** Returns whether this is a query, or a write with {@code RETURNING}. */
    public boolean returnsRows() {
        return prepared.findWriteTarget() == null || !prepared.getColumns().isEmpty();
    }

    /** Returns null for a write without {@code RETURNING}. */
    public @Nullable List<ResultColumn> findColumns() {
        return returnsRows() ? getColumns() : null;
    }

    List<ResultColumn> getColumns() {
        return prepared.getColumns().stream()
                .map(column -> ResultColumn.fromOutput(column, prepared.getReadRelations()))
                .toList();
    }

    public boolean isCurrent(PastResolver resolver) {
        return searchPath.equals(resolver.view().getSearchPath()) && prepared.isCurrent(resolver);
    }

    /** {@code view} is the result of {@link #selectView}. */
    public void checkPrivileges(CatalogView view) {
        checkArgument(view.isOwnerView() == (purpose == Purpose.REFRESH), "view does not suit the purpose %s", purpose);
        PreparedQuery.WriteTarget target = prepared.findWriteTarget();
        AccessControl access = view.getAccess();
        // The USING clause of a conversion can read other tables than its target.
        Predicate<Relation> needsPrivileges = relation -> !(purpose != Purpose.STATEMENT
                && relation instanceof TableDefinition table
                && (target == null || table.id() == target.table().id())
                && view.getCatalog().findRelation(relation.name()) != null
                && access.isOwner(relation));
        prepared.getReadRelations().stream().filter(needsPrivileges).forEach(access::requireReadable);
        if (purpose == Purpose.REFRESH) {
            checkRefreshSources(view, access);
        }
        if (target != null) {
            view.requireOutsideSnapshot(target.table());
            if (purpose == Purpose.STATEMENT) {
                view.requireWritable(target.table());
            }
        }
        // ANALYZE and the check of a new key read an unpopulated materialized view as an empty table.
        if (purpose != Purpose.MAINTENANCE || target != null) {
            view.requirePopulated(prepared.getReadRelations(), prepared::readsOnlyPastOf);
        }
        if (target != null && needsPrivileges.test(target.table())) {
            listActionPrivileges().forEach(privilege -> access.requirePrivilege(target.table(), privilege));
        }
    }

    /** The body of a function can have changed since the materialized view was created, so each refresh checks this. */
    private void checkRefreshSources(CatalogView view, AccessControl ownerAccess) {
        QualifiedName targetName = getWriteTarget().table().name();
        for (Relation source : view.expandViews(prepared.getReadRelations())) {
            if (source.name().equals(targetName)) {
                throw SqlException.createUnsupported("a materialized view that reads itself");
            }
            if (USER_DEPENDENT_RELATIONS.contains(source.name())
                    && !ownerAccess.identity().isAdministrator()) {
                throw SqlException.createUnsupported(
                        "a team's materialized view of %s, which has one user's error messages,"
                                .formatted(source.name()));
            }
        }
    }

    /** Returns the privileges that the commit of a write needs on its table. That of {@code ALTER TABLE} checks the owner instead. */
    public List<Privilege> listWritePrivileges() {
        return purpose == Purpose.STATEMENT ? listActionPrivileges() : List.of();
    }

    private List<Privilege> listActionPrivileges() {
        return requireNonNull(prepared.findWriteTarget()).actions().stream()
                .map(action -> Privilege.valueOf(action.name()))
                .toList();
    }
}
