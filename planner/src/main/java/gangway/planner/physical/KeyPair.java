package gangway.planner.physical;

import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Comparison;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import org.jspecify.annotations.Nullable;

/** An equality that a hash join can evaluate. Both sides have the same representation and numeric scale. */
record KeyPair(Expression probe, Expression build, boolean nullsEqual) {
    /** Returns the pair whose probe side is the left operand, or null if {@code conjunct} is not an equality. */
    static @Nullable KeyPair fromConjunct(Expression conjunct) {
        if (conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT)
                && !FunctionRegistry.isVolatile(conjunct)) {
            return coerceOperands(left, right, operator == ComparisonOperator.NOT_DISTINCT);
        }
        return null;
    }

    static KeyPair coerceOperands(Expression probe, Expression build, boolean nullsEqual) {
        if (probe.type().getRepresentation() == build.type().getRepresentation()
                && probe.type().scale() == build.type().scale()) {
            return new KeyPair(probe, build, nullsEqual);
        }
        DataType type = TypeCoercion.getKeyType(probe.type(), build.type());
        return new KeyPair(
                TypeCoercion.coerce(probe, type, CoercionContext.IMPLICIT),
                TypeCoercion.coerce(build, type, CoercionContext.IMPLICIT),
                nullsEqual);
    }

    KeyPair swapSides() {
        return new KeyPair(/* probe= */ build, /* build= */ probe, nullsEqual);
    }
}
