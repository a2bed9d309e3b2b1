package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.Floats;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.UnaryOperator;

/** Unboxed casts between integers, numerics and floats. */
final class NumberCastKernels {
    /** Exceeds the relative error of rounding a double to 15 digits and scaling it. */
    private static final double MAX_CONVERSION_ERROR = 1e-14;

    private NumberCastKernels() {}

    /** Returns a kernel that is equivalent to {@code boxed}, which applies {@code converter}. */
    static Kernel createKernel(DataType source, DataType target, UnaryOperator<Object> converter, Kernel boxed) {
        boolean hasLongScales = Math.max(getScale(source), getScale(target)) <= Numerics.MAX_LONG_EXPONENT;
        if (isExact(source) && isExact(target)) {
            Kernel wide = createWideRescaling(source, target, boxed);
            return isScaled(source) && isScaled(target) && hasLongScales
                    ? createRescaling(getScale(target) - getScale(source), target, wide)
                    : wide;
        }
        if (isExact(source) && target.kind() == TypeKind.DOUBLE) {
            Kernel wide = createDecimalToDouble(boxed);
            return isScaled(source) && hasLongScales ? createScaledToDouble(getScale(source), wide) : wide;
        }
        if (source.kind() == TypeKind.DOUBLE && target.kind() == TypeKind.NUMERIC && hasLongScales) {
            return target.hasFixedScale() ? createDoubleToScaled(target, converter) : createDoubleToDecimal();
        }
        return boxed;
    }

    private static Kernel createWideRescaling(DataType source, DataType target, Kernel boxed) {
        if (!isScaled(target)) {
            DecimalVector.Widener widener = new DecimalVector.Widener();
            return getScale(source) > Decimal.MAX_SCALE
                    ? boxed
                    : (arguments, rowCount, nulls) -> (arguments[0] instanceof LongVector longs
                                    ? widener.widenLongs(longs, getScale(source), rowCount)
                                    : arguments[0])
                            .withNulls(nulls);
        }
        int scale = getScale(target);
        int maxDigitCount = target.precision() == DataType.UNSPECIFIED ? Integer.MAX_VALUE : target.precision();
        long max = Integers.getMaxValue(target.kind());
        DecimalKernel.DecimalFunction function = target.kind() == TypeKind.NUMERIC
                ? (value, _) -> value.roundToScale(scale, RoundingMode.HALF_UP)
                        && (maxDigitCount == Integer.MAX_VALUE || value.countDigits() <= maxDigitCount)
                : (value, _) -> value.roundToScale(0, RoundingMode.HALF_UP)
                        && value.fitsInLong()
                        && (value.getLow() ^ value.getHigh()) <= max;
        long maxLong = target.kind() == TypeKind.NUMERIC ? Numerics.getMaxUnscaledValue(target) : max;
        return scale >= Decimal.MAX_SCALE
                ? boxed
                : new DecimalKernel(List.of(source), target, function, boxed)
                        .setBatchFunction((values, _, rowCount, results) ->
                                DecimalLoops.roundRows(values, scale, maxLong, rowCount, results));
    }

    private static Kernel createDecimalToDouble(Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            if (!(arguments[0] instanceof DecimalVector decimals)) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            double[] results = buffers.getDoubles(rowCount);
            Decimal value = new Decimal();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    results[rowIndex] = Floats.convertFromDecimal(value.loadRow(decimals, rowIndex));
                }
            }
            return new DoubleVector(results, nulls);
        };
    }

    private static Kernel createDoubleToDecimal() {
        VectorBuilder results = new VectorBuilder(DataType.NUMERIC);
        return (arguments, rowCount, nulls) -> {
            double[] values = ((DoubleVector) arguments[0]).values();
            results.clear();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls != null && nulls[rowIndex]) {
                    results.appendNull();
                } else {
                    Floats.appendAsNumeric(values[rowIndex], results);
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
                } else if (Math.abs(rounded) <= max && EstimateLoops.computeMargin(scaled, MAX_CONVERSION_ERROR) > 0) {
                    results.appendLong((long) rounded);
                } else {
                    results.appendValue(converter.apply(values[rowIndex]));
                }
            }
            return results.build();
        };
    }

    private static Kernel createRescaling(int addedDigitCount, DataType target, Kernel fallback) {
        boolean isNumeric = target.kind() == TypeKind.NUMERIC;
        long max = isNumeric ? Numerics.getMaxUnscaledValue(target) : Integers.getMaxValue(target.kind());
        long min = isNumeric ? -max : Integers.getMinValue(target.kind());
        long factor = Numerics.getPowerOfTen(Math.abs(addedDigitCount));
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            if (arguments[0] instanceof LongVector source) {
                long[] results = buffers.getLongs(rowCount);
                boolean isInRange;
                if (addedDigitCount >= 0) {
                    LongLoops.multiplyByConstant(source.values(), factor, results, rowCount);
                    isInRange = LongLoops.areInRange(source.values(), nulls, rowCount, min / factor, max / factor);
                } else {
                    LongLoops.divideRounded(source.values(), factor, results, rowCount);
                    isInRange = LongLoops.areInRange(results, nulls, rowCount, min, max);
                }
                if (isInRange) {
                    return new LongVector(results, nulls);
                }
            }
            return fallback.apply(arguments, rowCount, nulls);
        };
    }

    private static Kernel createScaledToDouble(int scale, Kernel fallback) {
        double divisor = (double) Numerics.getPowerOfTen(scale);
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            if (!(arguments[0] instanceof LongVector(long[] values, boolean[] _))
                    || (scale > 0
                            && !LongLoops.areInRange(
                                    values,
                                    nulls,
                                    rowCount,
                                    -LongLoops.MAX_EXACT_DOUBLE,
                                    LongLoops.MAX_EXACT_DOUBLE))) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            double[] results = buffers.getDoubles(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = (double) values[rowIndex] / divisor;
            }
            return new DoubleVector(results, nulls);
        };
    }

    static boolean isScaled(DataType type) {
        return type.hasFixedScale() || Integers.isInteger(type.kind());
    }

    static int getScale(DataType type) {
        return Math.max(type.scale(), 0);
    }

    private static boolean isExact(DataType type) {
        return type.kind() == TypeKind.NUMERIC || Integers.isInteger(type.kind());
    }
}
