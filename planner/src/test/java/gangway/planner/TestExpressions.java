package gangway.planner;

import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.ConstantFolder;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.Analyzer;
import gangway.sql.syntax.SqlParser;
import java.util.List;

/** Builds folded expressions from SQL text without a table. */
public final class TestExpressions {
    private TestExpressions() {}

    /** In {@code sql}, {@code $1} stands for the first column. */
    public static Expression analyzeExpression(String sql, List<DataType> columnTypes, EvaluationContext context) {
        QueryNode tree = Analyzer.analyzeStatement(
                        SqlParser.parseStatement("SELECT " + sql), null, columnTypes, new EmptyCatalog(), List.of())
                .tree();
        Expression expression = Expressions.rewriteBottomUp(
                QueryNodes.getExpressions(tree).getFirst(),
                node -> node instanceof Expression.Parameter(int index, DataType type)
                        ? new Expression.ColumnReference(index, type)
                        : node);
        return ConstantFolder.foldConstants(expression, List.of(), context);
    }

    public static SessionValues createSession(String timeZone) {
        return new SessionValues(timeZone, 0, 0, "admin", "admin", List.of(), 0);
    }

    private static final class EmptyCatalog implements RelationResolver {
        @Override
        public boolean hasSchema(String schema) {
            return false;
        }

        @Override
        public Relation findRelation(QualifiedName name) {
            return null;
        }
    }
}
