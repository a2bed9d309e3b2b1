package gangway.plan.node;

import gangway.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What a table writer does with an input row, after it has looked up the stored rows that have the same key. The expressions
 * read the columns of such a row, followed by those of the input row.
 *
 * @param lookupKeys the column ids of each key that is looked up. Only {@link Kind#INSERT_OR_SKIP} can have several.
 * @param condition selects the stored rows to update or delete
 * @param newValues every column of an updated row; empty if the change updates none
 */
public record RowChange(Kind kind, List<List<Integer>> lookupKeys, Expression condition, List<Expression> newValues) {
    /** The statement from which the change comes. */
    public enum Kind {
        INSERT,
        /** {@code ON CONFLICT DO NOTHING}. */
        INSERT_OR_SKIP,
        /** {@code ON CONFLICT DO UPDATE}. */
        INSERT_OR_UPDATE,
        UPDATE,
        DELETE;

        /** Returns whether the input is a row of the table, and not just a key. */
        public boolean proposesRow() {
            return this != UPDATE && this != DELETE;
        }
    }

    public RowChange mapExpressions(UnaryOperator<Expression> mapper) {
        return new RowChange(
                kind,
                lookupKeys,
                mapper.apply(condition),
                newValues.stream().map(mapper).toList());
    }
}
