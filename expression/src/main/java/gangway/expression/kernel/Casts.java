package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.expression.Checkpoints;
import gangway.expression.SessionValues;
import gangway.expression.Volatility;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Floats;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import gangway.expression.value.Texts;
import gangway.expression.value.TimeZones;
import gangway.expression.value.ZoneConverter;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The definition of every cast on boxed, non-null values. {@code TypeCoercion} decides which casts are allowed. */
public final class Casts {
    private Casts() {}

    public static boolean isString(TypeKind kind) {
        return switch (kind) {
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR -> true;
            default -> false;
        };
    }

    /** Returns {@code STABLE} if the result depends on the time zone, or may depend on the time, as 'today' does. */
    public static Volatility getVolatility(DataType source, DataType target) {
        TypeKind from = Objects.requireNonNullElse(source.elementType(), source).kind();
        TypeKind to = Objects.requireNonNullElse(target.elementType(), target).kind();
        return parsesDateTime(source, target) || (from == TypeKind.TIMESTAMPTZ) != (to == TypeKind.TIMESTAMPTZ)
                ? Volatility.STABLE
                : Volatility.IMMUTABLE;
    }

    /** Returns whether the cast parses text as a date or a time, or as an array of them. */
    public static boolean parsesDateTime(DataType source, DataType target) {
        TypeKind from = Objects.requireNonNullElse(source.elementType(), source).kind();
        TypeKind to = Objects.requireNonNullElse(target.elementType(), target).kind();
        return from.getRepresentation() == Representation.TEXT
                && (to == TypeKind.DATE
                        || to == TypeKind.TIME
                        || to == TypeKind.TIMESTAMP
                        || to == TypeKind.TIMESTAMPTZ);
    }

    public static UnaryOperator<Object> createConverter(
            DataType source, DataType target, boolean isExplicit, SessionValues session) {
        TypeKind from = source.kind();
        TypeKind to = target.kind();
        boolean isSourceString = isString(from) || from == TypeKind.UNKNOWN;
        if (from == TypeKind.CHAR && isString(to)) {
            return target.storesPadding()
                    ? TextCodec.forType(source, session)::formatValue
                    : value -> Texts.applyModifiers(Texts.removePadding((String) value), target, isExplicit);
        }
        if (isString(to)) {
            Function<Object, String> formatter = isSourceString || from == TypeKind.BOOLEAN
                    ? Object::toString
                    : TextCodec.forType(source, session)::formatValue;
            return value -> Texts.applyModifiers(formatter.apply(value), target, isExplicit);
        }
        if (isSourceString || from == TypeKind.JSON) {
            TextCodec codec = TextCodec.forType(target, session);
            return value -> codec.parseValue((String) value);
        }
        return switch (to) {
            case BOOLEAN -> value -> value instanceof Long number ? number != 0 : value;
            case SMALLINT, INTEGER, BIGINT, OID -> value -> convertToInteger(value, to);
            case REAL, DOUBLE -> value -> convertToFloat((Number) value, to);
            case NUMERIC -> value -> Numerics.applyModifiers(convertToNumeric(value, from), target);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> {
                LongUnaryOperator converter = createDateTimeConverter(from, target, session);
                yield value ->
                        converter.applyAsLong(value instanceof Interval interval ? interval.micros() : (Long) value);
            }
            case INTERVAL -> value -> value instanceof Long micros ? new Interval(0, 0, micros) : value;
            case ARRAY ->
                createArrayConverter(
                        createConverter(source.requireElementType(), target.requireElementType(), isExplicit, session));
            default -> value -> value;
        };
    }

    static LongUnaryOperator createDateTimeConverter(TypeKind from, DataType target, SessionValues session) {
        TypeKind to = target.kind();
        if (from == to) {
            return value -> DateTimes.applyPrecision(value, target);
        }
        ZoneId zone = from == TypeKind.TIMESTAMPTZ || to == TypeKind.TIMESTAMPTZ
                ? TimeZones.parseSetting(session.timeZone())
                : ZoneOffset.UTC;
        ZoneConverter converter = new ZoneConverter(zone);
        return value -> {
            if (DateTimes.hasInfinity(from) && DateTimes.isInfinite(value)) {
                if (to == TypeKind.TIME) {
                    throw SqlException.createUnsupported("the time of an infinite timestamp");
                }
                return value;
            }
            long local = switch (from) {
                case DATE -> DateTimes.createTimestamp(value, 0);
                case TIMESTAMPTZ -> converter.convertToLocal(value);
                default -> value;
            };
            long result = switch (to) {
                case DATE -> DateTimes.getDate(local);
                case TIME -> DateTimes.getTimeOfDay(local);
                case TIMESTAMPTZ -> converter.convertToUtc(local);
                default -> local;
            };
            return DateTimes.applyPrecision(result, target);
        };
    }

    private static UnaryOperator<Object> createArrayConverter(UnaryOperator<Object> elementConverter) {
        return value -> {
            List<@Nullable Object> elements = new ArrayList<>();
            for (Object element : (List<?>) value) {
                Checkpoints.passSampledCheckpoint();
                elements.add(element == null ? null : elementConverter.apply(element));
            }
            return elements;
        };
    }

    private static long convertToInteger(Object value, TypeKind to) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case Double number -> Integers.roundDouble(number, to);
            case BigDecimal number -> Integers.roundNumeric(number, to);
            default -> Integers.checkRange((Long) value, to);
        };
    }

    private static double convertToFloat(Number value, TypeKind to) {
        double result = to == TypeKind.REAL ? (double) value.floatValue() : value.doubleValue();
        boolean isZero = value instanceof BigDecimal number ? number.signum() == 0 : value.doubleValue() == 0;
        return Floats.checkResult(result, value instanceof Double number && number.isInfinite(), isZero);
    }

    private static BigDecimal convertToNumeric(Object value, TypeKind from) {
        return switch (value) {
            case Long number -> BigDecimal.valueOf(number);
            case Double number -> Floats.convertToNumeric(number, from);
            default -> (BigDecimal) value;
        };
    }
}
