package gangway.engine.join;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Summarizes the build values of a join key as a predicate for the scan of the probe side. */
final class KeyDomains {
    private static final int MAX_LISTED_ROW_COUNT = 32;

    private KeyDomains() {}

    /** Returns a domain that contains every non-null value of {@code key}, or null if there is no useful one. */
    static @Nullable ValueDomain computeDomain(DataType type, Vector key, int rowCount) {
        TypeKind.Representation representation = type.getRepresentation();
        if (representation != TypeKind.Representation.LONG && representation != TypeKind.Representation.TEXT) {
            return null;
        }
        if (rowCount <= MAX_LISTED_ROW_COUNT) {
            Set<Object> members = new HashSet<>();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                Object member = Values.getValue(type, key, rowIndex);
                if (member != null) {
                    members.add(member);
                }
            }
            return new ValueDomain.AnyOf(List.copyOf(members));
        }
        if (!(key instanceof LongVector values)) {
            return null;
        }
        CodeRange range = new CodeRange();
        range.includeCodes(values, rowCount);
        return new ValueDomain.Range(
                Values.boxLong(type, range.getMinimum()), true, Values.boxLong(type, range.getMaximum()), true);
    }
}
