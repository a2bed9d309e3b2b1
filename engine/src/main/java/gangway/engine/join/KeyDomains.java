package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.engine.key.CodeRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Summarizes the build values of a join key as a predicate for the scan of the probe side. */
final class KeyDomains {
    private static final int MAX_LISTED_ROW_COUNT = 32;

    private KeyDomains() {}

    /** Returns a domain that contains every non-null value of the column, or null if there is no useful one. */
    static @Nullable ValueDomain computeDomain(DataType type, BuildRows rows, int keyColumn) {
        TypeKind.Representation representation = type.getRepresentation();
        if (representation != TypeKind.Representation.LONG && representation != TypeKind.Representation.TEXT) {
            return null;
        }
        if (rows.getRowCount() <= MAX_LISTED_ROW_COUNT) {
            Set<Object> members = new HashSet<>();
            for (Batch batch : rows.selectColumns(keyColumn)) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    Object member = Values.getValue(type, batch.getColumn(0), rowIndex);
                    if (member != null) {
                        members.add(member);
                    }
                }
            }
            return new ValueDomain.AnyOf(List.copyOf(members));
        }
        if (representation != TypeKind.Representation.LONG) {
            return null;
        }
        CodeRange range = requireNonNull(rows.getRange(keyColumn));
        return new ValueDomain.Range(
                Values.boxLong(type, range.getMinimum()), true, Values.boxLong(type, range.getMaximum()), true);
    }
}
