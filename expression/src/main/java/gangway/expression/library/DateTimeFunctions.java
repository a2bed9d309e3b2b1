package gangway.expression.library;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.FailureRisk;
import gangway.expression.Volatility;
import gangway.expression.kernel.ArithmeticOperator;
import gangway.expression.kernel.DateTimeKernels;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.LongKernels;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.UnboxedKernels;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Intervals;
import gangway.expression.value.TimeZones;
import gangway.expression.value.ValueErrors;
import gangway.expression.value.ZoneConverter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Operators and constructors of dates, times, timestamps and intervals. */
final class DateTimeFunctions {
    private DateTimeFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineDateAndTimeOperators(library);
        defineTimestampOperators(library, TypeKind.TIMESTAMP);
        defineTimestampOperators(library, TypeKind.TIMESTAMPTZ);
        defineIntervalFunctions(library);
        defineZoneConversions(library);
        defineConstructors(library);
    }

    private static void defineDateAndTimeOperators(FunctionLibrary library) {
        defineDayArithmetic(
                library, "+(date,int4) date", ArithmeticOperator.ADD, (date, days) -> DateTimes.checkDate(date + days));
        library.defineCommuted("+(int4,date) date", "+(date,int4)");
        defineDayArithmetic(
                library,
                "-(date,int4) date",
                ArithmeticOperator.SUBTRACT,
                (date, days) -> DateTimes.checkDate(date - days));
        defineDayArithmetic(library, "-(date,date) int4", ArithmeticOperator.SUBTRACT, (left, right) -> left - right)
                .setInfinityRule(_ -> {
                    throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
                });
        library.defineOnLongs("+(date,time) timestamp", DateTimes::createTimestamp);
        library.defineCommuted("+(time,date) timestamp", "+(date,time)");
        for (ArithmeticOperator operator : List.of(ArithmeticOperator.ADD, ArithmeticOperator.SUBTRACT)) {
            library.define(
                            operator.getSymbol() + "(date,interval) timestamp",
                            row -> DateTimes.addInterval(
                                    DateTimes.createTimestamp(row.getLong(0), 0), getAddend(row, operator)))
                    .setKernel((call, context, _) ->
                            DateTimeKernels.createDateAddition(DateTimeKernels.createIntervalAddition(
                                    operator,
                                    ZoneOffset.UTC,
                                    UnboxedKernels.createLongKernel(
                                            new Row(call.arguments(), context),
                                            row -> DateTimes.addInterval(row.getLong(0), getAddend(row, operator))))));
        }
        library.defineCommuted("+(interval,date) timestamp", "+(date,interval)");
        library.defineUnboxedLong(
                "+(time,interval) time",
                row -> DateTimes.getTimeOfDay(
                        row.getLong(0) + row.getInterval(1).micros() % MICROS_PER_DAY));
        library.defineCommuted("+(interval,time) time", "+(time,interval)");
        library.defineUnboxedLong(
                "-(time,interval) time",
                row -> DateTimes.getTimeOfDay(
                        row.getLong(0) - row.getInterval(1).micros() % MICROS_PER_DAY));
        library.define("-(time,time) interval", row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
        library.define("overlaps(time,time,time,time) bool", DateTimeFunctions::testOverlap)
                .acceptNulls();
        for (String type : List.of("date", "timestamp", "timestamptz", "interval")) {
            library.define("isfinite(" + type + ") bool", _ -> true)
                    .setInfinityRule(_ -> false)
                    .markTotal();
        }
    }

    @CanIgnoreReturnValue
    private static FunctionDefinition defineDayArithmetic(
            FunctionLibrary library, String declaration, ArithmeticOperator operator, LongBinaryOperator function) {
        return library.defineOnLongs(declaration, function)
                .setKernel(
                        (_, _, _) -> DateTimeKernels.createDayArithmetic(operator, LongKernels.createBinary(function)));
    }

    private static Interval getAddend(Row row, ArithmeticOperator operator) {
        return operator == ArithmeticOperator.ADD ? row.getInterval(1) : Intervals.negate(row.getInterval(1));
    }

    private static void defineTimestampOperators(FunctionLibrary library, TypeKind kind) {
        UnaryOperator<String> declare = template -> ArithmeticFunctions.declareFor(kind, template);
        Function<Row, ZoneId> zone = row -> DateTimeFieldFunctions.getZone(row, kind);
        Volatility volatility = DateTimeFieldFunctions.getVolatility(kind);
        for (ArithmeticOperator operator : List.of(ArithmeticOperator.ADD, ArithmeticOperator.SUBTRACT)) {
            ToLongFunction<Row> function = row -> DateTimes.addInterval(
                    row.getLong(0), getAddend(row, operator), row.getCompiled(zone.apply(row), ZoneConverter::new));
            library.define(declare.apply(operator.getSymbol() + "(T,interval) T"), function::applyAsLong)
                    .setCacheableVolatility(volatility)
                    .setKernel((call, context, _) -> {
                        Row row = new Row(call.arguments(), context);
                        Kernel general = UnboxedKernels.createLongKernel(row, function);
                        return zone.apply(row) instanceof ZoneOffset offset
                                ? DateTimeKernels.createIntervalAddition(operator, offset, general)
                                : general;
                    });
        }
        library.defineCommuted(declare.apply("+(interval,T) T"), declare.apply("+(T,interval)"));
        library.define(
                        declare.apply("-(T,T) interval"),
                        row -> DateTimes.subtractTimestamps(row.getLong(0), row.getLong(1)))
                .setKernel((_, _, _) -> DateTimeKernels.createTimestampDifference());
        library.define(
                        declare.apply("age(T,T) interval"),
                        row -> DateTimes.computeAge(
                                TimeZones.convertToLocal(row.getLong(0), zone.apply(row)),
                                TimeZones.convertToLocal(row.getLong(1), zone.apply(row))))
                .setCacheableVolatility(volatility);
        library.define(
                        declare.apply("age(T) interval"),
                        row -> DateTimes.computeAge(
                                DateTimes.getDate(SessionFunctions.getLocalTimestamp(row)) * MICROS_PER_DAY,
                                TimeZones.convertToLocal(row.getLong(0), zone.apply(row))))
                .setVolatility(Volatility.STABLE);
        for (String parameters : List.of("T,T,T,T", "T,interval,T,T", "T,T,T,interval", "T,interval,T,interval")) {
            library.define(declare.apply("overlaps(" + parameters + ") bool"), DateTimeFunctions::testOverlap)
                    .setInfinityRule(DateTimeFunctions::testOverlap)
                    .acceptNulls()
                    .setCacheableVolatility(volatility);
        }
    }

    private static void defineIntervalFunctions(FunctionLibrary library) {
        library.define("+(interval,interval) interval", row -> Intervals.add(row.getInterval(0), row.getInterval(1)))
                .setKernel((_, _, boxed) -> DateTimeKernels.createIntervalSum(ArithmeticOperator.ADD, boxed));
        library.define(
                        "-(interval,interval) interval",
                        row -> Intervals.subtract(row.getInterval(0), row.getInterval(1)))
                .setKernel((_, _, boxed) -> DateTimeKernels.createIntervalSum(ArithmeticOperator.SUBTRACT, boxed));
        library.define("-(interval) interval", row -> Intervals.negate(row.getInterval(0)));
        library.define("*(interval,float8) interval", row -> Intervals.multiply(row.getInterval(0), row.getDouble(1)))
                .setKernel((_, _, boxed) -> DateTimeKernels.createIntervalProduct(boxed));
        library.defineCommuted("*(float8,interval) interval", "*(interval,float8)");
        library.define("/(interval,float8) interval", row -> Intervals.divide(row.getInterval(0), row.getDouble(1)))
                .setFailureRisk(FailureRisk.GUARDED_VALUES);
        library.define("justify_hours(interval) interval", row -> Intervals.justifyHours(row.getInterval(0)));
        library.define(
                "interval_scale(interval,text,int4) interval",
                row -> Intervals.applyQualifier(row.getInterval(0), row.getText(1), row.getInt(2)));
        library.define("justify_days(interval) interval", row -> Intervals.justifyDays(row.getInterval(0)));
        library.define("justify_interval(interval) interval", row -> Intervals.justifyInterval(row.getInterval(0)));
    }

    private static void defineZoneConversions(FunctionLibrary library) {
        // The session's zone decides what an abbreviation such as CST means.
        library.defineUnboxedLong(
                        "timezone(text,timestamptz) timestamp",
                        row -> DateTimes.checkTimestamp(getZoneConverter(row).convertToLocal(row.getLong(1))))
                .setCacheableVolatility(Volatility.STABLE);
        library.defineUnboxedLong(
                        "timezone(text,timestamp) timestamptz",
                        row -> getZoneConverter(row).convertToUtc(row.getLong(1)))
                .setCacheableVolatility(Volatility.STABLE);
        library.defineUnboxedLong(
                "timezone(interval,timestamptz) timestamp",
                row -> DateTimes.addMicros(row.getLong(1), getOffsetMicros(row)));
        library.defineUnboxedLong(
                "timezone(interval,timestamp) timestamptz",
                row -> DateTimes.addMicros(row.getLong(1), -getOffsetMicros(row)));
        library.defineUnboxedLong(
                        "date_add(timestamptz,interval,text?) timestamptz",
                        row -> DateTimes.addInterval(row.getLong(0), row.getInterval(1), getZoneArgument(row, 2)))
                .setCacheableVolatility(Volatility.STABLE);
        library.defineUnboxedLong(
                        "date_subtract(timestamptz,interval,text?) timestamptz",
                        row -> DateTimes.addInterval(
                                row.getLong(0), Intervals.negate(row.getInterval(1)), getZoneArgument(row, 2)))
                .setCacheableVolatility(Volatility.STABLE);
    }

    private static void defineConstructors(FunctionLibrary library) {
        library.defineUnboxedLong("make_date(int4,int4,int4) date", DateTimeFunctions::makeDate);
        library.defineUnboxedLong("make_time(int4,int4,float8) time", row -> makeTime(row, 0));
        library.defineUnboxedLong(
                "make_timestamp(int4,int4,int4,int4,int4,float8) timestamp",
                row -> DateTimes.createTimestamp(makeDate(row), makeTime(row, 3)));
        library.define("make_timestamptz(int4,int4,int4,int4,int4,float8,text?) timestamptz", row -> {
                    // Here, as in a timestamp literal and unlike in AT TIME ZONE, a numeric offset is positive to the
                    // east.
                    String local = TextCodec.forType(DataType.TIMESTAMP, row.getSession())
                            .formatValue(DateTimes.createTimestamp(makeDate(row), makeTime(row, 3)));
                    return TextCodec.forType(DataType.TIMESTAMPTZ, row.getSession())
                            .parseValue(local + " " + row.getText(6, ""));
                })
                .setCacheableVolatility(Volatility.STABLE);
        library.define(
                "make_interval(int4?,int4?,int4?,int4?,int4?,int4?,float8?) interval",
                row -> Intervals.add(
                        Intervals.create(
                                row.getInt(0, 0) * 12L + row.getInt(1, 0),
                                row.getInt(2, 0) * 7L + row.getInt(3, 0),
                                row.getInt(4, 0) * MICROS_PER_HOUR + row.getInt(5, 0) * MICROS_PER_MINUTE),
                        Intervals.multiply(
                                new Interval(0, 0, MICROS_PER_SECOND), row.getCount() > 6 ? row.getDouble(6) : 0)));
        library.defineUnboxedLong("to_timestamp(float8) timestamptz", row -> convertEpochSeconds(row.getDouble(0)));
    }

    /** Returns the zone that the argument at {@code index} names, or the session's if the call omits it. */
    private static ZoneId getZoneArgument(Row row, int index) {
        return index < row.getCount()
                ? row.getCompiled(
                        row.getText(index),
                        name -> TimeZones.parseZone(name, row.getSession().timeZone()))
                : row.getZone();
    }

    private static ZoneConverter getZoneConverter(Row row) {
        return row.getCompiled(
                row.getText(0),
                name -> new ZoneConverter(
                        TimeZones.parseZone(name, row.getSession().timeZone())));
    }

    private static long getOffsetMicros(Row row) {
        Interval offset = row.getInterval(0);
        if (offset.months() != 0 || offset.days() != 0) {
            throw ValueErrors.createInvalidParameter(
                    "interval time zone \"%s\" must not include months or days".formatted(row.formatValue(0)));
        }
        return offset.micros();
    }

    private static long makeDate(Row row) {
        long year = row.getLong(0) < 0 ? row.getLong(0) + 1 : row.getLong(0);
        if (row.getLong(0) == 0 || !DateTimes.isValidDate(year, row.getLong(1), row.getLong(2))) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "date field value out of range: %d-%02d-%02d"
                            .formatted(row.getLong(0), row.getLong(1), row.getLong(2)));
        }
        return DateTimes.checkDate(DateTimes.createDate(year, row.getLong(1), row.getLong(2)));
    }

    private static long makeTime(Row row, int hourIndex) {
        long hour = row.getLong(hourIndex);
        long minute = row.getLong(hourIndex + 1);
        double second = row.getDouble(hourIndex + 2);
        long micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + (long) Math.rint(second * 1e6);
        if (hour < 0 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60) || micros > MICROS_PER_DAY) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "time field value out of range: %d:%02d:%s"
                            .formatted(hour, minute, row.formatValue(hourIndex + 2)));
        }
        return micros;
    }

    private static long convertEpochSeconds(double seconds) {
        if (!(Math.abs(seconds) < 9.2e12)) {
            throw ValueErrors.createDateTimeOverflow("timestamp");
        }
        return DateTimes.addMicros(((long) seconds) * MICROS_PER_SECOND, (long) Math.rint((seconds % 1) * 1e6));
    }

    /** A period of {@code OVERLAPS} with ordered endpoints. If only one endpoint is known, it is the start. */
    private record Period(long start, @Nullable Long end) {}

    private static @Nullable Boolean testOverlap(Row row) {
        Period first = getPeriod(row, 0);
        Period second = getPeriod(row, 2);
        if (first == null || second == null) {
            return null;
        }
        Long earlierEnd = first.start() < second.start() ? first.end() : second.end();
        if (first.start() != second.start()
                && earlierEnd != null
                && Math.max(first.start(), second.start()) < earlierEnd) {
            return true;
        }
        return (first.end() == null || second.end() == null) ? null : first.start() == second.start();
    }

    private static @Nullable Period getPeriod(Row row, int index) {
        Object end = row.getValue(index + 1);
        if (row.isNull(index)) {
            return end instanceof Long endpoint ? new Period(endpoint, null) : null;
        }
        long start = row.getLong(index);
        if (end instanceof Interval length) {
            end = DateTimes.addInterval(
                    start,
                    length,
                    DateTimeFieldFunctions.getZone(row, row.getType(index).kind()));
        }
        return end instanceof Long endpoint
                ? new Period(Math.min(start, endpoint), Math.max(start, endpoint))
                : new Period(start, null);
    }
}
