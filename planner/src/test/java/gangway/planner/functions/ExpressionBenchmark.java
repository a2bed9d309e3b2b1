package gangway.planner.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.sun.management.ThreadMXBean;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.evaluation.Filter;
import gangway.expression.value.DateTimes;
import gangway.planner.TestExpressions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Prints the CPU time and the allocation per row of each line of {@code benchmark_expressions.txt} that matches the optional
 * regular expression in the first argument. One thread evaluates 16 batches that stay in the cache.
 */
final class ExpressionBenchmark {
    private static final int BATCH_COUNT = 16;
    private static final int ROUND_COUNT = 3;
    private static final long MEASUREMENT_NANOS = 60_000_000;
    static final EvaluationContext CONTEXT = () -> SessionValues.DEFAULT;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final List<String> COMMON_WORDS = Splitter.on(' ')
            .splitToList(
                    "Parcel pallet arrived at the depot from Kraków Zürich Leeds and was loaded by driver on time with all papers signed for gate");
    private static final List<String> RARE_WORDS = List.of("Damaged", "damaged seal", "late", "INV-2041,");

    private record Column(String name, DataType type, Function<Random, Object> generator) {}

    private static final List<Column> COLUMNS = List.of(
            new Column("id", DataType.BIGINT, random -> random.nextLong(1L << 40)),
            new Column("quantity", DataType.INTEGER, random -> random.nextLong(1, 100)),
            new Column(
                    "amount", DataType.ofNumeric(12, 2), random -> BigDecimal.valueOf(random.nextLong(1_000_000), 2)),
            new Column(
                    "discount",
                    DataType.ofNumeric(12, 2),
                    random -> random.nextInt(3) == 0 ? null : BigDecimal.valueOf(random.nextLong(100_000), 2)),
            new Column(
                    "rate",
                    DataType.ofNumeric(12, 6),
                    random -> BigDecimal.valueOf(random.nextLong(100_000, 2_000_000), 6)),
            new Column("tax", DataType.ofNumeric(4, 3), random -> BigDecimal.valueOf(random.nextLong(250), 3)),
            new Column(
                    "price",
                    DataType.NUMERIC,
                    random -> random.nextInt(20) == 0
                            ? null
                            : BigDecimal.valueOf(random.nextLong(100_000), random.nextInt(3))),
            new Column("weight", DataType.DOUBLE, random -> random.nextDouble(1000)),
            new Column("ship_date", DataType.DATE, random -> random.nextLong(19_700, 20_100)),
            new Column(
                    "scan_time",
                    DataType.TIMESTAMP,
                    random -> random.nextLong(19_700 * DateTimes.MICROS_PER_DAY, 20_100 * DateTimes.MICROS_PER_DAY)),
            new Column("serial", DataType.TEXT, random -> "SC-" + random.nextInt(100_000_000)),
            new Column("remark", DataType.TEXT, ExpressionBenchmark::createRemark),
            new Column(
                    "document",
                    DataType.of(TypeKind.JSONB),
                    random ->
                            "{\"note\": \"%s\", \"size\": {\"unit\": \"kg\", \"value\": %s}, \"carrier\": \"c%s\", \"priority\": false}"
                                    .formatted(createRemark(random), random.nextInt(900), random.nextInt(50))),
            new Column(
                    "category",
                    DataType.TEXT,
                    random -> random.nextInt(20) == 0 ? null : "type " + random.nextInt(100)));

    private ExpressionBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        List<String> expressions = readExpressions().stream()
                .filter(Pattern.compile(arguments.length == 0 ? "" : arguments[0])
                        .asPredicate())
                .toList();
        Random random = new Random(1);
        List<Batch> batches =
                Stream.generate(() -> createBatch(random)).limit(BATCH_COUNT).toList();
        // The first rounds compile the kernels, and give their call sites the type profiles of a server.
        for (int round = 1; round <= ROUND_COUNT; round++) {
            for (String sql : expressions) {
                String result = measureExpression(analyzeExpression(sql), batches);
                if (round == ROUND_COUNT) {
                    System.out.println(result + "  " + sql);
                }
            }
        }
    }

    static List<String> readExpressions() throws IOException {
        return Resources.readLines(Resources.getResource("benchmark_expressions.txt"), UTF_8);
    }

    /** Each evaluator gets every batch once, so that no cache has seen a row before. */
    private static String measureExpression(Expression expression, List<Batch> batches) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        double rowCount = 0;
        while (THREADS.getCurrentThreadCpuTime() - startNanos < MEASUREMENT_NANOS) {
            if (expression.type().equals(DataType.BOOLEAN)) {
                batches.forEach(Filter.compile(expression, CONTEXT)::selectRows);
            } else {
                batches.forEach(Evaluator.compile(expression, CONTEXT)::evaluate);
            }
            rowCount += BATCH_COUNT * Batch.MAX_ROW_COUNT;
        }
        return "%8.1f ns %6.0f B"
                .formatted(
                        (THREADS.getCurrentThreadCpuTime() - startNanos) / rowCount,
                        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / rowCount);
    }

    static Expression analyzeExpression(String sql) {
        String query = sql;
        for (int index = 0; index < COLUMNS.size(); index++) {
            query = query.replaceAll("\\b" + COLUMNS.get(index).name + "\\b", "\\$" + (index + 1));
        }
        return TestExpressions.analyzeExpression(query, Lists.transform(COLUMNS, Column::type), CONTEXT);
    }

    /** The last column has a dictionary of eight entries. */
    static Batch createBatch(Random random) {
        Vector[] vectors = new Vector[COLUMNS.size()];
        for (int index = 0; index < vectors.length; index++) {
            VectorBuilder builder = new VectorBuilder(COLUMNS.get(index).type);
            while (builder.getRowCount() < Batch.MAX_ROW_COUNT) {
                builder.appendValue(COLUMNS.get(index).generator.apply(random));
            }
            vectors[index] = builder.build();
        }
        TextVector categories = (TextVector) vectors[vectors.length - 1];
        vectors[vectors.length - 1] = new DictionaryVector(
                random.ints(Batch.MAX_ROW_COUNT, 0, 8).toArray(), new Dictionary(categories, 8), categories.nulls());
        return new Batch(Batch.MAX_ROW_COUNT, vectors);
    }

    /** Returns about 80 bytes, which are not ASCII in most rows. */
    private static String createRemark(Random random) {
        return Stream.generate(() -> random.nextInt(50) == 0 ? RARE_WORDS : COMMON_WORDS)
                .map(words -> words.get(random.nextInt(words.size())))
                .limit(random.nextInt(8, 20))
                .collect(Collectors.joining(" "));
    }
}
