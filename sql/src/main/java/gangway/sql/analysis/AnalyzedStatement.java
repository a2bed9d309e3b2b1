package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.verification.Refusals;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A query or write with all names and types resolved. Immutable.
 *
 * @param outputs the result columns of a query; all columns of the table for {@code INSERT}; the columns of
 *     {@code ColumnDefinition.ROW_ID} for {@code DELETE}; and those followed by all columns for {@code UPDATE}, and for {@code DELETE} with {@code RETURNING}.
 *     {@code MERGE} adds whether the row is deleted, and its row id is NULL for an inserted row.
 * @param columns the description of the result, which is empty for a write without {@code RETURNING}
 * @param parameterTypes the types of {@code $1} to {@code $n}, which are the parameters with index 0 to n - 1
 * @param literals the sources of the parameters from index n
 * @param readRelations the relations for which the statement needs the {@code SELECT} privilege
 * @param nodeCount the size after the expansion of views, {@code WITH} items and asterisks
 */
public record AnalyzedStatement(
        QueryNode tree,
        List<Expression> outputs,
        List<OutputColumn> columns,
        List<DataType> parameterTypes,
        LiteralBindings literals,
        List<Relation> readRelations,
        int nodeCount,
        @Nullable Write write,
        Refusals refusals) {

    /**
     * The target of a write.
     *
     * @param actions the operations whose privileges it needs: those in the clauses of a {@code MERGE}, or else its own
     * @param mayRepeatRows whether a join can produce a row id more than once, in which case one of the rows counts
     * @param mergeKeyColumnIds the columns that the condition of a {@code MERGE} equates with other values; otherwise null
     */
    public record Write(
            TableDefinition table,
            TableWrite.Operation operation,
            Set<TableWrite.Operation> actions,
            boolean mayRepeatRows,
            @Nullable List<Integer> mergeKeyColumnIds,
            RowLogic rowLogic) {
        Write withRowLogic(RowLogic newLogic) {
            return new Write(table, operation, actions, mayRepeatRows, mergeKeyColumnIds, newLogic);
        }
    }

    /** Evaluates the session-dependent literals that are not parameters. The result must not be shared between sessions. */
    public AnalyzedStatement bindLiterals(EvaluationContext context) {
        QueryNode boundTree =
                mapSessionLiterals(cast -> new Constant(Evaluator.evaluateConstant(cast, context), cast.type()));
        return new AnalyzedStatement(
                boundTree, outputs, columns, parameterTypes, literals, readRelations, nodeCount, write, refusals);
    }

    /** Returns the expressions that {@link #bindLiterals} evaluates. */
    public List<Expression> listSessionLiterals() {
        List<Expression> casts = new ArrayList<>();
        var _ = mapSessionLiterals(cast -> {
            casts.add(cast);
            return cast;
        });
        return casts;
    }

    private QueryNode mapSessionLiterals(UnaryOperator<Expression> mapper) {
        return QueryNodes.mapAllExpressions(
                tree,
                expression -> Expressions.rewriteBottomUp(
                        expression,
                        node -> node instanceof Expression.Cast(Constant literal, DataType _, boolean _)
                                        && Literals.isUnknown(literal)
                                ? mapper.apply(node)
                                : node));
    }
}
