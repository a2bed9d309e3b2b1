package gangway.sql.analysis;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.expression.kernel.Casts;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.ArrayValue;
import gangway.sql.syntax.SqlExpression.TypeCast;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Analyzes casts. A value of an object identifier type such as {@code regclass} is an oid, and becomes the object's
 * name where the cast is itself cast to a string or is a result column.
 */
final class CastAnalyzer {
    private static final Set<String> IDENTIFIER_TYPES =
            Set.of("regclass", "regtype", "regnamespace", "regrole", "regproc");

    private static final Pattern TRAILING_NUMBER = Pattern.compile("(^|\\s)[+-]?[0-9.]++\\s*$");

    private final ExpressionAnalyzer expressions;

    CastAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
    }

    static boolean isIdentifierType(String typeName) {
        return IDENTIFIER_TYPES.contains(typeName);
    }

    Expression analyzeCast(TypeCast cast) {
        if (isIdentifierCast(cast)) {
            Expression operand = expressions.analyzeExpression(cast.operand());
            return operand.type().getRepresentation() == TypeKind.Representation.TEXT
                    ? expressions.applyPathSetting(
                            cast.type().name() + "in",
                            FunctionRegistry.resolveFunction(cast.type().name() + "in", List.of(operand)))
                    : TypeCoercion.coerce(operand, DataType.of(TypeKind.OID), CoercionContext.EXPLICIT);
        }
        DataType type = TypeNames.resolveType(cast.type());
        if (cast.operand() instanceof TypeCast inner && inner.type().name().equals("bit")) {
            return convertBits(inner, type);
        }
        if (type.kind() == TypeKind.ARRAY && cast.operand() instanceof ArrayValue array) {
            List<Expression> elements = array.elements().stream()
                    .map(element -> castTo(element, type.requireElementType()))
                    .toList();
            return elements.isEmpty() ? new Constant(List.of(), type) : SpecialForms.createArray(elements);
        }
        return castTo(cast.operand(), type);
    }

    /** The last field is the unit of a literal's trailing number, and smaller fields are dropped. */
    Expression analyzeInterval(SqlExpression.QualifiedInterval cast) {
        Expression operand;
        if (cast.operand() instanceof SqlExpression.Literal literal
                && literal.kind() == SqlExpression.LiteralKind.STRING) {
            if (cast.firstField().equals("minute") && cast.lastField().equals("second")) {
                throw SqlException.createUnsupported("a literal of type INTERVAL MINUTE TO SECOND");
            }
            String unit = TRAILING_NUMBER.matcher(literal.text()).find() ? " " + cast.lastField() : "";
            operand = new Constant(literal.text() + unit, DataType.UNKNOWN);
        } else {
            operand = expressions.analyzeExpression(cast.operand());
        }
        return FunctionRegistry.resolveFunction(
                "interval_scale",
                List.of(
                        TypeCoercion.coerce(operand, DataType.INTERVAL, CoercionContext.EXPLICIT),
                        new Constant(cast.lastField(), DataType.TEXT),
                        Literals.createInteger(cast.precision())));
    }

    /** Analyzes an expression whose text form is needed. */
    Expression analyzeForOutput(SqlExpression expression) {
        Expression value = expressions.analyzeExpression(expression);
        return expression instanceof TypeCast cast && isIdentifierCast(cast)
                ? FunctionRegistry.resolveFunction(cast.type().name() + "out", List.of(value))
                : value;
    }

    /** Analyzes {@code ('x' || md5(key))::bit(64)::bigint}, which Looker's symmetric aggregates use. */
    private Expression convertBits(TypeCast bitCast, DataType type) {
        Expression text = Literals.resolveUnknown(expressions.analyzeExpression(bitCast.operand()));
        int bitCount = Iterables.getFirst(bitCast.type().modifiers(), 1);
        int maxBitCount = switch (type.kind()) {
            case INTEGER -> Integer.SIZE;
            case BIGINT -> Long.SIZE;
            default -> 0;
        };
        if (!Casts.isString(text.type().kind()) || bitCast.type().isArray() || bitCount < 1 || bitCount > maxBitCount) {
            throw SqlException.createUnsupported(
                    "type bit, except between text and an integer type that holds all bits,");
        }
        Expression bits = FunctionRegistry.resolveFunction(
                "parse_bits", List.of(text, Literals.createInteger(bitCount), Literals.createInteger(maxBitCount)));
        return TypeCoercion.coerce(bits, type, CoercionContext.EXPLICIT);
    }

    private Expression castTo(SqlExpression operand, DataType type) {
        RowAnalyzer.AnalyzedRow row = Casts.isString(type.kind()) ? expressions.analyzeIfRow(operand) : null;
        if (row != null) {
            return TypeCoercion.coerce(row.convertToText(), type, CoercionContext.EXPLICIT);
        }
        boolean isString = type.getRepresentation() == TypeKind.Representation.TEXT;
        return TypeCoercion.coerce(
                isString ? analyzeForOutput(operand) : expressions.analyzeExpression(operand),
                type,
                CoercionContext.EXPLICIT);
    }

    private static boolean isIdentifierCast(TypeCast cast) {
        return isIdentifierType(cast.type().name()) && !cast.type().isArray();
    }
}
