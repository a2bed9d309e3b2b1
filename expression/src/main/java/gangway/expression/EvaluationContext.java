package gangway.expression;

import gangway.columnar.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The services that the host of an evaluator provides. They are called on the evaluating thread. */
public interface EvaluationContext {
    SessionValues getSession();

    /** Returns the team that is charged for the statement's work on a coordinator, or "" for the node's own work. */
    default String getTeam() {
        return "";
    }

    /** Throws if the query is canceled, and may yield the core. Long-running functions call it periodically. */
    default void checkpoint() {}

    /** Counts {@code byteCount} more bytes that the evaluator holds from now on, or throws SQLSTATE 53200. */
    default void reserveMemory(long byteCount) {}

    /** Runs {@code wait}, which blocks until other threads have done something, without holding a core. */
    default void runWait(Runnable wait) {
        wait.run();
    }

    /** Blocks for {@code durationNanos} without holding a core, and throws if the query is canceled meanwhile. */
    default void sleep(long durationNanos) {
        throw SqlException.createUnsupported("pg_sleep in this context");
    }

    /**
     * Evaluates a function that needs the coordinator's state, such as {@code current_setting} or
     * {@code pg_cancel_backend}. {@code SessionFunctions} declares their signatures. Values are boxed.
     */
    default @Nullable Object callServerFunction(String name, List<@Nullable Object> arguments) {
        throw SqlException.createUnsupported("function " + name + " in this context");
    }

    /** Returns the next {@code count} values of a table's sequence. It may wait for the managers. */
    default long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        throw SqlException.createUnsupported("a sequence in this context");
    }
}
