package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.KeyFilter;
import gangway.columnar.LongVector;
import gangway.columnar.TextHasher;
import gangway.columnar.TextKeyFilter;
import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.CodeRange;
import gangway.plan.node.JoinInequality;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The build values of a join key, as filters for the scan of the probe side.
 *
 * @param domain contains every non-null value; null if {@code keyFilter} alone applies
 * @param keyFilter contains them too; null if it would add nothing to {@code domain}
 */
public record BuildKeySummary(
        @Nullable ValueDomain domain, @Nullable KeyFilter keyFilter) {
    /** Accepts no row. */
    public static final BuildKeySummary EMPTY = new BuildKeySummary(new ValueDomain.AnyOf(List.of()), null);
    /** Up to this many strings, storage can look each one up in its value index. */
    private static final int MAX_LISTED_TEXT_COUNT = 256;

    /** A scan cannot stop testing a list that rejects nothing, and tests a longer one more slowly than a {@link KeyFilter}. */
    private static final int MAX_LISTED_ROW_COUNT = 32;

    private static final int BOXED_VALUE_BYTES = 48;

    /**
     * Returns null if there is no useful summary.
     *
     * @param bitmap null, or the index of {@code keyColumn}
     * @param isWholeTable whether {@code rows} are all rows of a stored table
     */
    static @Nullable BuildKeySummary summarizeColumn(
            DataType type,
            BuildRows rows,
            int keyColumn,
            @Nullable BitmapKeyIndex bitmap,
            boolean isWholeTable,
            Runnable checkpoint) {
        boolean isInteger = type.getRepresentation() == TypeKind.Representation.LONG;
        boolean isText = type.getRepresentation() == TypeKind.Representation.TEXT;
        int maxListedCount = isText && !isWholeTable ? MAX_LISTED_TEXT_COUNT : MAX_LISTED_ROW_COUNT;
        if ((isInteger || isText) && rows.getRowCount() <= maxListedCount) {
            return new BuildKeySummary(listMembers(type, rows.selectColumns(keyColumn)), null);
        }
        if (isText && !isWholeTable) {
            TextKeyFilter strings = new TextKeyFilter(rows.getRowCount());
            TextHasher hasher = new TextHasher();
            for (Batch batch : rows.selectColumns(keyColumn)) {
                strings.addKeys(batch.getColumn(0), batch.rowCount(), hasher);
                checkpoint.run();
            }
            return new BuildKeySummary(null, strings);
        }
        if (!isInteger) {
            return null;
        }
        CodeRange range = requireNonNull(rows.getRange(keyColumn));
        IntegerKeyFilter keyFilter;
        if (bitmap != null) {
            keyFilter = bitmap.createFilter();
        } else {
            keyFilter = new IntegerKeyFilter(range.getMinimum(), range.getMaximum(), rows.getRowCount());
            for (Batch batch : rows.selectColumns(keyColumn)) {
                keyFilter.addKeys(((LongVector) batch.getColumn(0)).values(), batch.rowCount());
            }
        }
        return new BuildKeySummary(toDomain(type, range), keyFilter);
    }

    /** Returns the range of an integer column, which costs no pass over the rows, or null for another type. */
    static @Nullable BuildKeySummary summarizeRange(DataType type, BuildRows rows, int keyColumn) {
        return type.getRepresentation() == TypeKind.Representation.LONG
                ? new BuildKeySummary(toDomain(type, requireNonNull(rows.getRange(keyColumn))), null)
                : null;
    }

    private static ValueDomain toDomain(DataType type, CodeRange range) {
        return new ValueDomain.Range(
                Values.boxLong(type, range.getMinimum()), true, Values.boxLong(type, range.getMaximum()), true);
    }

    /** Returns the probe values that can satisfy {@code inequality} with a value of {@code buildColumn}, or null if unknown. */
    static @Nullable BuildKeySummary summarizeBound(JoinInequality inequality, BuildRows rows, int buildColumn) {
        DataType type = inequality.build().type();
        CodeRange range = rows.getRange(buildColumn);
        Object bound = null;
        if (type.getRepresentation() == TypeKind.Representation.LONG
                && range != null
                && !range.isEmpty()
                && !(inequality.acceptsNull() && range.isNullable())) {
            bound = Values.boxLong(type, inequality.isUpperBound() ? range.getMaximum() : range.getMinimum());
        } else if ((type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR) && rows.getRowCount() == 1) {
            bound = Values.getValue(
                    type, rows.selectColumns(buildColumn).getFirst().getColumn(0), 0);
        }
        return bound == null
                ? null
                : new BuildKeySummary(
                        inequality.isUpperBound()
                                ? new ValueDomain.Range(null, false, bound, true)
                                : new ValueDomain.Range(bound, true, null, false),
                        null);
    }

    long getRetainedBytes() {
        return (domain == null ? 0 : estimateBytes(domain)) + (keyFilter == null ? 0 : keyFilter.getRetainedBytes());
    }

    static long estimateBytes(ValueDomain domain) {
        return switch (domain) {
            case ValueDomain.AnyOf anyOf ->
                anyOf.members().stream()
                        .mapToLong(BuildKeySummary::estimateValueBytes)
                        .sum();
            case ValueDomain.AnyRange anyRange ->
                anyRange.ranges().stream()
                        .mapToLong(BuildKeySummary::estimateBytes)
                        .sum();
            case ValueDomain.Range range -> estimateValueBytes(range.lower()) + estimateValueBytes(range.upper());
            default -> BOXED_VALUE_BYTES;
        };
    }

    static long estimateValueBytes(@Nullable Object value) {
        return BOXED_VALUE_BYTES
                + switch (value) {
                    case String text -> 2L * text.length();
                    case BigDecimal number -> number.precision();
                    case List<?> elements ->
                        elements.stream()
                                .mapToLong(BuildKeySummary::estimateValueBytes)
                                .sum();
                    case null, default -> 0;
                };
    }

    private static ValueDomain listMembers(DataType type, List<Batch> batches) {
        Set<Object> members = new HashSet<>();
        for (Batch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                Object member = Values.getValue(type, batch.getColumn(0), rowIndex);
                if (member != null) {
                    members.add(member);
                }
            }
        }
        return new ValueDomain.AnyOf(List.copyOf(members));
    }
}
