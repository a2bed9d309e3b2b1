package gangway.expression.value;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.VectorBuilder;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.kernel.ArithmeticOperator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares 128-bit arithmetic with {@code BigDecimal}, on random operands near powers of two, powers of ten and ties. */
class DecimalArithmeticTest {
    private static final int CASE_COUNT = Integer.getInteger("gangway.decimal.cases", 100_000);

    private final Random random = new Random(1);

    @Test
    void addsAndMultipliesExactly() {
        assertAgreement(Decimal::add, BigDecimal::add);
        assertAgreement(Decimal::subtract, BigDecimal::subtract);
        assertAgreement(Decimal::multiply, BigDecimal::multiply);
    }

    @Test
    void dividesWithTheScaleOfPostgres() {
        assertAgreement(Numerics::divide, Numerics::divide);
    }

    @ParameterizedTest
    @EnumSource(names = {"HALF_UP", "DOWN", "FLOOR", "CEILING"})
    void roundsToAnyScale(RoundingMode mode) {
        assertAgreement(
                (value, other) -> value.roundToScale(other.getScale(), mode),
                (value, other) -> value.setScale(other.scale(), mode));
    }

    @Test
    void convertsToAndFromTheNearestDouble() {
        VectorBuilder numerics = new VectorBuilder(DataType.NUMERIC);
        for (int index = 0; index < CASE_COUNT; index++) {
            BigDecimal value = drawValue();
            double expected = value.doubleValue();
            assertThat(Floats.convertFromDecimal(toDecimal(value)))
                    .as("%s", value)
                    .isEqualTo(expected);
            numerics.clear();
            Floats.appendAsNumeric(expected, numerics);
            assertThat(Values.getValue(DataType.NUMERIC, numerics.build(), 0))
                    .as("%s", expected)
                    .isEqualTo(Floats.convertToNumeric(expected, TypeKind.DOUBLE));
        }
    }

    /** Each batch repeats one row, so that a row which needs the boxed fallback does not take the others along. */
    @ParameterizedTest
    @EnumSource
    void evaluatesAndRoundsVectorsExactly(ArithmeticOperator operator) {
        for (int index = 0; index < CASE_COUNT / 2; index++) {
            List<BigDecimal> row = List.of(drawValue(), drawValue());
            if (row.getLast().signum() == 0) {
                continue;
            }
            List<DataType> types = row.stream()
                    .map(value -> random.nextInt(4) == 0
                            ? DataType.NUMERIC
                            : Constant.ofNumeric(value).type())
                    .toList();
            Expression call = FunctionRegistry.resolveOperator(
                    operator.getSymbol(),
                    new ColumnReference(0, types.getFirst()),
                    new ColumnReference(1, types.getLast()));
            Expression rounded = new Cast(call, DataType.ofNumeric(DataType.UNSPECIFIED, random.nextInt(8)), true);
            BigDecimal expected = operator.applyToNumerics(row.getFirst(), row.getLast());
            Batch results = Evaluator.compileAll(List.of(call, rounded), () -> SessionValues.DEFAULT)
                    .evaluateAll(Batch.fromRows(types, List.of(row, row)));
            assertThat(results.toRows(List.of(call.type(), rounded.type())).getFirst())
                    .as("%s", row)
                    .containsExactly(expected, Numerics.applyModifiers(expected, rounded.type()));
        }
    }

    /** The limit is the quotient itself, or differs from it only in a late digit. */
    @ParameterizedTest
    @ValueSource(strings = {"<", "<=", "=", "<>", ">"})
    void comparesQuotientsExactly(String operator) {
        List<DataType> types = List.of(
                DataType.ofNumeric(DataType.UNSPECIFIED, 2),
                DataType.ofNumeric(DataType.UNSPECIFIED, 1),
                DataType.NUMERIC);
        List<List<BigDecimal>> rows = new ArrayList<>();
        List<List<Object>> expected = new ArrayList<>();
        for (int index = 0; index < Batch.MAX_ROW_COUNT; index++) {
            BigDecimal dividend = drawFactor(2, 40);
            BigDecimal divisor = drawFactor(1, 20);
            BigDecimal quotient = ArithmeticOperator.DIVIDE.applyToNumerics(dividend, divisor);
            BigDecimal limit = quotient.round(new MathContext(random.nextInt(14, 22)));
            rows.add(List.of(dividend, divisor, limit));
            expected.add(List.of(
                    ComparisonOperator.findBySymbol(operator).orElseThrow().acceptsOrder(quotient.compareTo(limit))));
        }
        Expression comparison = FunctionRegistry.resolveOperator(
                operator,
                FunctionRegistry.resolveOperator(
                        "/", new ColumnReference(0, types.get(0)), new ColumnReference(1, types.get(1))),
                new ColumnReference(2, types.get(2)));

        Batch results = Evaluator.compileAll(List.of(comparison), () -> SessionValues.DEFAULT)
                .evaluateAll(Batch.fromRows(types, rows));

        assertThat(results.toRows(List.of(DataType.BOOLEAN))).isEqualTo(expected);
    }

