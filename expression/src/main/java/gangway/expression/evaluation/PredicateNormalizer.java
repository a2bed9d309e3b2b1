package gangway.expression.evaluation;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.Not;
import gangway.expression.SessionValues;
import gangway.expression.kernel.CastKernels;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites comparisons with constants to the equivalent form that shard pruning and zone maps recognize. */
final class PredicateNormalizer {
    /** The greatest value of a cast's source type whose cast does not exceed a constant, and whether it equals it. */
    private record Floor(Constant value, boolean isExact) {}

    private PredicateNormalizer() {}

    static Expression normalizeComparison(Comparison comparison, SessionValues session) {
        ComparisonOperator operator = comparison.operator();
        if (comparison.left() instanceof Constant constant && !(comparison.right() instanceof Constant)) {
            return normalizeComparison(new Comparison(operator.swapOperands(), comparison.right(), constant), session);
        }
        if (!(comparison.left() instanceof Cast cast && comparison.right() instanceof Constant constant)) {
            return comparison;
        }
        Floor floor = findFloor(cast, constant, session);
        if (floor == null) {
            return comparison;
        }
        if (floor.isExact()) {
            return normalizeComparison(new Comparison(operator, cast.operand(), floor.value()), session);
        }
        return switch (operator) {
            case LESS, LESS_OR_EQUAL -> new Comparison(ComparisonOperator.LESS_OR_EQUAL, cast.operand(), floor.value());
            case GREATER, GREATER_OR_EQUAL -> new Comparison(ComparisonOperator.GREATER, cast.operand(), floor.value());
            default -> comparison;
        };
    }

    static Expression normalizeInList(InList inList, SessionValues session) {
        if (!(inList.operand() instanceof Cast cast)) {
            return inList;
        }
        List<Expression> members = new ArrayList<>();
        for (Expression member : inList.members()) {
            Floor floor = member instanceof Constant constant ? findFloor(cast, constant, session) : null;
            if (floor == null || !floor.isExact()) {
                return inList;
            }
            members.add(floor.value());
        }
        return new InList(cast.operand(), List.copyOf(members));
    }

    static Expression normalizeArrayComparison(ArrayComparison comparison, SessionValues session) {
        if (!(comparison.array() instanceof Constant(List<?> elements, DataType arrayType))
                || elements.isEmpty()
                || !comparison.operator().equals(comparison.isAll() ? "<>" : "=")) {
            return comparison;
        }
        List<Expression> members = new ArrayList<>();
        for (Object element : elements) {
            members.add(new Constant(element, arrayType.requireElementType()));
        }
        Expression inList = normalizeInList(new InList(comparison.operand(), List.copyOf(members)), session);
        return comparison.isAll() ? new Not(inList) : inList;
    }

    /** Returns null unless {@code cast} is strictly increasing and {@code constant} is within its source's range. */
    private static @Nullable Floor findFloor(Cast cast, Constant constant, SessionValues session) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        // A boolean has the vector of an integer, but a different boxed value.
        if (target.precision() != DataType.UNSPECIFIED || source.kind() == TypeKind.BOOLEAN) {
            return null;
        }
        if (constant.value() instanceof BigDecimal number && Integers.isInteger(source.kind())) {
            BigDecimal floor = number.setScale(0, RoundingMode.FLOOR);
            return floor.unscaledValue().bitLength() < Long.SIZE
                    ? new Floor(new Constant(floor.longValue(), DataType.BIGINT), floor.compareTo(number) == 0)
                    : null;
        }
        if (constant.value() instanceof Long timestamp
                && (target.kind() == TypeKind.TIMESTAMP || target.kind() == TypeKind.TIMESTAMPTZ)) {
            ZoneId zone =
                    target.kind() == TypeKind.TIMESTAMP ? ZoneOffset.UTC : TimeZones.parseSetting(session.timeZone());
            return findDateTimeFloor(source.kind(), timestamp, zone);
        }
        boolean preservesValues = source.kind() == TypeKind.NUMERIC
                ? target.kind() == TypeKind.NUMERIC
                        && (!target.hasFixedScale() || (source.hasFixedScale() && target.scale() >= source.scale()))
                : target.kind() != TypeKind.NUMERIC && CastKernels.isIdentity(source, target);
        return preservesValues ? new Floor(constant, true) : null;
    }

    private static @Nullable Floor findDateTimeFloor(TypeKind source, long timestamp, ZoneId zone) {
        // Near a transition of the zone's offset, the conversion from local time is not monotonic.
        int offsetSeconds = TimeZones.getOffsetSeconds(timestamp, zone);
        if (DateTimes.isInfinite(timestamp)
                || TimeZones.getOffsetSeconds(timestamp - 2 * MICROS_PER_DAY, zone) != offsetSeconds
                || TimeZones.getOffsetSeconds(timestamp + 2 * MICROS_PER_DAY, zone) != offsetSeconds) {
            return null;
        }
        long local = TimeZones.convertToLocal(timestamp, zone);
        return switch (source) {
            case DATE ->
                new Floor(new Constant(DateTimes.getDate(local), DataType.DATE), DateTimes.getTimeOfDay(local) == 0);
            case TIMESTAMP -> new Floor(new Constant(local, DataType.TIMESTAMP), true);
            default -> null;
        };
    }
}
