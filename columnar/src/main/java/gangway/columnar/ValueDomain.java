package gangway.columnar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A predicate on one column that storage evaluates exactly, on zone maps and encoded values. Bounds and members are
 * boxed values of the column's representation; a numeric may have any scale. Only {@link OnlyNull} accepts NULL.
 */
public sealed interface ValueDomain {
    /** The values between two bounds in the order of {@link Values#compareValues}. A null bound is unbounded. */
    record Range(
            @Nullable Object lower,
            boolean includesLower,
            @Nullable Object upper,
            boolean includesUpper) implements ValueDomain {
        public static final Range NOT_NULL = new Range(null, false, null, false);
    }

    /** The values that equal one of {@code members}. */
    record AnyOf(List<Object> members) implements ValueDomain {}

    /** NULL alone. */
    record OnlyNull() implements ValueDomain {}
}
