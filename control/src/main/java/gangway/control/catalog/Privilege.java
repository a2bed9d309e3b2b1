package gangway.control.catalog;

/** A privilege on a table or view, on a schema, or on a location. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    HISTORY,
    USAGE,
    CREATE,
    READ,
    WRITE
}
