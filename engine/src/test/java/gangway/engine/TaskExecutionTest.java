package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.Partitioning;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ShardRule;
import gangway.plan.node.SortKey;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TaskExecutionTest {
    private static final Expression NUMBER = new Expression.ColumnReference(0, DataType.BIGINT);

    private final TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS_SPILLING);

    @Test
    void projectsTheRowsThatPassAFilter() {
        PlanNode filter = new PlanNode.Filter(
                addNumbers(5000), new Expression.Comparison(ComparisonOperator.LESS, NUMBER, createConstant(3000)));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(new PlanNode.Project(filter, List.of(new Expression.ColumnReference(1, DataType.TEXT)))),
                TestRows.createRows(3000, index -> List.of("name" + index % 50)));
    }

    @Test
    void stopsReadingWhenALimitIsReached() {
        assertThat(host.runPlan(new PlanNode.Limit(addNumbers(100_000), 7, 10))).hasSize(10);
        assertThat(host.readRowCount).hasValueLessThan(20_000);
    }

    @Test
    void stopsAnUnboundedSeriesWhenALimitIsReached() {
        PlanNode series = new PlanNode.ProjectSet(
                new PlanNode.ValuesList(List.of(), List.of(List.of())),
                List.of(createSeries(createConstant(Long.MAX_VALUE))));

        assertThat(host.runPlan(new PlanNode.Limit(series, 4000, 2))).containsExactly(List.of(4001L), List.of(4002L));
    }

    @Test
    void padsTheShorterSetReturningCall() {
        PlanNode values = new PlanNode.ValuesList(
                List.of(DataType.BIGINT), List.of(List.of(createConstant(0)), List.of(createConstant(2))));

        assertThat(host.runPlan(new PlanNode.ProjectSet(
                        values, List.of(createSeries(NUMBER), createSeries(createConstant(1))))))
                .containsExactly(
                        TestRows.createRow(0L, null, 1L), List.of(2L, 1L, 1L), TestRows.createRow(2L, 2L, null));
    }

    @Test
    void expandsEachRowOfAUnionOncePerProjection() {
        PlanNode union = new PlanNode.UnionAll(List.of(addNumbers(1), addNumbers(0), addNumbers(2)));

        assertThat(host.runPlan(new PlanNode.Expand(union, List.of(List.of(NUMBER), List.of(createConstant(9))))))
                .map(List::getFirst)
                .containsExactlyInAnyOrder(0L, 0L, 1L, 9L, 9L, 9L);
    }

    @Test
    void routesRowsByKeyHashAndDiscardsPartitionsWithoutAWorker() {
        int[] workers = {4, Partitioning.NO_WORKER, 0, 4, 2};
        Map<Integer, List<List<Object>>> expected = host.runPlan(addNumbers(20_000)).stream()
                .collect(Collectors.groupingBy(row -> workers[
                        KeyHash.getPartition(
                                KeyHash.combineHashes(KeyHash.hashValue(row.get(1)), KeyHash.hashValue(row.get(0))),
                                workers.length)]));

        Map<Integer, List<List<Object>>> actual =
                host.runTask(addNumbers(20_000), new Partitioning.Hash(List.of(1, 0), workers));

        assertThat(actual.keySet()).containsExactlyInAnyOrder(0, 2, 4);
        actual.forEach((worker, rows) -> TestRows.assertSameRowsInAnyOrder(rows, expected.get(worker)));
    }

    @Test
    void routesRowsToTheWorkerOfTheirShard() {
        PlanNode assigned = new PlanNode.AssignShard(addNumbers(1000), new ShardRule.ByKey(List.of(0), 3));

        Map<Integer, List<List<Object>>> actual =
                host.runTask(assigned, new Partitioning.ByShard(2, new int[] {10, 11, 12}));

        assertThat(Iterables.concat(actual.values())).hasSize(1000);
        actual.forEach((worker, rows) -> assertThat(rows)
                .allMatch(row -> row.get(2).equals(worker - 10L)
                        && KeyHash.getPartition(KeyHash.hashValue(row.get(0)), 3) == worker - 10));
    }

    @Test
    void failsAndReleasesEverythingWhenTheDiskQuotaIsExceeded() {
        host.disk.hardLimit = 100_000;
        PlanNode sort = new PlanNode.Sort(addNumbers(200_000), List.of(new SortKey(1, false, false)));

        assertThatThrownBy(() -> host.runPlan(sort))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState()).isEqualTo(SqlState.DISK_FULL));
    }

    @Test
    void succeedsWhenOtherQueriesHoldAllMemory() {
        host.memory.hardLimit = 0;
        PlanNode groups = AggregationTest.createTwoSteps(addNumbers(30_000), List.of(0, 1), List.of());
        PlanNode join = new PlanNode.Join(
                JoinType.INNER, addNumbers(40_000), groups, List.of(new JoinKey(0, 0, false)), null, List.of(0, 3));

        TestRows.assertSameRows(
                host.runPlan(new PlanNode.Sort(join, List.of(new SortKey(0, false, false)))),
                TestRows.createRows(30_000, index -> List.of(index, "name" + index % 50)));
    }

    private PlanNode addNumbers(int rowCount) {
        return host.addTable(
                List.of(DataType.BIGINT, DataType.TEXT),
                TestRows.createRows(rowCount, index -> List.of(index, "name" + index % 50)));
    }

    private static Expression createConstant(long value) {
        return new Expression.Constant(value, DataType.BIGINT);
    }

    private static Expression.Call createSeries(Expression end) {
        return (Expression.Call) FunctionRegistry.resolveFunction("generate_series", List.of(createConstant(1), end));
    }
}
