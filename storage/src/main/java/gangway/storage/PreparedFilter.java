package gangway.storage;

import com.google.common.base.Suppliers;
import gangway.columnar.KeyHash;
import gangway.columnar.ValueDomain;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ColumnFilter} in the forms that the encodings need. Each is computed once for all cursors of a scan.
 *
 * @param sortedHashes the {@link KeyHash} of each accepted value, or null if the domain is no list of values
 */
record PreparedFilter(
        StoredColumn column,
        ValueDomain domain,
        Supplier<IntegerDomain> numbers,
        Supplier<TextDomain> strings,
        Supplier<Predicate<@Nullable Object>> boxedPredicate,
        @Nullable Supplier<long[]> sortedHashes) {
    static PreparedFilter prepare(ColumnFilter filter) {
        ValueDomain domain = filter.domain();
        return new PreparedFilter(
                filter.column(),
                domain,
                Suppliers.memoize(() -> IntegerDomain.fromNumbers(
                        domain, Math.max(0, filter.column().type().scale()))),
                Suppliers.memoize(() -> new TextDomain(domain)),
                Suppliers.memoize(domain::toPredicate),
                switch (domain) {
                    case ValueDomain.AnyOf(List<Object> members) -> hashLazily(members);
                    case ValueDomain.Range range
                    when range.lower() != null && range.lower().equals(range.upper()) ->
                        hashLazily(List.of(range.lower()));
                    default -> null;
                });
    }

    private static Supplier<long[]> hashLazily(List<Object> values) {
        return Suppliers.memoize(
                () -> values.stream().mapToLong(KeyHash::hashValue).sorted().toArray());
    }
}
