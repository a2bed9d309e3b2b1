package gangway.control.audit;

import gangway.plan.catalog.QualifiedName;

/** The names of the objects that store the query and login history. */
public final class AuditSchema {
    /** The schema of the system tables. The catalog stores only the history's tables and views under this name. */
    public static final String NAME = "gangway";

    /** Owns those objects, and writes them under its tickets. */
    public static final String TEAM = "gangway_history";

    private AuditSchema() {}

    public static boolean containsRelation(QualifiedName name) {
        return name.schema().equals(NAME);
    }
}
