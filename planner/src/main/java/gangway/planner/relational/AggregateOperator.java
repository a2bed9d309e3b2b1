package gangway.planner.relational;

import gangway.expression.AggregateFunction;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.Optionality;

/** A Calcite aggregate function that stands for a resolved {@link AggregateFunction}. */
final class AggregateOperator extends SqlAggFunction {
    private final AggregateFunction function;

    AggregateOperator(AggregateFunction function, RelDataType resultType) {
        super(
                function.name(),
                null,
                SqlKind.OTHER_FUNCTION,
                _ -> resultType,
                null,
                null,
                SqlFunctionCategory.USER_DEFINED_FUNCTION,
                false,
                false,
                Optionality.OPTIONAL);
        this.function = function;
    }

    AggregateFunction getFunction() {
        return function;
    }
}
