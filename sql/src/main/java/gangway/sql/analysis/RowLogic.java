package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.plan.node.RowChange;
import gangway.plan.node.WriteRules;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a write that apply to single rows, and need no plan. Their expressions may have parameters.
 *
 * @param change that of {@code ON CONFLICT}, or one that equals an {@code UPDATE} or {@code DELETE} by key; otherwise null
 * @param inputValues for the {@code INSERT} of a few rows of values, those rows one after another. For an {@code UPDATE} or {@code DELETE} by key, a
 *     row that has the key, and otherwise NULL. Empty for any other statement.
 * @param returnedValues those of {@code RETURNING}, which read the columns of the table
 * @param isOrdered whether {@code RETURNING} must keep the order of several rows of {@code VALUES}
 */
public record RowLogic(
        @Nullable RowChange change, List<Expression> inputValues, List<Expression> returnedValues, boolean isOrdered) {
    /** Returns the rules for the writers of the statement's own plan, with {@code binder} applied to their expressions. */
    public WriteRules bindRules(UnaryOperator<Expression> binder) {
        return new WriteRules(
                change != null && change.kind().proposesRow() ? List.of(change.mapExpressions(binder)) : List.of(),
                returnedValues.stream().map(binder).toList());
    }

    RowLogic mapExpressions(UnaryOperator<Expression> mapper) {
        return new RowLogic(
                change == null ? null : change.mapExpressions(mapper),
                inputValues.stream().map(mapper).toList(),
                returnedValues.stream().map(mapper).toList(),
                isOrdered);
    }
}
