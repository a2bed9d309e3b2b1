package gangway.expression.library;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Volatility;
import gangway.expression.kernel.BoxedKernel;
import gangway.expression.kernel.CastKernels;
import gangway.expression.kernel.DateTimeKernels;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.LongKernels;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.UnboxedKernels;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.FieldTruncation;
import gangway.expression.value.Floats;
import gangway.expression.value.Intervals;
import gangway.expression.value.TimeZones;
import gangway.expression.value.ZoneConverter;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part}, {@code date_trunc} and {@code date_bin}. */
final class DateTimeFieldFunctions {

    private DateTimeFieldFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        for (TypeKind kind :
                List.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL)) {
            library.define(
                            ArithmeticFunctions.declareFor(kind, "extract(text,T) numeric"),
                            row -> extractField(row, kind))
                    .setInfinityRule(row -> {
                        Double value = extractFromInfinity(row);
                        return value == null ? null : Floats.convertToNumeric(value, TypeKind.DOUBLE);
                    })
                    .setCacheableVolatility(getVolatility(kind))
                    .setRewriter(call -> findField(call)
                            .map(field -> ArithmeticFunctions.withResultScale(
                                    call, FieldExtraction.getResultScale(field, kind)))
                            .orElse(call))
                    .setKernel((call, context, boxed) ->
                            createExtractionKernel(call, context, kind, boxed).orElse(boxed))
                    .markTotalIn(1);
            library.define(
                            ArithmeticFunctions.declareFor(kind, "date_part(text,T) float8"),
                            row -> computeDatePart(row, kind))
                    .setInfinityRule(DateTimeFieldFunctions::extractFromInfinity)
                    .setCacheableVolatility(getVolatility(kind))
                    .setKernel((call, context, boxed) ->
                            createDatePartKernel(call, context, kind).orElse(boxed))
                    .markTotalIn(1);
        }
        for (TypeKind kind : List.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)) {
            library.defineUnboxedLong(
                            ArithmeticFunctions.declareFor(kind, "date_trunc(text,T) T"),
                            row -> FieldTruncation.truncateTimestamp(getField(row), row.getLong(1), getZone(row, kind)))
                    .setCacheableVolatility(getVolatility(kind))
                    .setKernel(DateTimeFieldFunctions::createTruncationKernel)
                    .markTotalIn(1);
            library.defineUnboxedLong(
                    ArithmeticFunctions.declareFor(kind, "date_bin(interval,T,T) T"),
                    row -> findBin(
                            row.getCompiled(row.getInterval(0), DateTimeFieldFunctions::getStrideMicros),
                            row.getLong(1),
                            row.getLong(2)));
        }
        library.defineUnboxedLong(
                        "date_trunc(text,timestamptz,text) timestamptz",
                        row -> FieldTruncation.truncateTimestamp(
                                getField(row),
                                row.getLong(1),
                                TimeZones.parseZone(
                                        row.getText(2), row.getSession().timeZone())))
                .setCacheableVolatility(Volatility.STABLE)
                .markTotalIn(1);
        library.define(
                        "date_trunc(text,interval) interval",
                        row -> FieldTruncation.truncateInterval(getField(row), row.getInterval(1)))
                .markTotalIn(1);
    }

    /** Returns the volatility of a function that interprets an operand of {@code kind} in local time. */
    static Volatility getVolatility(TypeKind kind) {
        return kind == TypeKind.TIMESTAMPTZ ? Volatility.STABLE : Volatility.IMMUTABLE;
    }

    /** Returns the zone in which an operand of {@code kind} has its calendar fields. */
    static ZoneId getZone(Row row, TypeKind kind) {
        return kind == TypeKind.TIMESTAMPTZ ? row.getZone() : ZoneOffset.UTC;
    }

    private static BigDecimal extractField(Row row, TypeKind kind) {
        DateTimeField field = getField(row);
        return switch (kind) {
            case DATE -> BigDecimal.valueOf(FieldExtraction.extractFromDate(field, row.getLong(1)));
            case TIME -> FieldExtraction.extractFromTime(field, row.getLong(1));
            case TIMESTAMP -> FieldExtraction.extractFromTimestamp(field, row.getLong(1), null);
            case TIMESTAMPTZ -> FieldExtraction.extractFromTimestamp(field, row.getLong(1), row.getZone());
            default -> FieldExtraction.extractFromInterval(field, row.getInterval(1));
        };
    }

    private static double computeDatePart(Row row, TypeKind kind) {
        DateTimeField field = getField(row);
        if (kind == TypeKind.DATE) {
            // Unlike extract, date_part treats a date as a timestamp at midnight.
            return FieldExtraction.extractFromTimestamp(field, DateTimes.createTimestamp(row.getLong(1), 0), null)
                    .doubleValue();
        }
        if (!isFloatingPointSum(field, kind)) {
            return extractField(row, kind).doubleValue();
        }
        return switch (field) {
            case EPOCH -> FieldExtraction.computeEpoch(row.getInterval(1));
            case JULIAN ->
                FieldExtraction.computeJulianDate(row.getLong(1)
                        + TimeZones.getOffsetSeconds(row.getLong(1), getZone(row, kind)) * DateTimes.MICROS_PER_SECOND);
            default ->
                FieldExtraction.computeSeconds(
                        extractField(row, kind).unscaledValue().longValueExact(), field.getTimeUnitMicros());
        };
    }

    /** Returns whether PostgreSQL's {@code date_part} adds rounded terms, so that it can differ from the exact value. */
    private static boolean isFloatingPointSum(DateTimeField field, TypeKind kind) {
        return switch (field) {
            case SECOND, MILLISECOND -> true;
            case EPOCH -> kind == TypeKind.INTERVAL;
            case JULIAN -> kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
            default -> false;
        };
    }

    /** A field that grows with time is infinite, and a periodic one is NULL. */
    private static @Nullable Double extractFromInfinity(Row row) {
        return switch (getField(row)) {
            case YEAR, DECADE, CENTURY, MILLENNIUM, ISOYEAR, JULIAN, EPOCH ->
                row.getLong(1) < 0 ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            default -> null;
        };
    }

    /** Returns a kernel for {@code extract} if the field is a constant whose unscaled values are longs. */
    private static Optional<Kernel> createExtractionKernel(
            Call call, EvaluationContext context, TypeKind kind, Kernel boxed) {
        DateTimeField field = findField(call).orElse(null);
        if (field == null) {
            return Optional.empty();
        }
        if (kind == TypeKind.INTERVAL) {
            return Optional.of(
                    field == DateTimeField.EPOCH
                            ? DateTimeKernels.createIntervalEpoch(boxed)
                            : UnboxedKernels.createLongKernel(
                                    new Row(call.arguments(), context),
                                    row -> FieldExtraction.extractUnscaled(field, row.getInterval(1))));
        }
        if (kind == TypeKind.DATE) {
            return Optional.of(LongKernels.createUnary(1, date -> FieldExtraction.extractFromDate(field, date)));
        }
        if (field == DateTimeField.EPOCH) {
            return Optional.of((arguments, _, nulls) -> arguments[1].withNulls(nulls));
        }
        if (field == DateTimeField.HOUR && kind == TypeKind.TIMESTAMP) {
            return Optional.of(DateTimeKernels.createHourExtraction());
        }
        LongUnaryOperator toLocal = createLocalConversion(kind, context);
        if (field.getTimeUnitMicros() != 0) {
            return Optional.of(LongKernels.createUnary(
                    1,
                    kind == TypeKind.TIME
                            ? time -> FieldExtraction.extractUnscaled(field, time)
                            : timestamp -> FieldExtraction.extractUnscaled(
                                    field, DateTimes.getTimeOfDay(toLocal.applyAsLong(timestamp)))));
        }
        return field.isCalendarField() && kind != TypeKind.TIME
                ? Optional.of(LongKernels.createUnary(
                        1,
                        timestamp -> FieldExtraction.extractFromDate(
                                field, DateTimes.getDate(toLocal.applyAsLong(timestamp)))))
                : Optional.empty();
    }

    private static Optional<Kernel> createDatePartKernel(Call call, EvaluationContext context, TypeKind kind) {
        return findField(call)
                .filter(field -> kind != TypeKind.DATE || field.isCalendarField())
                .filter(field -> !isFloatingPointSum(field, kind))
                .flatMap(field -> {
                    Call exact = ArithmeticFunctions.withResultScale(call, FieldExtraction.getResultScale(field, kind));
                    Kernel boxed =
                            new BoxedKernel(row -> extractField(row, kind), call.arguments(), exact.type(), context);
                    Kernel cast = CastKernels.createKernel(new Cast(exact, DataType.DOUBLE, false), context);
                    return createExtractionKernel(call, context, kind, boxed)
                            .map(extraction -> (arguments, rowCount, nulls) -> cast.apply(
                                    new Vector[] {extraction.apply(arguments, rowCount, nulls)}, rowCount, nulls));
                });
    }

    private static LongUnaryOperator createLocalConversion(TypeKind kind, EvaluationContext context) {
        return kind == TypeKind.TIMESTAMPTZ
                ? new ZoneConverter(TimeZones.parseSetting(context.getSession().timeZone()))::convertToLocal
                : LongUnaryOperator.identity();
    }

    /** Truncation to a day or a longer unit needs no kernel, because it is evaluated once per date. */
    private static Kernel createTruncationKernel(Call call, EvaluationContext context, Kernel boxed) {
        long unitMicros = findField(call).map(DateTimeField::getTimeUnitMicros).orElse(0L);
        if (unitMicros == 0) {
            return boxed;
        }
        LongUnaryOperator toLocal = createLocalConversion(call.type().kind(), context);
        return LongKernels.createUnary(
                1, timestamp -> timestamp - Math.floorMod(toLocal.applyAsLong(timestamp), unitMicros));
    }

    private static long getStrideMicros(Interval stride) {
        if (stride.months() != 0) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "timestamps cannot be binned into intervals containing months or years");
        }
        if (stride.compareTo(Intervals.ZERO) <= 0) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        return DateTimes.addInterval(0, stride);
    }

    private static long findBin(long strideMicros, long timestamp, long origin) {
        long offset = Math.floorMod(
                Math.floorMod(timestamp, strideMicros) - Math.floorMod(origin, strideMicros), strideMicros);
        return DateTimes.addMicros(timestamp, -offset);
    }

    private static DateTimeField getField(Row row) {
        return row.getCompiled(
                row.getText(0),
                name -> DateTimeField.parseName(name, row.getType(1).kind()));
    }

    private static Optional<DateTimeField> findField(Call call) {
        return FunctionLibrary.findConstant(call, 0) instanceof String name
                ? DateTimeField.findByName(name)
                : Optional.empty();
    }
}
