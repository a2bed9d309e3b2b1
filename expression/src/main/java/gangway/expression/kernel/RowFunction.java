package gangway.expression.kernel;

import org.jspecify.annotations.Nullable;

/** The definition of a function on one row of boxed values. */
@FunctionalInterface
public interface RowFunction {
    /** Returns the boxed result, or, for a set-returning function, an iterator of them. */
    @Nullable
    Object apply(Row row);
}
