package gangway.planner.analysis;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.SessionValues;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.expression.text.TextCodec;
import gangway.planner.syntax.NumberLiterals;
import gangway.planner.syntax.SqlExpression.Literal;
import gangway.planner.syntax.SqlExpression.QualifiedInterval;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Converts literals to constants. */
final class Literals {
    private static final Pattern TRAILING_NUMBER = Pattern.compile("(^|\\s)[+-]?[0-9.]++\\s*$");
    private static final long MICROS_PER_MINUTE = 60_000_000L;

    private Literals() {}

    static Constant convertLiteral(Literal literal) {
        return switch (literal.kind()) {
            case NUMBER -> convertNumber(literal.text());
            case STRING -> new Constant(literal.text(), DataType.UNKNOWN);
            case BOOLEAN -> literal.text().equals("true") ? Constant.TRUE : Constant.FALSE;
            case NULL -> new Constant(null, DataType.UNKNOWN);
        };
    }

    static Constant convertNumber(String text) {
        DataType type = NumberLiterals.inferType(text);
        return type.kind() == TypeKind.NUMERIC
                ? Constant.ofNumeric(new BigDecimal(text))
                : new Constant(Long.parseLong(text), type);
    }

    static Constant createInteger(long value) {
        return new Constant(value, DataType.INTEGER);
    }

    /** The last field is the unit of a trailing number, and smaller fields are dropped. */
    static Constant convertInterval(QualifiedInterval literal) {
        if (literal.firstField().equals("minute") && literal.lastField().equals("second")) {
            throw SqlException.createUnsupported("INTERVAL MINUTE TO SECOND");
        }
        String text =
                literal.text() + (TRAILING_NUMBER.matcher(literal.text()).find() ? " " + literal.lastField() : "");
        Interval value = (Interval)
                TextCodec.forType(DataType.INTERVAL, SessionValues.DEFAULT).parseValue(text);
        Interval truncated = switch (literal.lastField()) {
            case "year" -> new Interval(value.months() / 12 * 12, 0, 0);
            case "month" -> new Interval(value.months(), 0, 0);
            case "day" -> new Interval(value.months(), value.days(), 0);
            case "hour" -> truncateTime(value, 60 * MICROS_PER_MINUTE);
            case "minute" -> truncateTime(value, MICROS_PER_MINUTE);
            default -> value;
        };
        return new Constant(truncated, DataType.INTERVAL);
    }

    private static Interval truncateTime(Interval value, long unitMicros) {
        return new Interval(value.months(), value.days(), value.micros() / unitMicros * unitMicros);
    }

    /** Gives the type text to a literal or parameter whose context implies no type. */
    static Expression resolveUnknown(Expression expression) {
        return isUnknown(expression)
                ? TypeCoercion.coerce(expression, DataType.TEXT, CoercionContext.IMPLICIT)
                : expression;
    }

    static boolean isUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN;
    }
}
