package gangway.planner.functions;

import static gangway.planner.functions.ExpressionBenchmark.CONTEXT;
import static gangway.planner.functions.ExpressionBenchmark.analyzeExpression;
import static gangway.planner.functions.ExpressionBenchmark.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Many kernels, caches and estimates serve only long batches. A constant takes none of them, and other tests compare it with PostgreSQL. */
class BatchEvaluationTest {
    private static final int CHECKED_ROW_INTERVAL = 13;
    private static final ImmutableList<Batch> BATCHES =
            ImmutableList.of(createBatch(new Random(1)), createBatch(new Random(2)));

    @ParameterizedTest
    @MethodSource("gangway.planner.functions.ExpressionBenchmark#readExpressions")
    void givesEachRowOfABatchTheResultOfItsValuesAlone(String sql) {
        Expression expression = analyzeExpression(sql);
        Evaluator evaluator = Evaluator.compile(expression, CONTEXT);
        for (Batch batch : BATCHES) {
            Vector results = evaluator.evaluate(batch);

            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex += CHECKED_ROW_INTERVAL) {
                Expression constant = substituteRow(expression, batch, rowIndex);
                assertThat(Values.getValue(expression.type(), results, rowIndex))
                        .as("%s", constant)
                        .isEqualTo(Evaluator.evaluateConstant(constant, CONTEXT));
            }
        }
    }

    private static Expression substituteRow(Expression expression, Batch batch, int rowIndex) {
        return Expressions.rewriteBottomUp(
                expression,
                node -> node instanceof Expression.ColumnReference(int index, DataType type)
                        ? new Expression.Constant(Values.getValue(type, batch.getColumn(index), rowIndex), type)
                        : node);
    }
}
