package gangway.plan.node;

import gangway.expression.Expression;
import java.util.List;

/**
 * What the table writers of a statement do besides storing their input.
 *
 * @param changes if not empty, each input row stands for one of these
 * @param returnedValues if not empty, the writers emit these for each inserted, updated or deleted row. They read its columns
 *     and, for {@link PlanNode.TableWrite.Operation#CHANGE}, then the position of its input row.
 */
public record WriteRules(List<RowChange> changes, List<Expression> returnedValues) {
    public static final WriteRules NONE = new WriteRules(List.of(), List.of());
}
