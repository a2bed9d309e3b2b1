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
 * @param fingerprints of the accepted values, or null if there are too many to look up in a {@link ValueIndex}
 */
record PreparedFilter(
        StoredColumn column,
        ValueDomain domain,
        Supplier<IntegerDomain> numbers,
        Supplier<TextDomain> strings,
        Supplier<Predicate<@Nullable Object>> boxedPredicate,
        int @Nullable [] fingerprints) {
    /** One lookup takes about as long as filtering a few hundred rows. */
    private static final int MAX_LOOKUP_COUNT = 256;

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
                    case ValueDomain.AnyOf(List<Object> members)
                    when members.size() <= MAX_LOOKUP_COUNT -> getFingerprints(members);
                    case ValueDomain.Range range
                    when range.lower() != null && range.lower().equals(range.upper()) ->
                        new int[] {ValueIndex.getFingerprint(KeyHash.hashValue(range.lower()))};
                    default -> null;
                });
    }

    private static int[] getFingerprints(List<Object> values) {
        int[] fingerprints = new int[values.size()];
        for (int index = 0; index < fingerprints.length; index++) {
            fingerprints[index] = ValueIndex.getFingerprint(KeyHash.hashValue(values.get(index)));
        }
        return fingerprints;
    }
}
