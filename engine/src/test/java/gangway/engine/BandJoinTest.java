package gangway.engine;

import static gangway.expression.function.FunctionRegistry.resolveFunction;
import static gangway.expression.function.FunctionRegistry.resolveOperator;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.KeyHash;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.function.SpecialForms;
import gangway.expression.value.DateTimes;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins whose residual bounds a difference or a ratio of two columns. */
class BandJoinTest {
    private static final List<DataType> NUMBER_TYPES = List.of(
            DataType.INTEGER, DataType.BIGINT, DataType.ofNumeric(30, 2), DataType.ofNumeric(12, 1), DataType.DOUBLE);
    private static final List<DataType> TIME_TYPES = List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);
    private static final List<Double> EXTREME_DOUBLES = List.of(
            Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, 1e-300, 1e17, 1e17 + 16, 0x1p59);
    private static final long HALF_DAY_MICROS = Interval.MICROS_PER_DAY / 2;

    static IntStream generateSeeds() {
        return IntStream.range(0, 1500);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsAsTestingEveryPair(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<DataType> family = random.nextBoolean() ? NUMBER_TYPES : TIME_TYPES;
        DataType probeType = TestRows.drawElement(random, family);
        DataType buildType = random.nextBoolean() ? probeType : TestRows.drawElement(random, family);
        // An infinite value makes a subtraction fail. Beyond 2^53, a double cannot tell neighbors apart.
        boolean hasExtremes = random.nextInt(3) == 0;
        TestHost host = new TestHost(random.nextInt(8) == 0 ? TestHost.Mode.THREE_DRIVERS : TestHost.Mode.ONE_DRIVER);
        JoinType type = TestRows.drawElement(random, List.of(JoinType.values()));
        PlanNode.Join join = JoinTest.createJoin(
                type,
                addTable(host, random, probeType, 20, hasExtremes),
                addTable(host, random, buildType, 120, hasExtremes),
                type == JoinType.NULL_AWARE_MARK || random.nextBoolean()
                        ? List.of(new JoinKey(0, 0, false))
                        : List.of(),
                false);
        List<Expression> conjuncts = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            List<Expression> columns = List.of(new ColumnReference(1, probeType), new ColumnReference(3, buildType));
            columns = random.nextBoolean() ? columns : columns.reversed();
            Expression conjunct = family.equals(NUMBER_TYPES)
                    ? compareNumbers(random, columns.getFirst(), columns.getLast(), hasExtremes)
                    : compareTimes(random, columns.getFirst(), columns.getLast(), hasExtremes);
            conjuncts.add(ConstantFolder.foldConstants(conjunct, List.of(), () -> SessionValues.DEFAULT));
        }

        JoinTest.assertSameRowsAsWithoutSearch(host, join, Expressions.combineConjuncts(conjuncts));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsIfTheConditionDividesByAColumn(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        DataType probeType = TestRows.drawElement(random, NUMBER_TYPES);
        DataType buildType = random.nextBoolean() ? probeType : TestRows.drawElement(random, NUMBER_TYPES);
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode.Join join = JoinTest.createJoin(
                TestRows.drawElement(random, List.of(JoinType.INNER, JoinType.FULL, JoinType.ANTI)),
                addTable(host, random, probeType, 20, false),
                addTable(host, random, buildType, 120, false),
                List.of(),
                false);
        List<Expression> columns = List.of(new ColumnReference(1, probeType), new ColumnReference(3, buildType));
        columns = random.nextBoolean() ? columns : columns.reversed();
        Expression divisor = SpecialForms.createNullIf(
                random.nextInt(3) == 0 ? resolveFunction("abs", columns.subList(0, 1)) : columns.getFirst(),
                createInteger(0));
        Expression difference = resolveOperator("-", columns.getFirst(), columns.getLast());
        Expression ratio = resolveOperator("/", columns.getLast(), divisor);
        Expression quotient = switch (random.nextInt(5)) {
            case 0 -> ratio;
            case 1 -> resolveFunction("abs", List.of(resolveOperator("-", ratio, createInteger(1))));
            case 2 -> resolveOperator("/", resolveFunction("abs", List.of(difference)), divisor);
            case 3 -> resolveFunction("abs", List.of(resolveOperator("/", difference, divisor)));
            default -> resolveOperator("*", createInteger(-2), resolveOperator("/", difference, divisor));
        };
        Expression conjunct =
                compare(random, quotient, Constant.ofNumeric(BigDecimal.valueOf(random.nextInt(-8, 9) * 25L, 2)));

        JoinTest.assertSameRowsAsWithoutSearch(
                host, join, ConstantFolder.foldConstants(conjunct, List.of(), () -> SessionValues.DEFAULT));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void testsOnlyThePairsWithARatioInTheBand(int divisorColumn) {
        assertOnlyNeighborsAreTested(distance -> resolveOperator(
                "<",
                resolveOperator(
                        "/",
                        new Expression.Cast(distance, DataType.NUMERIC, true),
                        new ColumnReference(divisorColumn, DataType.BIGINT)),
                Constant.ofNumeric(new BigDecimal("0.00999"))));
    }

    @Test
    void testsOnlyThePairsInTheBand() {
        assertOnlyNeighborsAreTested(distance -> resolveOperator("<=", distance, createInteger(1)));
    }

    /**
     * Joins the numbers from 101 to 200 with each other by a {@code condition} on their distance. An earlier conjunct divides by zero
     * for each pair at a distance of 50, so the join must not test those.
     */
    private static void assertOnlyNeighborsAreTested(UnaryOperator<Expression> condition) {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode numbers =
                host.addTable(List.of(DataType.BIGINT), TestRows.createRows(100, index -> List.of(101 + index)));
        Expression difference =
                resolveOperator("-", new ColumnReference(0, DataType.BIGINT), new ColumnReference(1, DataType.BIGINT));
        Expression quotient =
                resolveOperator("/", createInteger(1), resolveOperator("-", difference, createInteger(50)));
        Expression residual = new Expression.And(List.of(
                resolveOperator("=", quotient, createInteger(0)),
                condition.apply(resolveFunction("abs", List.of(difference)))));

        assertThat(host.runPlan(new PlanNode.Join(
                        JoinType.INNER,
                        numbers,
                        numbers,
                        List.of(),
                        ConstantFolder.foldConstants(residual, List.of(), () -> SessionValues.DEFAULT),
                        List.of(0, 1))))
                .hasSize(298);
    }

    private static PlanNode addTable(TestHost host, Random random, DataType type, int rowCount, boolean hasExtremes) {
        return host.addTable(
                List.of(DataType.INTEGER, type),
                TestRows.createRows(
                        rowCount,
                        index -> TestRows.createRow(
                                index % 2,
                                random.nextInt(15) == 0
                                        ? null
                                        : drawValue(random, type, hasExtremes && random.nextInt(4) == 0))));
    }

    private static Object drawValue(Random random, DataType type, boolean isExtreme) {
        long number = random.nextLong(-12, 13);
        if (DateTimes.hasInfinity(type.kind()) && isExtreme) {
            return number < 0 ? DateTimes.NEGATIVE_INFINITY : DateTimes.INFINITY;
        }
        return switch (type.kind()) {
            case BIGINT -> isExtreme ? (1L << 59) + number : number;
            case NUMERIC ->
                BigDecimal.valueOf(5 * number, 1)
                        .add(BigDecimal.valueOf(isExtreme && type.precision() == 30 ? 1L << 59 : 0))
                        .setScale(type.scale());
            case DOUBLE -> isExtreme ? TestRows.drawElement(random, EXTREME_DOUBLES) : number / 10.0;
            case TIMESTAMP, TIMESTAMPTZ -> number * HALF_DAY_MICROS + random.nextInt(-1, 2);
            default -> number;
        };
    }

    private static Expression compareNumbers(Random random, Expression left, Expression right, boolean hasExtremes) {
        Expression constant = random.nextBoolean()
                ? createInteger(random.nextInt(-3, 6))
                : Constant.ofNumeric(BigDecimal.valueOf(random.nextInt(-10, 30) * 5L, random.nextInt(1, 4)));
        Expression difference = resolveOperator(random.nextInt(5) == 0 ? "+" : "-", left, right);
        return switch (random.nextInt(hasExtremes ? 7 : 8)) {
            case 0 -> compare(random, difference, constant);
            case 1 -> compare(random, resolveFunction("abs", List.of(difference)), constant);
            case 2 -> compare(random, left, resolveOperator(random.nextBoolean() ? "+" : "-", right, constant));
            case 3 -> compare(random, left, resolveOperator("*", right, constant));
            case 4 ->
                compare(random, resolveFunction("abs", List.of(difference)), resolveOperator("*", constant, left));
            case 5 -> compare(random, resolveOperator("/", difference, createInteger(3)), constant);
            case 6 ->
                compare(
                        random,
                        resolveOperator(
                                "/",
                                resolveFunction("abs", List.of(difference)),
                                createInteger(random.nextBoolean() ? 3 : -3)),
                        constant);
            default ->
                compare(
                        random,
                        new Expression.Cast(difference, TestRows.drawElement(random, NUMBER_TYPES), true),
                        constant);
        };
    }

    private static Expression compareTimes(Random random, Expression left, Expression right, boolean hasExtremes) {
        Expression interval = new Constant(
                new Interval(
                        random.nextInt(9) == 0 ? 1 : 0, random.nextInt(-1, 3), random.nextInt(-2, 3) * HALF_DAY_MICROS),
                DataType.INTERVAL);
        Expression days = createInteger(random.nextInt(-3, 6));
        if (hasExtremes || random.nextInt(3) == 0) {
            Expression shift = right.type().kind() == TypeKind.DATE && random.nextBoolean() ? days : interval;
            return compare(random, left, resolveOperator(random.nextBoolean() ? "+" : "-", right, shift));
        }
        Expression difference = random.nextInt(4) == 0
                ? resolveOperator(
                        "-",
                        new Expression.Cast(left, DataType.DATE, true),
                        new Expression.Cast(right, DataType.DATE, true))
                : resolveOperator("-", left, right);
        if (difference.type().kind() != TypeKind.INTERVAL) {
            return compare(
                    random, random.nextBoolean() ? difference : resolveFunction("abs", List.of(difference)), days);
        }
        Expression seconds = createInteger(random.nextInt(-2, 8) * 43_200L);
        return switch (random.nextInt(4)) {
            case 2 ->
                compare(
                        random,
                        resolveOperator(
                                "/",
                                resolveFunction("date_part", List.of(new Constant("epoch", DataType.TEXT), difference)),
                                createInteger(86_400)),
                        days);
            case 0 -> compare(random, difference, interval);
            case 1 -> compare(random, resolveFunction("abs", List.of(extractEpoch(difference))), seconds);
            default -> compare(random, resolveOperator("-", extractEpoch(left), extractEpoch(right)), seconds);
        };
    }

    private static Expression extractEpoch(Expression value) {
        return resolveFunction("extract", List.of(new Constant("epoch", DataType.TEXT), value));
    }

    private static Expression compare(Random random, Expression left, Expression right) {
        String symbol = TestRows.drawElement(random, List.of("<", "<=", "<=", ">", ">=", "=", "<>"));
        return random.nextBoolean() ? resolveOperator(symbol, left, right) : resolveOperator(symbol, right, left);
    }

    private static Constant createInteger(long value) {
        return new Constant(value, DataType.INTEGER);
    }
}
