package gangway.engine;

import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares percentiles and distinct aggregates of large groups with a sort, in memory and after the fallback to disk. */
class BufferedAggregateTest {
    private static final int GROUP = 0;
    private static final int FRACTION = 1;
    private static final int VALUE = 2;

    @ParameterizedTest
    @EnumSource
    void matchesSortedValues(TestHost.Mode mode) {
        Random random = new Random(1);
        // The groups have from one distinct value up to nearly unique ones.
        List<List<Object>> rows = TestRows.createRows(250_000, index -> {
            long group = index % 5;
            double value = random.nextInt(1 << (5 * group)) - 10;
            return TestRows.createRow(group, (double) group / 4, index % 11 == 0 ? null : value);
        });
        List<List<Object>> expected = new ArrayList<>();
        TestRows.groupRows(rows, List.of(GROUP)).forEach((key, groupRows) -> {
            List<Double> values = groupRows.stream()
                    .map(row -> (Double) row.get(VALUE))
                    .filter(Objects::nonNull)
                    .sorted()
                    .toList();
            double fraction = (Double) groupRows.getFirst().get(FRACTION);
            double position = fraction * (values.size() - 1);
            double lower = values.get((int) position);
            expected.add(List.of(
                    key.getFirst(),
                    lower + (position % 1) * (values.get((int) Math.ceil(position)) - lower),
                    values.reversed().get((int) Math.max(0, Math.ceil(fraction * values.size()) - 1)),
                    values.stream().distinct().reduce(0.0, Double::sum)));
        });
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(List.of(DataType.BIGINT, DataType.DOUBLE, DataType.DOUBLE), rows);
        List<AggregateCall> calls = List.of(
                createPercentile(AggregateFunction.PERCENTILE_CONT, false),
                createPercentile(AggregateFunction.PERCENTILE_DISC, true),
                new AggregateCall(
                        AggregateFunction.SUM,
                        List.of(VALUE),
                        List.of(DataType.DOUBLE),
                        true,
                        AggregateCall.NO_FILTER,
                        List.of(),
                        DataType.DOUBLE));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(AggregationTest.createSingleStep(input, List.of(GROUP), calls)), expected);
        host.assertSpilledOnlyWithoutMemory();
    }

    private static AggregateCall createPercentile(AggregateFunction function, boolean isDescending) {
        return new AggregateCall(
                function,
                List.of(VALUE, FRACTION),
                List.of(DataType.DOUBLE, DataType.DOUBLE),
                false,
                AggregateCall.NO_FILTER,
                List.of(new SortKey(VALUE, isDescending, false)),
                DataType.DOUBLE);
    }
}
