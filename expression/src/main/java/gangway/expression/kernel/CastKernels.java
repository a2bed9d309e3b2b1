package gangway.expression.kernel;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Cast;
import gangway.expression.text.TextCodec;
import gangway.expression.text.TextRows;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Kernels for casts, with unboxed loops between integers, fixed-scale numerics, floats, dates and timestamps. */
public final class CastKernels {
    private static final long MAX_EXACT_DOUBLE = 1L << 53;

    /** Exceeds the relative error of rounding a double to 15 digits and scaling it. */
    private static final double MAX_CONVERSION_ERROR = 1e-14;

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
                    case NUMERIC -> isUnlimited && isScaled(source) && getScale(source) == target.scale();
                    default -> false;
                };
    }

    public static Kernel createKernel(Cast cast, EvaluationContext context) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        if (isDateTime(source) && isDateTime(target)) {
            LongUnaryOperator converter = Casts.createDateTimeConverter(source.kind(), target, context.getSession());
            Kernel general = LongKernels.createUnary(0, converter);
            if (source.kind() == TypeKind.DATE) {
                return LongKernels.guardInfinity(
                        new int[] {0}, new DateFunctionKernel(TypeKind.DATE, converter), general);
            }
            return source.kind() == TypeKind.TIMESTAMP && target.kind() == TypeKind.DATE
                    ? LongKernels.guardInfinity(new int[] {0}, createTimestampToDate(), general)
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
        if (isScaled(source) && Math.max(getScale(source), getScale(target)) <= Numerics.MAX_LONG_EXPONENT) {
            if (isScaled(target)) {
                return createRescaling(getScale(target) - getScale(source), target, boxed);
            }
            if (target.kind() == TypeKind.DOUBLE) {
                return createScaledToDouble(getScale(source), boxed);
            }
        }
        if (source.kind() == TypeKind.DOUBLE
                && target.hasFixedScale()
                && target.scale() <= Numerics.MAX_LONG_EXPONENT) {
            return createDoubleToScaled(target, converter);
        }
        return boxed;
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

    /** PostgreSQL first rounds to 15 digits. That changes only results near a tie, which {@code converter} computes. */
    private static Kernel createDoubleToScaled(DataType target, UnaryOperator<Object> converter) {
        double factor = (double) Numerics.getPowerOfTen(target.scale());
        double max = (double) Numerics.getMaxUnscaledValue(target);
        VectorBuilder results = new VectorBuilder(target);
        return (arguments, rowCount, nulls) -> {
            double[] values = ((DoubleVector) arguments[0]).values();
            results.clear();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                double scaled = values[rowIndex] * factor;
                double rounded = Math.rint(scaled);
                if (nulls != null && nulls[rowIndex]) {
                    results.appendNull();
                } else if (Math.abs(rounded) <= max
                        && 0.5 - Math.abs(scaled - rounded) > Math.abs(scaled) * MAX_CONVERSION_ERROR) {
                    results.appendLong((long) rounded);
                } else {
                    results.appendValue(converter.apply(values[rowIndex]));
                }
            }
            return results.build();
        };
    }

    private static Kernel createTimestampToDate() {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] timestamps = ((LongVector) arguments[0]).values();
            long[] dates = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                dates[rowIndex] = DateTimes.getDate(timestamps[rowIndex]);
            }
            return new LongVector(dates, nulls);
        };
    }

    private static Kernel createRescaling(int addedDigitCount, DataType target, Kernel fallback) {
        boolean isNumeric = target.kind() == TypeKind.NUMERIC;
        long max = isNumeric ? Numerics.getMaxUnscaledValue(target) : Integers.getMaxValue(target.kind());
        long min = isNumeric ? -max : Integers.getMinValue(target.kind());
        long factor = Numerics.getPowerOfTen(Math.abs(addedDigitCount));
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            if (arguments[0] instanceof LongVector source) {
                long[] results = buffers.getLongs(rowCount);
                boolean isInRange;
                if (addedDigitCount >= 0) {
                    LongLoops.multiplyByConstant(source.values(), factor, results, rowCount);
                    isInRange = LongLoops.areInRange(source.values(), nulls, rowCount, min / factor, max / factor);
                } else {
                    divideRounded(source.values(), factor, results, rowCount);
                    isInRange = LongLoops.areInRange(results, nulls, rowCount, min, max);
                }
                if (isInRange) {
                    return new LongVector(results, nulls);
                }
            }
            return fallback.apply(arguments, rowCount, nulls);
        };
    }

    private static void divideRounded(long[] values, long divisor, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // The last bit of the count of halves decides the rounding away from zero.
            long halves = values[rowIndex] / (divisor / 2);
            results[rowIndex] = halves / 2 + halves % 2;
        }
    }

    private static Kernel createScaledToDouble(int scale, Kernel fallback) {
        double divisor = (double) Numerics.getPowerOfTen(scale);
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            if (!(arguments[0] instanceof LongVector(long[] values, boolean[] _))
                    || (scale > 0
                            && !LongLoops.areInRange(values, nulls, rowCount, -MAX_EXACT_DOUBLE, MAX_EXACT_DOUBLE))) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            double[] results = buffers.getDoubles(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = (double) values[rowIndex] / divisor;
            }
            return new DoubleVector(results, nulls);
        };
    }

    private static boolean isScaled(DataType type) {
        return type.hasFixedScale() || Integers.isInteger(type.kind());
    }

    private static int getScale(DataType type) {
        return Math.max(type.scale(), 0);
    }

    private static boolean isDateTime(DataType type) {
        return switch (type.kind()) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }
}
