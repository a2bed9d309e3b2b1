package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.syntax.NumberLiterals;
import gangway.sql.syntax.SqlExpression.Literal;
import java.math.BigDecimal;

/** Converts literals to constants. */
final class Literals {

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
