package gangway.expression.library;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import gangway.expression.Volatility;
import gangway.expression.kernel.DateFunctionKernel;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.LongKernels;
import gangway.expression.kernel.Row;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.FieldTruncation;
import gangway.expression.value.Floats;
import gangway.expression.value.Intervals;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part}, {@code date_trunc} and {@code date_bin}. */
final class DateTimeFieldFunctions {
    private static final Set<DateTimeField> CALENDAR_FIELDS = EnumSet.range(DateTimeField.DAY, DateTimeField.ISOYEAR);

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
                    .setVolatility(getVolatility(kind))
                    .setRewriter(call -> findField(call)
                            .map(field -> ArithmeticFunctions.withResultScale(
                                    call, FieldExtraction.getResultScale(field, kind)))
                            .orElse(call))
                    .setKernel((call, context, boxed) ->
                            createExtractionKernel(call, context, kind).orElse(boxed));
            // Unlike extract, date_part treats a date as a timestamp at midnight.
            library.define(
                            ArithmeticFunctions.declareFor(kind, "date_part(text,T) float8"),
                            row -> kind == TypeKind.DATE
                                    ? FieldExtraction.extractFromTimestamp(
                                                    getField(row), DateTimes.createTimestamp(row.getLong(1), 0), null)
                                            .doubleValue()
                                    : extractField(row, kind).doubleValue())
                    .setInfinityRule(DateTimeFieldFunctions::extractFromInfinity)
                    .setVolatility(getVolatility(kind))
                    .setKernel((call, context, boxed) -> createExtractionKernel(call, context, kind)
                            .map(LongKernels::convertToDoubles)
                            .orElse(boxed));
        }
        for (TypeKind kind : List.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)) {
            library.define(
                            ArithmeticFunctions.declareFor(kind, "date_trunc(text,T) T"),
                            row -> FieldTruncation.truncateTimestamp(getField(row), row.getLong(1), getZone(row, kind)))
                    .setVolatility(getVolatility(kind))
                    .setKernel(DateTimeFieldFunctions::createTruncationKernel);
            library.define(
                    ArithmeticFunctions.declareFor(kind, "date_bin(interval,T,T) T"),
                    row -> findBin(row.getInterval(0), row.getLong(1), row.getLong(2)));
        }
        library.define(
                "date_trunc(text,timestamptz,text) timestamptz",
                row -> FieldTruncation.truncateTimestamp(
                        getField(row),
                        row.getLong(1),
                        TimeZones.parseZone(row.getText(2), row.getSession().timeZone())));
        library.define(
                "date_trunc(text,interval) interval",
                row -> FieldTruncation.truncateInterval(getField(row), row.getInterval(1)));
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

    /** A field that grows with time is infinite, and a periodic one is NULL. */
    private static @Nullable Double extractFromInfinity(Row row) {
        return switch (getField(row)) {
            case YEAR, DECADE, CENTURY, MILLENNIUM, ISOYEAR, JULIAN, EPOCH ->
                row.getLong(1) < 0 ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            default -> null;
        };
    }

    /** Returns a kernel if the field is a constant that gives integers. */
    private static Optional<Kernel> createExtractionKernel(Call call, EvaluationContext context, TypeKind kind) {
        if (kind == TypeKind.TIMESTAMPTZ) {
            ZoneId zone = TimeZones.parseSetting(context.getSession().timeZone());
            Kernel toLocal = LongKernels.createUnary(1, timestamp -> TimeZones.convertToLocal(timestamp, zone));
            return createExtractionKernel(call, context, TypeKind.TIMESTAMP)
                    .map(local -> (arguments, rowCount, nulls) -> local.apply(
                            new Vector[] {arguments[0], toLocal.apply(arguments, rowCount, nulls)}, rowCount, nulls));
        }
        return findField(call)
                .filter(_ -> kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP)
                .flatMap(field -> {
                    if (CALENDAR_FIELDS.contains(field)) {
                        return Optional.of(
                                new DateFunctionKernel(kind, date -> FieldExtraction.extractFromDate(field, date)));
                    }
                    return kind == TypeKind.TIMESTAMP && (field == DateTimeField.HOUR || field == DateTimeField.MINUTE)
                            ? Optional.of(LongKernels.createUnary(
                                    1,
                                    timestamp -> FieldExtraction.extractFromTime(
                                                    field, DateTimes.getTimeOfDay(timestamp))
                                            .longValue()))
                            : Optional.empty();
                });
    }

    private static Kernel createTruncationKernel(Call call, EvaluationContext context, Kernel boxed) {
        DateTimeField field = findField(call).orElse(null);
        if (field == null) {
            return boxed;
        }
        ZoneId zone = call.type().kind() == TypeKind.TIMESTAMP
                ? ZoneOffset.UTC
                : TimeZones.parseSetting(context.getSession().timeZone());
        if (zone.equals(ZoneOffset.UTC) && CALENDAR_FIELDS.contains(field)) {
            return new DateFunctionKernel(
                    TypeKind.TIMESTAMP, date -> FieldTruncation.truncateTimestamp(field, date * MICROS_PER_DAY, zone));
        }
        return LongKernels.createUnary(1, timestamp -> FieldTruncation.truncateTimestamp(field, timestamp, zone));
    }

    private static long findBin(Interval stride, long timestamp, long origin) {
        if (stride.months() != 0) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "timestamps cannot be binned into intervals containing months or years");
        }
        if (stride.compareTo(Intervals.ZERO) <= 0) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        long strideMicros = DateTimes.addInterval(0, stride);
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
