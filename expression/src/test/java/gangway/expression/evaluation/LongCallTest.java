package gangway.expression.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.hash.Hashing;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.text.ByteaText;
import gangway.expression.text.Utf8Slice;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LongCallTest {
    private static final Expression COLUMN = new Expression.ColumnReference(0, DataType.TEXT);
    private static final String TEXT = "é ".repeat(1 << 20);

    private static final String DIGITS = "1".repeat(1 << 21);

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
                argumentSet("format", createCall("format"), TEXT),
                argumentSet("boxed argument", createCall("quote_ident"), TEXT),
                argumentSet(
                        "json escapes",
                        new Expression.Cast(COLUMN, DataType.of(TypeKind.JSON), true),
                        '"' + "\\n".repeat(1 << 20) + '"'),
                argumentSet("quote_literal", createCall("quote_literal"), TEXT),
                argumentSet("record_out", createCall("record_out"), TEXT),
                argumentSet("string_to_array", createCall("string_to_array", " "), TEXT),
                argumentSet("convert_to", createCall("convert_to", "utf8"), TEXT),
                argumentSet("hex", createCall("decode", "hex"), DIGITS),
                argumentSet("bytea", new Expression.Cast(COLUMN, DataType.of(TypeKind.BYTEA), true), TEXT),
                argumentSet("double", new Expression.Cast(COLUMN, DataType.DOUBLE, true), "0." + DIGITS),
                argumentSet(
                        "date", new Expression.Cast(COLUMN, DataType.DATE, true), " ".repeat(1 << 20) + "2020-01-02"),
                argumentSet("exp", createNumericCall("exp"), "5999"),
                argumentSet("ln", createNumericCall("ln"), "7." + "3".repeat(999)),
                argumentSet("power", createNumericCall("power", "99999999"), "1.0001"),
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
    void passesCheckpointsWithinADigest() {
        assertThat(countCheckpoints(createCall("md5"), TEXT)).isGreaterThan(MIN_CHECKPOINT_COUNT);
    }

    @Test
    void passesCheckpointsBetweenVectorizedCallsOnOneHugeValue() {
        Expression call = FunctionRegistry.resolveFunction(
                "array",
                IntStream.range(0, 20)
                        .mapToObj(index -> FunctionRegistry.resolveOperator(
                                "~~", COLUMN, new Expression.Constant("%" + index + "%", DataType.TEXT)))
                        .toList());

        assertThat(countCheckpoints(call, TEXT)).isGreaterThan(MIN_CHECKPOINT_COUNT);
    }

    @Test
    void passesCheckpointsBetweenRowsThatShareAHugeConstant() {
        Expression call = FunctionRegistry.resolveFunction(
                "strpos", List.of(new Expression.Constant(TEXT, DataType.TEXT), COLUMN));

        assertThat(countCheckpoints(
                        call, IntStream.range(0, 20).mapToObj(Integer::toString).toArray(String[]::new)))
                .isGreaterThan(MIN_CHECKPOINT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 32_768, 65_535, 65_536, 65_537, 200_001})
    void encodesAndDigestsAcrossChunkBoundaries(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(byteCount).nextBytes(bytes);
        Expression digest = FunctionRegistry.resolveFunction(
                "sha256", List.of(new Expression.Constant(ByteaText.formatBytes(bytes), DataType.of(TypeKind.BYTEA))));

        assertThat(ByteaText.parseHex(HexFormat.ofDelimiter(" ").formatHex(bytes)))
                .isEqualTo(bytes);
        assertThat(Evaluator.evaluateConstant(digest, () -> SessionValues.DEFAULT))
                .isEqualTo("\\x" + Hashing.sha256().hashBytes(bytes));
    }

    @Test
    void decodesSequencesThatCrossChunkBoundaries() {
        String text = "abé漢𝄞".repeat(100_000);
        Utf8Slice slice = Utf8Slice.of("é" + text + "é");

        assertThat(slice.decodeRange(2, slice.getEnd() - 2)).isEqualTo(text);
    }

    private static Expression createNumericCall(String name, String... constants) {
        return FunctionRegistry.resolveFunction(
                name,
                Stream.<Expression>concat(
                                Stream.of(new Expression.Cast(COLUMN, DataType.NUMERIC, true)),
                                Stream.of(constants)
                                        .map(value -> new Expression.Constant(new BigDecimal(value), DataType.NUMERIC)))
                        .toList());
    }

    private static Expression createCall(String name, String... constants) {
        return FunctionRegistry.resolveFunction(
                name,
                Stream.concat(
                                Stream.of(COLUMN),
                                Stream.of(constants).map(value -> new Expression.Constant(value, DataType.TEXT)))
                        .toList());
    }

    private static int countCheckpoints(Expression call, String... texts) {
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
        Batch batch = Batch.fromRows(
                List.of(DataType.TEXT), Stream.of(texts).map(List::of).toList());
        checkpointCount.set(0);
        Checkpoints.runWithContext(context, () -> evaluator.evaluate(batch));
        return checkpointCount.get();
    }
}
