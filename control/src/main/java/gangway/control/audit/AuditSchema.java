package gangway.control.audit;

import com.google.common.collect.ImmutableSet;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Table;
import gangway.plan.catalog.QualifiedName;
import org.jspecify.annotations.Nullable;

/** The names of the objects that store the query and login history. */
public final class AuditSchema {
    /** The schema of the system tables. The catalog stores only the history's tables and views under this name. */
    public static final String NAME = "gangway";

    /** Owns those objects, and writes them under its tickets. */
    public static final String TEAM = "gangway_history";

    public static final QualifiedName STATEMENTS = new QualifiedName(NAME, "stored_statements");
    public static final QualifiedName LOGINS = new QualifiedName(NAME, "stored_logins");
    public static final QualifiedName QUERY_HISTORY = new QualifiedName(NAME, "query_history");
    public static final QualifiedName LOGIN_HISTORY = new QualifiedName(NAME, "login_history");
    public static final QualifiedName USAGE = new QualifiedName(NAME, "usage");

    private static final ImmutableSet<QualifiedName> STORED_NAMES =
            ImmutableSet.of(STATEMENTS, LOGINS, QUERY_HISTORY, LOGIN_HISTORY, USAGE);

    private AuditSchema() {}

    /** Returns whether {@code name}, which a query has resolved, is a system table of this schema that the catalog does not store. */
    public static boolean isVirtualTable(QualifiedName name) {
        return containsRelation(name) && !STORED_NAMES.contains(name);
    }

    /** Returns the table {@link #STATEMENTS}, or null before its creation. */
    public static @Nullable Table findStatements(Catalog catalog) {
        Long tableId = catalog.relationIds().get(STATEMENTS);
        return tableId == null ? null : catalog.tables().get(tableId);
    }

    /** Returns whether {@code name} is one of the tables and views that each cluster creates for its history. */
    public static boolean isHistoryRelation(QualifiedName name) {
        return STORED_NAMES.contains(name);
    }

    public static boolean containsRelation(QualifiedName name) {
        return name.schema().equals(NAME);
    }
}
