package gangway.expression.evaluation;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Or;
import gangway.expression.SessionValues;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Prints the time per row of typical expressions on one thread, over 16 distinct batches that stay in the cache. */
final class EvaluatorBenchmark {
    private static final int BATCH_COUNT = 16;
    private static final int PASS_COUNT = 500;
    private static final Expression AMOUNT = new ColumnReference(0, DataType.ofNumeric(12, 2));
    private static final Expression DISCOUNT = new ColumnReference(1, DataType.ofNumeric(12, 2));
    private static final Expression RATE = new ColumnReference(2, DataType.ofNumeric(4, 3));
    private static final Expression DATE = new ColumnReference(3, DataType.DATE);
    private static final Expression TIMESTAMP = new ColumnReference(4, DataType.TIMESTAMP);
    private static final Expression SERIAL = new ColumnReference(5, DataType.TEXT);
    private static final Expression CATEGORY = new ColumnReference(6, DataType.TEXT);

    private EvaluatorBenchmark() {}

    public static void main(String[] arguments) {
        Random random = new Random(1);
        List<Batch> batches =
                Stream.generate(() -> createBatch(random)).limit(BATCH_COUNT).toList();
        for (int round = 0; round < 4; round++) {
            for (Map.Entry<String, Expression> entry : createExpressions().entrySet()) {
                double nanosPerRow = measureExpression(entry.getValue(), batches);
                if (round > 0) {
                    System.out.printf("%-50s %6.2f ns/row%n", entry.getKey(), nanosPerRow);
                }
            }
        }
    }

    private static Map<String, Expression> createExpressions() {
        Expression net = applyOperator(AMOUNT, "-", SpecialForms.createCoalesce(List.of(DISCOUNT, createInteger(0))));
        Expression isInPeriod = new And(List.of(
                applyOperator(DATE, "<", createLiteral("2024-06-01")),
                applyOperator(DATE, ">=", createLiteral("2024-02-01"))));
        Expression isLate = applyOperator(new Cast(TIMESTAMP, DataType.DATE, true), ">", DATE);
        return ImmutableMap.of(
                "amount * rate", applyOperator(AMOUNT, "*", RATE),
                "(amount - coalesce(discount, 0)) * (1 + rate)",
                        applyOperator(net, "*", applyOperator(createInteger(1), "+", RATE)),
                "CASE WHEN date in period THEN amount ELSE 0",
                        SpecialForms.createCase(List.of(new Case.Branch(isInPeriod, AMOUNT)), createInteger(0)),
                "CASE WHEN timestamp::date > date THEN 1 ELSE 0",
                        SpecialForms.createCase(List.of(new Case.Branch(isLate, createInteger(1))), createInteger(0)),
                "extract(month FROM date)",
                        FunctionRegistry.resolveFunction("extract", List.of(createLiteral("month"), DATE)),
                "amount / (1 + rate)", applyOperator(AMOUNT, "/", applyOperator(createInteger(1), "+", RATE)),
                "WHERE discount IS NULL OR discount >= 500",
                        new Or(List.of(new IsNull(DISCOUNT), applyOperator(DISCOUNT, ">=", createInteger(500)))),
                "WHERE serial NOT LIKE '%42'", applyOperator(SERIAL, "!~~", createLiteral("%42")),
                "WHERE serial LIKE '%12%34%'", applyOperator(SERIAL, "~~", createLiteral("%12%34%")),
                "WHERE category LIKE '%1%' (dictionary)", applyOperator(CATEGORY, "~~", createLiteral("%1%")));
    }

    private static double measureExpression(Expression expression, List<Batch> batches) {
        EvaluationContext context = () -> SessionValues.DEFAULT;
        Expression folded = ConstantFolder.foldConstants(expression, List.of(), context);
        Consumer<Batch> operation;
        if (expression.type().equals(DataType.BOOLEAN)) {
            operation = Filter.compile(folded, context)::selectRows;
        } else {
            operation = Evaluator.compile(folded, context)::evaluate;
        }
        long startNanos = System.nanoTime();
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            batches.forEach(operation);
        }
        return (double) (System.nanoTime() - startNanos) / PASS_COUNT / BATCH_COUNT / Batch.MAX_ROW_COUNT;
    }

    private static Batch createBatch(Random random) {
        int rowCount = Batch.MAX_ROW_COUNT;
        boolean[] nulls = new boolean[rowCount];
        VectorBuilder serials = new VectorBuilder(DataType.TEXT);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nulls[rowIndex] = random.nextInt(3) == 0;
            serials.appendValue("SC-" + random.nextInt(100_000_000));
        }
        return new Batch(
                rowCount,
                new LongVector(random.longs(rowCount, 0, 1_000_000).toArray(), null),
                new LongVector(random.longs(rowCount, 0, 100_000).toArray(), nulls),
                new LongVector(random.longs(rowCount, 0, 250).toArray(), null),
                new LongVector(random.longs(rowCount, 19_700, 20_100).toArray(), null),
                new LongVector(
                        random.longs(rowCount, 19_700 * MICROS_PER_DAY, 20_100 * MICROS_PER_DAY)
                                .toArray(),
                        nulls),
                serials.build(),
                new DictionaryVector(
                        random.ints(rowCount, 0, 8).toArray(), new Dictionary((TextVector) serials.build(), 8), null));
    }

    private static Expression applyOperator(Expression left, String symbol, Expression right) {
        return FunctionRegistry.resolveOperator(symbol, left, right);
    }

    private static Expression createInteger(long value) {
        return new Constant(value, DataType.INTEGER);
    }

    private static Expression createLiteral(String text) {
        return new Constant(text, DataType.UNKNOWN);
    }
}
