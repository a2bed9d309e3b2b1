package gangway.expression.kernel;

import gangway.columnar.VectorBuilder;
import java.util.Iterator;

/** The result of a set-returning function that can also produce its values without boxing them. */
public interface UnboxedSet<T> extends Iterator<T> {
    /** Like {@link #next}, but appends the value to {@code target}. */
    void appendNext(VectorBuilder target);
}
