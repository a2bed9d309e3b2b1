package gangway.planner.analysis;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.planner.syntax.SqlExpression;
import gangway.planner.syntax.SqlExpression.ArrayValue;
import gangway.planner.syntax.SqlExpression.TypeCast;
import java.util.List;
import java.util.Set;

/**
 * Analyzes casts. A value of an object identifier type such as {@code regclass} is an oid, and becomes the object's
 * name where the cast is itself cast to a string or is a result column.
 */
final class CastAnalyzer {
    private static final Set<String> IDENTIFIER_TYPES =
            Set.of("regclass", "regtype", "regnamespace", "regrole", "regproc");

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
                    ? FunctionRegistry.resolveFunction(cast.type().name() + "in", List.of(operand))
                    : TypeCoercion.coerce(operand, DataType.of(TypeKind.OID), CoercionContext.EXPLICIT);
        }
        DataType type = TypeNames.resolveType(cast.type());
        if (type.kind() == TypeKind.ARRAY && cast.operand() instanceof ArrayValue array) {
            List<Expression> elements = array.elements().stream()
                    .map(element -> castTo(element, type.requireElementType()))
                    .toList();
            return elements.isEmpty() ? new Constant(List.of(), type) : SpecialForms.createArray(elements);
        }
        return castTo(cast.operand(), type);
    }

    /** Analyzes an expression whose text form is needed. */
    Expression analyzeForOutput(SqlExpression expression) {
        Expression value = expressions.analyzeExpression(expression);
        return expression instanceof TypeCast cast && isIdentifierCast(cast)
                ? FunctionRegistry.resolveFunction(cast.type().name() + "out", List.of(value))
                : value;
    }

    private Expression castTo(SqlExpression operand, DataType type) {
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
