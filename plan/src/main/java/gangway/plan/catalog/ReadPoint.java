package gangway.plan.catalog;

import gangway.expression.Expression;

/** The past moment at which a statement reads a table. */
public sealed interface ReadPoint {
    /** With {@code isRequired}, a table that the snapshot lacks is an error. Otherwise it is read as it is now. */
    record Snapshot(String name, boolean isRequired) implements ReadPoint {}

    /** {@code time} is a {@code timestamptz} without columns or volatile calls. It may have parameters of the client. */
    record Time(Expression time) implements ReadPoint {}
}
