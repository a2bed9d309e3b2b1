package gangway.control.catalog;

/** A privilege on a table or view or, for the last two, on a schema. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    HISTORY,
    USAGE,
    CREATE
}
