package gangway.planner.physical;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/** The aggregate states of a row that a left join pads with NULLs, for an aggregation that runs below that join. */
final class PaddedStates {
    private static final ImmutableSet<AggregateFunction> FUNCTIONS = Sets.immutableEnumSet(
            AggregateFunction.COUNT,
            AggregateFunction.SUM,
            AggregateFunction.AVG,
            AggregateFunction.MIN,
            AggregateFunction.MAX);

    private PaddedStates() {}

    static boolean isSupported(Measure measure) {
        return FUNCTIONS.contains(measure.function())
                && !measure.getStateMeasures().isEmpty();
    }

    /** Returns the result of {@code measure} for one row whose columns are all NULL. */
    static Expression createState(Measure measure, DataType type) {
        Measure padded = measure.mapInputs(input -> Expressions.rewriteBottomUp(
                input, node -> node instanceof ColumnReference ? new Constant(null, node.type()) : node));
        List<Expression> conditions = new ArrayList<>(List.of(padded.filter()));
        padded.arguments().forEach(argument -> conditions.add(new Not(new IsNull(argument))));
        boolean isCount = measure.function() == AggregateFunction.COUNT;
        Expression value = isCount
                ? new Constant(1L, type)
                : new Expression.Cast(padded.arguments().getFirst(), type, false);
        return new Expression.Case(
                List.of(new Expression.Case.Branch(Expressions.combineConjuncts(conditions), value)),
                new Constant(isCount ? 0L : null, type),
                type);
    }
}
