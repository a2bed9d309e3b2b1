package gangway.sql.analysis;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;

/**
 * Decides which built-in functions with side effects a stored text may call. The text runs in the session of whoever uses its
 * object, who may have more privileges than its author. A function that is not listed here is refused.
 */
final class StoredCommands {
    private static final ImmutableSet<String> ALLOWED_EVERYWHERE = ImmutableSet.of("nextval", "currval", "lastval");

    /** The statement names such a function, and so runs it on purpose. A view or default runs without that. */
    private static final ImmutableSet<String> ALLOWED_IN_CALLED_FUNCTION =
            ImmutableSet.of("setval", "set_config", "pg_cancel_backend", "pg_terminate_backend");

    private StoredCommands() {}

    /** Throws 0A000 unless {@code call} is allowed. {@code isInCalledFunction} is true in a SQL function that no view has called. */
    static void checkCall(String name, Expression.Call call, boolean isInCalledFunction) {
        if (!FunctionRegistry.hasSideEffect(call) || ALLOWED_EVERYWHERE.contains(name)) {
            return;
        }
        if (!ALLOWED_IN_CALLED_FUNCTION.contains(name)) {
            throw SqlException.createUnsupported(
                    "calling %s from a view, function, default or constraint".formatted(name));
        }
        if (!isInCalledFunction) {
            throw SqlException.createUnsupported("calling %s from a view, default or constraint".formatted(name));
        }
    }
}
