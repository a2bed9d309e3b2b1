package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.sql.algebra.Predicates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The plan of a logical node, with the column that holds each of the node's requested fields. */
record PlannedRel(Subplan plan, Map<Integer, ColumnReference> columnsByField) {
    /** Pairs {@code fields} with the leading columns of {@code plan}. */
    static PlannedRel of(Subplan plan, List<ColumnReference> fields) {
        return of(plan, fields, List.of());
    }

    static PlannedRel of(Subplan plan, List<ColumnReference> leadingFields, List<ColumnReference> trailingFields) {
        Map<Integer, ColumnReference> columnsByField = new HashMap<>();
        BiConsumer<ColumnReference, ColumnReference> collector =
                (field, column) -> columnsByField.put(field.index(), column);
        Streams.forEachPair(leadingFields.stream(), plan.columns().stream(), collector);
        Streams.forEachPair(trailingFields.reversed().stream(), plan.columns().reversed().stream(), collector);
        return new PlannedRel(plan, columnsByField);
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
