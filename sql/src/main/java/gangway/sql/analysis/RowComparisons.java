package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.Or;
import gangway.expression.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Expands comparisons of row constructors into comparisons of their fields. A scalar is a row of one field. */
final class RowComparisons {

    private RowComparisons() {}

    static Expression compareRows(String symbol, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        IntFunction<Expression> compareFields =
                index -> FunctionRegistry.resolveOperator(symbol, left.get(index), right.get(index));
        if (left.size() == 1) {
            return compareFields.apply(0);
        }
        ComparisonOperator operator = ComparisonOperator.findBySymbol(symbol)
                .orElseThrow(() -> SqlException.createUnsupported("operator " + symbol + " on rows"));
        List<Expression> comparisons =
                IntStream.range(0, left.size()).mapToObj(compareFields).toList();
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> new And(comparisons);
            case NOT_EQUAL, DISTINCT -> new Or(comparisons);
            case LESS, LESS_OR_EQUAL -> compareLexicographically("<", left, right, comparisons.getLast());
            case GREATER, GREATER_OR_EQUAL -> compareLexicographically(">", left, right, comparisons.getLast());
        };
    }

    /** The first pair that is unequal or has a NULL decides. */
    private static Expression compareLexicographically(
            String strictSymbol, List<Expression> left, List<Expression> right, Expression lastComparison) {
        List<Case.Branch> branches = new ArrayList<>();
        for (int index = 0; index < left.size() - 1; index++) {
            Expression isUnequal = FunctionRegistry.resolveOperator("<>", left.get(index), right.get(index));
            branches.add(new Case.Branch(
                    new Coalesce(List.of(isUnequal, Constant.TRUE), DataType.BOOLEAN),
                    FunctionRegistry.resolveOperator(strictSymbol, left.get(index), right.get(index))));
        }
        return new Case(branches, lastComparison, DataType.BOOLEAN);
    }
}
