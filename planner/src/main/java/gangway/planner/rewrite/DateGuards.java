package gangway.planner.rewrite;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.function.RowFailures;
import gangway.expression.value.DateTimes;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Weakens a condition that fails only for extreme dates to one that accepts those dates, and still prunes scans. */
final class DateGuards {
    private static final long MIN_SAFE_DATE = DateTimes.createDate(-1000, 1, 1);
    private static final long MAX_SAFE_DATE = DateTimes.createDate(200_000, 1, 1);

    /** Each {@code date_trunc} subtracts up to 1,000 years from {@link #MIN_SAFE_DATE}, and timestamps start in 4714 BC. */
    private static final int MAX_TRUNCATION_DEPTH = 3;

    private DateGuards() {}

    /** Returns {@code day < min OR day > max OR condition}, or {@code condition} itself if it needs no further guard. */
    static Expression addGuards(Expression condition) {
        if (getTruncationDepth(condition) > MAX_TRUNCATION_DEPTH) {
            return Constant.TRUE;
        }
        List<Expression> disjuncts = new ArrayList<>();
        for (ColumnReference column :
                Predicates.findColumns(findConversions(condition).toList())) {
            disjuncts.add(compareWithDate(ComparisonOperator.LESS, column, MIN_SAFE_DATE));
            disjuncts.add(compareWithDate(ComparisonOperator.GREATER, column, MAX_SAFE_DATE));
        }
        if (disjuncts.isEmpty()
                || (condition instanceof Or or && Collections.indexOfSubList(or.operands(), disjuncts) == 0)) {
            return condition;
        }
        disjuncts.add(condition);
        return new Or(List.copyOf(disjuncts));
    }

    /** Omits the implicit cast of a column that is compared with invariant values, because it saturates. */
    private static Stream<Expression> findConversions(Expression node) {
        if (Predicates.findComparedColumn(node) != null) {
            return Stream.empty();
        }
        return RowFailures.isDateConversion(node)
                ? Stream.of(node)
                : Expressions.getChildren(node).stream().flatMap(DateGuards::findConversions);
    }

    private static int getTruncationDepth(Expression node) {
        int childDepth = Expressions.getChildren(node).stream()
                .mapToInt(DateGuards::getTruncationDepth)
                .max()
                .orElse(0);
        return node instanceof Call call && call.getName().equals("date_trunc") ? childDepth + 1 : childDepth;
    }

    private static Expression compareWithDate(ComparisonOperator operator, ColumnReference column, long date) {
        TypeKind kind = column.type().kind();
        long value = kind == TypeKind.DATE ? date : date * DateTimes.MICROS_PER_DAY;
        return new Comparison(operator, column, new Constant(value, DataType.of(kind)));
    }
}
