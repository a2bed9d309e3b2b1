package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are PostgreSQL's. */
class AggregateFunctionTest {
    private static final int Y = 0;
    private static final int X = 1;
    private static final int FRACTION = 2;
    private static final int DECIMAL_Y = 3;

    private final TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);

    @ParameterizedTest
    @CsvSource({
        "VAR_SAMP, 1, 33.426024955436716",
        "VAR_POP, 1, 32.44290657439446",
        "STDDEV_SAMP, 1, 5.781524449090976",
        "STDDEV_POP, 1, 5.695867499722449",
        "CORR, 2, 0.09611212356920956",
        "COVAR_POP, 2, 6.535714285714287",
        "COVAR_SAMP, 2, 6.7777777777777795",
        "REGR_AVGX, 2, 20.357142857142858",
        "REGR_AVGY, 2, 9",
        "REGR_COUNT, 2, 28",
        "REGR_INTERCEPT, 2, 8.060777957860616",
        "REGR_R2, 2, 0.009237540296983007",
        "REGR_SLOPE, 2, 0.04613722312263643",
        "REGR_SXX, 2, 3966.4285714285716",
        "REGR_SXY, 2, 183",
        "REGR_SYY, 2, 914"
    })
    void mergesStatisticsOfFloats(AggregateFunction function, int argumentCount, double expected) {
        AggregateCall call = new AggregateCall(
                function,
                List.of(Y, X).subList(0, argumentCount),
                Collections.nCopies(argumentCount, DataType.DOUBLE),
                function == AggregateFunction.REGR_COUNT ? DataType.BIGINT : DataType.DOUBLE);

        Number result = (Number) computeValue(AggregationTest.createTwoSteps(addSamples(), List.of(), List.of(call)));

        assertThat(result.doubleValue() / expected).isBetween(1 - 1e-13, 1 + 1e-13);
    }

    @ParameterizedTest
    @CsvSource({"VAR_SAMP, 33.4260249554367201", "STDDEV_POP, 5.6958674997224491"})
    void mergesStatisticsOfNumerics(AggregateFunction function, BigDecimal expected) {
        AggregateCall call =
                new AggregateCall(function, List.of(DECIMAL_Y), List.of(TestRows.DECIMAL), DataType.NUMERIC);

        assertThat(computeValue(AggregationTest.createTwoSteps(addSamples(), List.of(), List.of(call))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "PERCENTILE_CONT, false, 6",
        "PERCENTILE_CONT, true, 11.370000000000003",
        "PERCENTILE_DISC, false, 6",
        "PERCENTILE_DISC, true, 12",
        "MODE, false, 8",
        "MODE, true, 18"
    })
    void computesOrderedSetFunctions(AggregateFunction function, boolean isDescending, double expected) {
        List<Integer> arguments = function == AggregateFunction.MODE ? List.of(Y) : List.of(Y, FRACTION);
        AggregateCall call = new AggregateCall(
                function,
                arguments,
                Collections.nCopies(arguments.size(), DataType.DOUBLE),
                false,
                AggregateCall.NO_FILTER,
                List.of(new SortKey(Y, isDescending, isDescending)),
                DataType.DOUBLE);

        assertThat((Double) computeValue(AggregationTest.createSingleStep(addSamples(), List.of(), List.of(call))))
                .isBetween(expected - 1e-13, expected + 1e-13);
    }

    @Test
    void putsEachRowsDelimiterBeforeItsValue() {
        List<DataType> types = List.of(DataType.TEXT, DataType.TEXT);
        PlanNode input = host.addTable(
                types,
                List.of(
                        List.of("b", "+"),
                        TestRows.createRow(null, "?"),
                        List.of("a", "-"),
                        TestRows.createRow("c", null)));
        AggregateCall call = new AggregateCall(
                AggregateFunction.STRING_AGG,
                List.of(0, 1),
                types,
                false,
                AggregateCall.NO_FILTER,
                List.of(new SortKey(0, false, false)),
                DataType.TEXT);

        assertThat(computeValue(AggregationTest.createSingleStep(input, List.of(), List.of(call))))
                .isEqualTo("a+bc");
    }

    private Object computeValue(PlanNode plan) {
        return Iterables.getOnlyElement(host.runPlan(plan)).getFirst();
    }

    /** Each branch of the union has its own partial aggregation, so the final step merges three states. */
    private PlanNode addSamples() {
        List<DataType> types = List.of(DataType.DOUBLE, DataType.DOUBLE, DataType.DOUBLE, TestRows.DECIMAL);
        List<List<Object>> rows = TestRows.createRows(40, index -> {
            Double y = index % 7 == 0 ? null : Double.valueOf((double) (index * index % 23));
            Double x = index % 5 == 0 ? null : Double.valueOf((double) index);
            return TestRows.createRow(
                    y, x, 0.37, y == null ? null : BigDecimal.valueOf(y).setScale(2));
        });
        return new PlanNode.UnionAll(Lists.partition(rows, 15).stream()
                .map(part -> host.addTable(types, part))
                .toList());
    }
}
