package gangway.expression.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.function.FunctionRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongCallTest {
    @Test
    @ExpectedToFail(
            value = "KC3: a call with linear work has no checkpoint, whatever the size of its value",
            withExceptions = AssertionError.class)
    void passesCheckpointsWithinOneHugeValue() {
        assertThat(countCheckpoints("é ".repeat(4 << 20))).isGreaterThan(countCheckpoints("é "));
    }

    private static int countCheckpoints(String text) {
        AtomicInteger checkpointCount = new AtomicInteger();
        EvaluationContext context = new EvaluationContext() {
            @Override
            public SessionValues getSession() {
                return SessionValues.DEFAULT;
            }

            @Override
            public void checkpoint() {
                checkpointCount.incrementAndGet();
            }
        };
        Evaluator evaluator = Evaluator.compile(
                FunctionRegistry.resolveFunction("initcap", List.of(new Expression.ColumnReference(0, DataType.TEXT))),
                context);
        Batch batch = Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(text)));
        checkpointCount.set(0);
        Checkpoints.runWithContext(context, () -> evaluator.evaluate(batch));
        return checkpointCount.get();
    }
}
