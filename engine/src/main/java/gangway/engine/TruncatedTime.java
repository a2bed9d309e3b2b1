package gangway.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.engine.join.BuildKeySummary;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.value.DateTimes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A join key that casts or truncates a date or timestamp column, as in {@code calendar.day = paid_at::date}.
 *
 * @param maxLossDays the column is less than this many days after the key, apart from time zones
 */
record TruncatedTime(ColumnReference column, DataType type, int maxLossDays) {
    private static final ImmutableMap<String, Integer> DAYS_BY_UNIT =
            ImmutableMap.of("minute", 1, "hour", 1, "day", 1, "week", 7, "month", 31, "quarter", 92, "year", 366);

    /** Covers the offset of any time zone, in both directions. */
    private static final int MAX_ZONE_DAYS = 8;

    /** Returns null if {@code key} has another form. */
    static @Nullable TruncatedTime fromExpression(Expression key) {
        if (!DateTimes.hasInfinity(key.type().kind())) {
            return null;
        }
        if (key instanceof ColumnReference column) {
            return new TruncatedTime(column, key.type(), 1);
        }
        int unitDays = switch (key) {
            case Expression.Cast _ -> 1;
            case Expression.Call call
            when call.getName().equals("date_trunc")
                    && call.arguments().size() == 2
                    && call.arguments().getFirst() instanceof Expression.Constant(String unit, DataType _) ->
                requireNonNull(DAYS_BY_UNIT.getOrDefault(Ascii.toLowerCase(unit), 0));
            default -> 0;
        };
        TruncatedTime operand = unitDays == 0
                ? null
                : fromExpression(Expressions.getChildren(key).getLast());
        return operand == null
                ? null
                : new TruncatedTime(operand.column, key.type(), operand.maxLossDays + unitDays - 1);
    }

    /** Returns a range that holds {@link #column} wherever the key is among {@code keys}, or null if none is known. */
    @Nullable
    BuildKeySummary findColumnRange(@Nullable BuildKeySummary keys) {
        List<@Nullable Object> bounds = switch (keys == null ? null : keys.domain()) {
            case ValueDomain.Range range -> Arrays.asList(range.lower(), range.upper());
            case ValueDomain.AnyOf(List<Object> members) ->
                members.stream().sorted().toList();
            case null, default -> null;
        };
        if (bounds == null || bounds.isEmpty()) {
            return bounds == null ? null : BuildKeySummary.EMPTY;
        }
        int zoneDays =
                type.kind() == TypeKind.TIMESTAMPTZ || column.type().kind() == TypeKind.TIMESTAMPTZ ? MAX_ZONE_DAYS : 1;
        return new BuildKeySummary(
                new ValueDomain.Range(
                        shiftBound(bounds.getFirst(), -zoneDays),
                        true,
                        shiftBound(bounds.getLast(), maxLossDays + zoneDays),
                        false),
                null);
    }

    /** Returns the start of the day {@code dayCount} after the key {@code bound}, as a value of the column, or null for no bound. */
    private @Nullable Long shiftBound(@Nullable Object bound, int dayCount) {
        if (!(bound instanceof Long value) || DateTimes.isInfinite(value)) {
            return null;
        }
        long date = (type.kind() == TypeKind.DATE ? value : DateTimes.getDate(value)) + dayCount;
        if (date <= DateTimes.MIN_DATE || date >= DateTimes.TIMESTAMP_END_DATE) {
            return null;
        }
        return column.type().kind() == TypeKind.DATE ? date : DateTimes.createTimestamp(date, 0);
    }
}
