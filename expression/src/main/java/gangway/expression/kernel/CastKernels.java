package gangway.expression.kernel;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Cast;
import gangway.expression.text.TextCodec;
import gangway.expression.text.TextRows;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.TimeZones;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Kernels for casts. */
public final class CastKernels {

    private CastKernels() {}

    /** Returns whether every vector of type {@code source} is already the result of a cast to {@code target}. */
    public static boolean isIdentity(DataType source, DataType target) {
        boolean isUnlimited = target.precision() == DataType.UNSPECIFIED;
        return source.equals(target)
                || switch (target.kind()) {
                    case TEXT, VARCHAR, NAME ->
                        isUnlimited && source.getRepresentation() == Representation.TEXT && !source.storesPadding();
                    case INTEGER, BIGINT ->
                        source.kind() == TypeKind.BOOLEAN
                                || (Integers.isInteger(source.kind())
                                        && Integers.getMaxValue(source.kind()) <= Integers.getMaxValue(target.kind()));
                    case DOUBLE -> source.kind() == TypeKind.REAL;
                    case NUMERIC ->
                        isUnlimited
                                && NumberCastKernels.isScaled(source)
                                && NumberCastKernels.getScale(source) == target.scale();
                    default -> false;
                };
    }

    public static Kernel createKernel(Cast cast, EvaluationContext context) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        if (isDateTime(source) && isDateTime(target)) {
            LongUnaryOperator converter = Casts.createDateTimeConverter(source.kind(), target, context.getSession());
            Kernel general = LongKernels.createUnary(0, converter);
            if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
                return DateTimeKernels.createDateToTimestamp(general);
            }
            boolean isLocal = source.kind() == TypeKind.TIMESTAMP
                    || (source.kind() == TypeKind.TIMESTAMPTZ
                            && TimeZones.parseSetting(context.getSession().timeZone())
                                    .equals(ZoneOffset.UTC));
            return isLocal && target.kind() == TypeKind.DATE
                    ? LongKernels.guardInfinity(new int[] {0}, DateTimeKernels.createTimestampToDate(), general)
                    : general;
        }
        Kernel unboxed = createUnboxedKernel(cast, context);
        if (unboxed != null) {
            return unboxed;
        }
        UnaryOperator<Object> converter =
                Casts.createConverter(source, target, cast.isExplicit(), context.getSession());
        Kernel boxed = new BoxedKernel(
                row -> converter.apply(requireNonNull(row.getValue(0))), List.of(cast.operand()), target, context);
        if (target.kind() == TypeKind.VARCHAR && Casts.isString(source.kind()) && !source.storesPadding()) {
            return createLengthCheck(target.precision(), boxed);
        }
        return NumberCastKernels.createKernel(source, target, converter, boxed);
    }

    /** Returns whether {@code cast} is the implicit conversion of a date or timestamp to a wider one of those types. */
    public static boolean isTimestampPromotion(Cast cast) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        return !cast.isExplicit()
                && DateTimes.hasInfinity(source.kind())
                && source.kind() != target.kind()
                && (target.kind() == TypeKind.TIMESTAMP || target.kind() == TypeKind.TIMESTAMPTZ)
                && target.precision() == DataType.UNSPECIFIED;
    }

    /**
     * Creates the kernel of a {@linkplain #isTimestampPromotion promotion} whose result is only compared. As in PostgreSQL, a
     * value that is out of range lies between the finite timestamps and infinity.
     */
    public static Kernel createSaturatingKernel(Cast cast, EvaluationContext context) {
        LongUnaryOperator converter =
                Casts.createDateTimeConverter(cast.operand().type().kind(), cast.type(), context.getSession());
        Kernel general = LongKernels.createUnary(0, value -> {
            try {
                return converter.applyAsLong(value);
            } catch (SqlException _) {
                return value > 0 ? DateTimes.INFINITY - 1 : DateTimes.NEGATIVE_INFINITY + 1;
            }
        });
        return cast.operand().type().kind() == TypeKind.DATE && cast.type().kind() == TypeKind.TIMESTAMP
                ? DateTimeKernels.createDateToTimestamp(general)
                : general;
    }

    /** Returns a kernel for a cast that needs no boxed fallback, or null. */
    private static @Nullable Kernel createUnboxedKernel(Cast cast, EvaluationContext context) {
        TypeKind from = cast.operand().type().kind();
        TypeKind to = cast.type().kind();
        if (Casts.isString(from)) {
            return Casts.isString(to) ? null : createParser(cast.type(), context);
        }
        if (from.getRepresentation() == Representation.DOUBLE && Integers.isInteger(to)) {
            return UnboxedKernels.createLongKernel(
                    new Row(List.of(cast.operand()), context), row -> Integers.roundDouble(row.getDouble(0), to));
        }
        if (from != TypeKind.BOOLEAN && (to == TypeKind.TEXT || cast.type().equals(DataType.of(TypeKind.VARCHAR)))) {
            return UnboxedKernels.createTextKernel(
                    new Row(List.of(cast.operand()), context), (row, output) -> row.formatValue(0, output));
        }
        return null;
    }

    /** Passes a batch on unchanged if no string has more than {@code maxLength} bytes. */
    private static Kernel createLengthCheck(int maxLength, Kernel fallback) {
        return (arguments, rowCount, nulls) -> {
            TextRows rows = TextRows.of(arguments[0]);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (rows.getEnd(rowIndex) - rows.getStart(rowIndex) > maxLength) {
                    return fallback.apply(arguments, rowCount, nulls);
                }
            }
            return arguments[0].withNulls(nulls);
        };
    }

    private static Kernel createParser(DataType target, EvaluationContext context) {
        TextCodec codec = TextCodec.forType(target, context.getSession());
        VectorBuilder results = new VectorBuilder(target);
        return (arguments, rowCount, nulls) -> {
            TextRows rows = TextRows.of(arguments[0]);
            results.clear();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls != null && nulls[rowIndex]) {
                    results.appendNull();
                } else {
                    codec.parseInto(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex), results);
                }
            }
            return results.build();
        };
    }

    private static boolean isDateTime(DataType type) {
        return switch (type.kind()) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }
}
