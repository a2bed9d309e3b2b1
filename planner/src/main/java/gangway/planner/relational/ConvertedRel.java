package gangway.planner.relational;

import static java.util.Objects.requireNonNull;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;

/** A Calcite tree, with the id that each of its columns has in the analyzer's algebra. */
record ConvertedRel(RelNode rel, List<ColumnReference> columns) {
    /** Returns a function that replaces column ids by indexes in {@code columns}. */
    static UnaryOperator<Expression> createResolver(List<ColumnReference> columns) {
        Map<Integer, Integer> indexesById = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            indexesById.put(columns.get(index).index(), index);
        }
        return expression -> Expressions.remapColumns(
                expression,
                id -> requireNonNull(indexesById.get(id), () -> "column id " + id + " is not in the input"));
    }

    /** Returns a tree with exactly one column for each of {@code expressions}. */
    RelNode projectExpressions(List<? extends Expression> expressions) {
        return expressions.equals(columns) ? rel : createProject(convertExpressions(expressions));
    }

    List<RexNode> convertExpressions(List<? extends Expression> expressions) {
        return expressions.stream()
                .map(createResolver(columns))
                .map(RexBridge::toRex)
                .toList();
    }

    RelNode createProject(List<RexNode> projections) {
        // The factory method would query collation metadata, which makes Calcite compile a handler at run time.
        return new LogicalProject(
                rel.getCluster(),
                rel.getCluster().traitSet(),
                List.of(),
                rel,
                projections,
                RexUtil.createStructType(TypeBridge.TYPE_FACTORY, projections),
                Set.of());
    }
}
