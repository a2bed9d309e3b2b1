package gangway.expression.kernel;

import gangway.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** Applies a function to the rows of its argument vectors. Confined to one driver. */
@FunctionalInterface
public interface Kernel {
    /**
     * Returns a borrowed vector that is valid until the next call.
     *
     * @param nulls the rows whose result is NULL and whose arguments must cause no error; null if there are none
     */
    Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls);
}
