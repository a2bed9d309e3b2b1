package gangway.columnar;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A predicate on one column that storage evaluates exactly, on zone maps and encoded values. Bounds and members are
 * boxed values of the column's representation; a numeric may have any scale. Only {@link OnlyNull} accepts NULL.
 */
public sealed interface ValueDomain {
    /** Returns the test of whether a boxed value is in this domain. */
    default Predicate<@Nullable Object> toPredicate() {
        return switch (this) {
            case OnlyNull() -> value -> value == null;
            case Range range -> value -> value != null && range.containsValue(value);
            case AnyRange(List<Range> ranges) ->
                value -> value != null && ranges.stream().anyMatch(range -> range.containsValue(value));
            case AnyOf(List<Object> members) -> {
                Set<Object> sortedMembers = new TreeSet<>(Values::compareValues);
                sortedMembers.addAll(members);
                yield value -> value != null && sortedMembers.contains(value);
            }
        };
    }

    /** The values between two bounds in the order of {@link Values#compareValues}. A null bound is unbounded. */
    record Range(
            @Nullable Object lower,
            boolean includesLower,
            @Nullable Object upper,
            boolean includesUpper) implements ValueDomain {
        public static final Range NOT_NULL = new Range(null, false, null, false);

        private boolean containsValue(Object value) {
            return (lower == null || Values.compareValues(value, lower) >= (includesLower ? 0 : 1))
                    && (upper == null || Values.compareValues(upper, value) >= (includesUpper ? 0 : 1));
        }
    }

    /** The values that equal one of {@code members}. */
    record AnyOf(List<Object> members) implements ValueDomain {}

    /** The dates or timestamps in any of a few disjoint {@code ranges}. */
    record AnyRange(List<Range> ranges) implements ValueDomain {}

    /** NULL alone. */
    record OnlyNull() implements ValueDomain {}
}
