package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchSink;
import gangway.engine.memory.TaskResources;
import gangway.engine.operator.OutputOperator;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Hashes rows to so many workers that the output divides many batches together. */
class WideShuffleTest {
    private static final int[] WORKERS = IntStream.range(0, 50)
            .map(partition -> partition == 7 ? Partitioning.NO_WORKER : partition % 40)
            .toArray();

    @ParameterizedTest
    @EnumSource(TestHost.Mode.class)
    void routesRowsOfAllTypesAndEncodings(TestHost.Mode mode) {
        List<DataType> types = new ArrayList<>(TestRows.TYPES);
        types.addFirst(DataType.BIGINT);

        assertRouting(new TestHost(mode), types, TestRows.drawRows(new Random(mode.driverCount), types, 90_000, 3000));
    }

    @Test
    void routesRunsOfRowsWithDifferentNullColumns() {
        List<DataType> types =
                List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT, DataType.TEXT, TestRows.DECIMAL);
        Random random = new Random(1);
        List<List<Object>> rows = TestRows.createRows(
                200_000,
                rowIndex -> TestRows.createRow(IntStream.range(0, types.size())
                        .mapToObj(column -> ((rowIndex / 5000) >> column) % 2 == 0
                                ? TestRows.drawValue(random, types.get(column), 500)
                                : null)
                        .toArray()));

        assertRouting(new TestHost(TestHost.Mode.ONE_DRIVER), types, rows);
    }

    @Test
    void holdsFewRowsOfLongStrings() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        List<String> texts = List.of("a".repeat(1500), "b".repeat(15_000));

        assertRouting(
                host,
                List.of(DataType.BIGINT, DataType.TEXT),
                TestRows.createRows(30_000, rowIndex -> List.of(rowIndex, texts.get(rowIndex % 100 == 0 ? 1 : 0))));

        assertThat(host.memory.peakBytes).isBetween(1L << 20, 24L << 20);
    }

    @Test
    void keepsTheValueSetsOfAPartialAggregationInSeparatePages() {
        List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
        Vector values = new LongVector(LongStream.range(0, 100).toArray(), null);
        Vector nulls = ConstantVectors.getNulls(DataType.BIGINT);
        List<List<Boolean>> pageShapes = new ArrayList<>();
        BatchSink sink = (_, page) -> pageShapes.add(Arrays.stream(page.columns())
                .map(ConstantVectors::isConstantNull)
                .toList());
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        try (TaskResources resources = new TaskResources(host)) {
            Operator output = new OutputOperator(
                    types,
                    new Partitioning.Hash(List.of(0, 1), new int[] {0, 1}),
                    new Driver(new TestHost.TestDriver(), sink, resources, null, null));
            for (int count = 0; count < 3; count++) {
                output.processBatch(new Batch(100, values, nulls));
                output.processBatch(new Batch(100, nulls, values));
            }
            output.finish();
        }

        assertThat(pageShapes).hasSize(4).containsOnly(List.of(false, true), List.of(true, false));
    }

    private static void assertRouting(TestHost host, List<DataType> types, List<List<Object>> rows) {
        PlanNode table = host.addTable(types, rows);
        Map<Integer, List<List<Object>>> expected = rows.stream()
                .collect(Collectors.groupingBy(
                        row -> WORKERS[KeyHash.getPartition(KeyHash.hashValue(row.getFirst()), WORKERS.length)]));
        expected.remove(Partitioning.NO_WORKER);

        Map<Integer, List<List<Object>>> actual = host.runTask(table, new Partitioning.Hash(List.of(0), WORKERS));

        assertThat(actual.keySet()).isEqualTo(expected.keySet());
        actual.forEach((worker, received) -> TestRows.assertSameRowsInAnyOrder(received, expected.get(worker)));
    }
}
