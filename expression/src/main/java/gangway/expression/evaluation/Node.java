package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** A compiled expression with its buffers. Confined to one driver. */
@FunctionalInterface
interface Node {
    /**
     * Returns a borrowed vector that is valid until the next call.
     *
     * @param excluded the rows whose result is not used, for which there must be no error and no side effect; null if
     *     there are none. Their results are unspecified, so the result's null flags may be this very array, which
     *     then means that no other row is NULL.
     */
    Vector evaluate(Batch batch, boolean @Nullable [] excluded);
}
