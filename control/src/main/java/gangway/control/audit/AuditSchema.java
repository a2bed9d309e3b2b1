package gangway.control.audit;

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

    private AuditSchema() {}

    /** Returns the table {@link #STATEMENTS}, or null before its creation. */
    public static @Nullable Table findStatements(Catalog catalog) {
        Long tableId = catalog.relationIds().get(STATEMENTS);
        return tableId == null ? null : catalog.tables().get(tableId);
    }

    public static boolean containsRelation(QualifiedName name) {
        return name.schema().equals(NAME);
    }
}
