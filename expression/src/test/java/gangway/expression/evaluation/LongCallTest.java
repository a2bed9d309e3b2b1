package gangway.expression.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.function.FunctionRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongCallTest {
    private static final Expression COLUMN = new Expression.ColumnReference(0, DataType.TEXT);
    private static final String TEXT = "é ".repeat(1 << 20);

    /** More than a call passes before and after its loop. */
    private static final int MIN_CHECKPOINT_COUNT = 8;

    static Stream<Arguments> listLongCalls() {
        return Stream.of(
                argumentSet("initcap", createCall("initcap"), TEXT),
                argumentSet("upper", createCall("upper"), TEXT),
                argumentSet("reverse", createCall("reverse"), TEXT),
                argumentSet("translate", createCall("translate", "é", "e"), TEXT),
                argumentSet("replace", createCall("replace", " ", "-"), TEXT),
                argumentSet("regexp_like", createCall("regexp_like", "[x-z].[x-z]"), TEXT),
                argumentSet("like_escape", createCall("like_escape", "!"), TEXT),
                argumentSet("similar_to_escape", createCall("similar_to_escape"), TEXT),
                argumentSet("to_json", createCall("to_json"), TEXT),
                argumentSet(
                        "json",
                        new Expression.Cast(COLUMN, DataType.of(TypeKind.JSON), true),
                        "[" + "1,".repeat(1 << 20) + "1]"),
                argumentSet(
                        "array",
                        new Expression.Cast(COLUMN, createCall("array").type(), true),
                        "{" + "1,".repeat(1 << 20) + "1}"));
    }

    @ParameterizedTest
    @MethodSource("listLongCalls")
    void passesCheckpointsWithinOneHugeValue(Expression call, String text) {
        assertThat(countCheckpoints(call, text)).isGreaterThan(MIN_CHECKPOINT_COUNT);
    }

    @Test
    @ExpectedToFail(
            value = "KC3: one call into the JDK has no checkpoint, whatever the size of its value",
            withExceptions = AssertionError.class)
    void passesCheckpointsWithinADigest() {
        assertThat(countCheckpoints(createCall("md5"), TEXT)).isGreaterThan(MIN_CHECKPOINT_COUNT);
    }

    private static Expression createCall(String name, String... constants) {
        return FunctionRegistry.resolveFunction(
                name,
                Stream.concat(
                                Stream.of(COLUMN),
                                Stream.of(constants).map(value -> new Expression.Constant(value, DataType.TEXT)))
                        .toList());
    }

    private static int countCheckpoints(Expression call, String text) {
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
        Evaluator evaluator = Evaluator.compile(call, context);
        Batch batch = Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(text)));
        checkpointCount.set(0);
        Checkpoints.runWithContext(context, () -> evaluator.evaluate(batch));
        return checkpointCount.get();
    }
}
