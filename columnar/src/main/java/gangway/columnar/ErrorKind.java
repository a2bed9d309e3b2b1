package gangway.columnar;

/**
 * A cause that Gangway acts on, and that the SQLSTATE alone does not identify. The throw site sets it; no code may infer it
 * from an error's text. The managers' log stores the names of the constants.
 */
public enum ErrorKind {
    /** Another transaction has committed a conflicting change (40001), so the statement may succeed on a later version. */
    WRITE_CONFLICT,

    /** The files of a write are durable on too few replicas to commit (40001). */
    UNDURABLE_WRITE,

    /** Too few replicas of a written table are live to plan the write (58030). */
    UNWRITABLE_TABLE,

    /** Other statements hold a node's shared memory or disk space, so the same request may succeed later. */
    RESOURCE_SHORTAGE,

    /** The result columns of a prepared statement differ from those that its client was given (0A000). */
    RESULT_TYPE_CHANGED,
    /** A layout change has yet to copy a write (40001). Its refused commit leaves its own writes open. */
    OUTDATED_COPY
}
