package gangway.control.worker;

/** Tells which tables the grants on a worker read. */
@FunctionalInterface
public interface GrantReads {
    /** Returns false only if the grant has finished here, or its plan is known and does not scan the table. */
    boolean mayReadTable(long grantIndex, long tableId);
}