    /** Short operands make many results exact ties or whole numbers, and the large ones exceed the digits of a double. */
    @ParameterizedTest
    @CsvSource({"round, HALF_UP", "trunc, DOWN", "floor, FLOOR", "ceil, CEILING"})
    void roundsChainsOfProductsAndQuotientsExactly(String function, RoundingMode mode) {
        for (int index = 0; index < CASE_COUNT / 200; index++) {
            int[] scales = random.ints(random.nextInt(1, 7), 0, 7).toArray();
            List<DataType> types = Arrays.stream(scales)
                    .mapToObj(scale ->
                            random.nextInt(5) == 0 ? DataType.NUMERIC : DataType.ofNumeric(DataType.UNSPECIFIED, scale))
                    .toList();
            int maxBitCount = random.nextInt(4) == 0 ? 70 : 20;
            List<List<BigDecimal>> rows = Stream.generate(() -> Arrays.stream(scales)
                            .mapToObj(scale -> drawFactor(scale, maxBitCount))
                            .toList())
                    .limit(100)
                    .toList();
            BigDecimal[] products = rows.stream().map(List::getFirst).toArray(BigDecimal[]::new);
            Expression product = new ColumnReference(0, types.getFirst());
            for (int column = 1; column < scales.length; column++) {
                ArithmeticOperator operator =
                        random.nextInt(3) == 0 ? ArithmeticOperator.DIVIDE : ArithmeticOperator.MULTIPLY;
                product = FunctionRegistry.resolveOperator(
                        operator.getSymbol(), product, new ColumnReference(column, types.get(column)));
                for (int rowIndex = 0; rowIndex < products.length; rowIndex++) {
                    products[rowIndex] = operator.applyToNumerics(
                            products[rowIndex], rows.get(rowIndex).get(column));
                }
            }
            long scale = mode == RoundingMode.HALF_UP || mode == RoundingMode.DOWN ? random.nextInt(-1, 9) : 0;
            Expression rounded = FunctionRegistry.resolveFunction(
                    function, scale == 0 ? List.of(product) : List.of(product, new Constant(scale, DataType.INTEGER)));

            Batch results = Evaluator.compileAll(List.of(product, rounded), () -> SessionValues.DEFAULT)
                    .evaluateAll(Batch.fromRows(types, rows));

            assertThat(results.toRows(List.of(product.type(), rounded.type())))
                    .as("%s of %s", rounded, rows)
                    .isEqualTo(Arrays.stream(products)
                            .map(value -> List.of(value, Numerics.roundToScale(value, scale, mode)))
                            .toList());
        }
    }

    private BigDecimal drawFactor(int scale, int maxBitCount) {
        BigInteger magnitude = random.nextBoolean()
                ? new BigInteger(random.nextInt(maxBitCount), random).add(BigInteger.ONE)
                : BigInteger.TEN.pow(random.nextInt(scale + 1)).multiply(BigInteger.valueOf(random.nextInt(1, 9)));
        return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), scale);
    }

    private void assertAgreement(BiPredicate<Decimal, Decimal> operation, BinaryOperator<BigDecimal> reference) {
        int computedCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            BigDecimal left = drawValue();
            BigDecimal right = drawValue();
            Decimal result = toDecimal(left);
            if (operation.test(result, toDecimal(right))) {
                assertThat(result.toBigDecimal()).as("%s and %s", left, right).isEqualTo(reference.apply(left, right));
                computedCount++;
            }
        }
        assertThat(computedCount).isGreaterThan(CASE_COUNT / 2);
    }

    private static Decimal toDecimal(BigDecimal value) {
        Decimal decimal = new Decimal();
        assertThat(decimal.setValue(value)).isTrue();
        return decimal;
    }

    private BigDecimal drawValue() {
        int bitCount = random.nextInt(random.nextBoolean() ? 70 : 126);
        BigInteger magnitude = switch (random.nextInt(5)) {
            case 0 -> BigInteger.ONE.shiftLeft(bitCount);
            case 1 -> BigInteger.TEN.pow(bitCount * 3 / 10);
            case 2 -> BigInteger.TEN.pow(bitCount / 4).multiply(BigInteger.valueOf(5L * random.nextInt(2000)));
            default -> new BigInteger(bitCount + 1, random);
        };
        BigInteger unscaled = magnitude.add(BigInteger.valueOf(random.nextInt(-1, 2)));
        return new BigDecimal(
                random.nextBoolean() ? unscaled : unscaled.negate(),
                random.nextInt(random.nextInt(8) == 0 ? Decimal.MAX_SCALE + 1 : 21));
    }
}
