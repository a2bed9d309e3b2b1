package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.planner.rewrite.Predicates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The plan of a logical node, with the column that holds each of the node's requested fields. */
record PlannedRel(Subplan plan, Map<Integer, ColumnReference> columnsByField) {
    /** Pairs {@code fields} with the leading columns of {@code plan}. */
    static PlannedRel of(Subplan plan, List<Integer> fields) {
        Map<Integer, ColumnReference> columnsByField = new HashMap<>();
        for (int position = 0; position < fields.size(); position++) {
            columnsByField.put(fields.get(position), plan.columns().get(position));
        }
        return new PlannedRel(plan, columnsByField);
    }

    /** Pairs each column of {@code plan} with the field at its position. */
    static PlannedRel ofAllFields(Subplan plan) {
        return of(plan, IntStream.range(0, plan.columns().size()).boxed().toList());
    }

    ColumnReference getColumn(int field) {
        return requireNonNull(columnsByField.get(field), () -> "field " + field + " was not requested");
    }

    /** Replaces the field indexes in {@code expression} by column ids. */
    Expression resolveFields(Expression expression) {
        return Predicates.substituteColumns(expression, this::getColumn);
    }

    PlannedRel withPlan(Subplan newPlan) {
        return new PlannedRel(newPlan, columnsByField);
    }
}
