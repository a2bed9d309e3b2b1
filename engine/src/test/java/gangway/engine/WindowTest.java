package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class WindowTest {
    private static final int ORDER_COLUMN = ReferenceAggregates.INTEGER_COLUMN;
    private static final int TEXT_COLUMN = ReferenceAggregates.TEXT_COLUMN;
    /** Holds {@link #CONSTANT} in every row. */
    private static final int CONSTANT_COLUMN = TestRows.TYPES.size();

    private static final int CONSTANT = 3;

    static IntStream generateSeeds() {
        return IntStream.range(0, 150);
    }

    /** One driver keeps the input order among peers, which makes {@code ROWS} frames deterministic. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesTheDefinitionsOnRandomInput(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<List<Object>> rows = TestRows.drawRows(
                        random, TestRows.TYPES, random.nextInt(90), TestRows.drawElement(random, List.of(4, 25)))
                .stream()
                .map(row -> TestRows.concatenateRows(row, List.of((long) CONSTANT)))
                .toList();
        List<Integer> partitionColumns =
                random.ints(random.nextInt(2), 1, TestRows.TYPES.size()).boxed().toList();
        SortKey key = new SortKey(ORDER_COLUMN, random.nextBoolean(), random.nextBoolean());
        WindowFrame frame = drawFrame(random);
        List<WindowCall> calls = new ArrayList<>(List.of(
                new WindowCall.Aggregated(ReferenceAggregates.drawCall(random), frame),
                new WindowCall.Aggregated(
                        new AggregateCall(
                                AggregateFunction.ARRAY_AGG,
                                List.of(TEXT_COLUMN),
                                List.of(DataType.TEXT),
                                DataType.ofArray(DataType.TEXT)),
                        frame)));
        Arrays.stream(WindowFunction.values()).forEach(function -> calls.add(createBuiltin(function, frame)));
        List<List<Object>> expected = new ArrayList<>();
        for (List<List<Object>> partition :
                TestRows.groupRows(rows, partitionColumns).values()) {
            ReferencePartition reference = new ReferencePartition(partition, key);
            IntStream.range(0, partition.size())
                    .forEach(rowIndex -> expected.add(reference.computeRow(calls, frame, rowIndex)));
        }
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode input = host.addTable(Columns.concatenateTypes(TestRows.TYPES, List.of(DataType.INTEGER)), rows);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(new PlanNode.Window(input, partitionColumns, List.of(key), calls)), expected);
    }

    /** The sum of a frame has the greatest scale of its values. One seed in four has a value that leaves no room for a sum in 64 bits. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsTheScaleOfEachMovingSum(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        int width = random.nextInt(60);
        List<BigDecimal> values = new ArrayList<>();
        for (int index = 0, rowCount = random.nextInt(1, 3000); index < rowCount; index++) {
            BigDecimal value =
                    BigDecimal.valueOf(random.nextInt(-9, 10), random.nextInt(40) == 0 ? random.nextInt(5) : 0);
            values.add(random.nextInt(3) == 0 ? null : value);
        }
        if (seed % 4 == 0) {
            values.set(random.nextInt(values.size()), BigDecimal.valueOf(Long.MAX_VALUE >> random.nextInt(24)));
        }
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode input = host.addTable(
                List.of(DataType.INTEGER, DataType.NUMERIC),
                TestRows.createRows(values.size(), index -> Arrays.asList(index, values.get((int) index))));
        WindowCall sum = new WindowCall.Aggregated(
                new AggregateCall(AggregateFunction.SUM, List.of(1), List.of(DataType.NUMERIC), DataType.NUMERIC),
                ((PlanNode.Window) createMovingSum(input, width))
                        .calls()
                        .getFirst()
                        .frame());

        List<List<Object>> results = host.runPlan(
                new PlanNode.Window(input, List.of(), List.of(new SortKey(0, false, false)), List.of(sum)));

        assertThat(Lists.transform(results, List::getLast))
                .isEqualTo(IntStream.range(0, values.size())
                        .mapToObj(last -> values.subList(Math.max(0, last - width), last + 1).stream()
                                .filter(Objects::nonNull)
                                .reduce(BigDecimal::add)
                                .orElse(null))
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void evaluatesWideFramesOverOneLargePartition(TestHost.Mode mode) {
        int rowCount = 140_000;
        long width = 50_000;
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(
                List.of(DataType.INTEGER), TestRows.createRows(rowCount, index -> List.of(index * 7919 % rowCount)));

        TestRows.assertSameRows(host.runPlan(createMovingSum(input, width)), TestRows.createRows(rowCount, last -> {
            long first = Math.max(0, last - width);
            return List.of(last, (first + last) * (last - first + 1) / 2);
        }));
        host.assertSpilledOnlyWithoutMemory();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void aggregatesWholePartitionsWithoutAnOrder(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<List<Object>> rows =
                TestRows.drawRows(random, TestRows.TYPES, random.nextInt(seed % 10 == 0 ? 5000 : 90), 25);
        List<Integer> partitionColumns = random.ints(random.nextInt(3), 0, TestRows.TYPES.size())
                .distinct()
                .boxed()
                .toList();
        AggregateCall call = Stream.generate(() -> ReferenceAggregates.drawCall(random))
                .filter(AggregateCall::isDecomposable)
                .findFirst()
                .orElseThrow();
        List<List<Object>> expected = new ArrayList<>();
        for (List<List<Object>> partition :
                TestRows.groupRows(rows, partitionColumns).values()) {
            List<Object> total = TestRows.createRow(ReferenceAggregates.computeResult(call, partition));
            partition.forEach(row -> expected.add(TestRows.concatenateRows(row, total)));
        }
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);

        List<List<Object>> actual = host.runPlan(new PlanNode.Window(
                host.addTable(TestRows.TYPES, rows),
                partitionColumns,
                List.of(),
                List.of(new WindowCall.Aggregated(call, WindowFrame.DEFAULT))));

        TestRows.assertSameRowsInAnyOrder(actual, expected);
    }

    /** A third of the rows have a NULL key, so one partition is longer than a segment. */
    @ParameterizedTest
    @EnumSource
    void keepsPartitionsWholeInTheOperatorsAboveAWindow(TestHost.Mode mode) {
        List<List<Object>> rows = TestRows.createRows(
                90_000, index -> TestRows.createRow(index % 3 == 0 ? null : "key " + index % 701, index));
        TestHost host = new TestHost(mode);
        AggregateCall count = new AggregateCall(AggregateFunction.COUNT, List.of(), List.of(), DataType.BIGINT);
        List<WindowCall> calls = List.of(new WindowCall.Aggregated(count, WindowFrame.DEFAULT));
        PlanNode sorted = new PlanNode.Window(
                host.addTable(List.of(DataType.TEXT, DataType.BIGINT), rows),
                List.of(0),
                List.of(new SortKey(1, false, false)),
                calls);
        PlanNode swapped = new PlanNode.Project(
                sorted,
                List.of(
                        new Expression.ColumnReference(2, DataType.BIGINT),
                        new Expression.ColumnReference(0, DataType.TEXT)));
        PlanNode sizes = new PlanNode.Window(swapped, List.of(1), List.of(new SortKey(1, false, false)), calls);

        List<List<Object>> actual = host.runPlan(
                new PlanNode.Aggregate(sizes, PlanNode.Aggregate.Step.SINGLE, List.of(1, 2), List.of(count)));

        TestRows.assertSameRowsInAnyOrder(
                actual,
                TestRows.groupRows(rows, List.of(0)).values().stream()
                        .map(group -> TestRows.createRow(
                                group.getFirst().getFirst(), (long) group.size(), (long) group.size()))
                        .toList());
    }

    @Test
    void refusesANegativeOffset() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode window = createMovingSum(host.addTable(List.of(DataType.INTEGER), List.of(List.of(1L))), -1);

        assertThatThrownBy(() -> host.runPlan(window))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState())
                                .isEqualTo(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE));
    }

    private static PlanNode createMovingSum(PlanNode input, long width) {
        WindowFrame frame = new WindowFrame(
                WindowFrame.Mode.RANGE,
                createBound(WindowFrame.BoundKind.PRECEDING, width),
                createBound(WindowFrame.BoundKind.CURRENT_ROW, 0),
                WindowFrame.Exclusion.NO_OTHERS);
        AggregateCall sum =
                new AggregateCall(AggregateFunction.SUM, List.of(0), List.of(DataType.INTEGER), DataType.BIGINT);
        return new PlanNode.Window(
                input,
                List.of(),
                List.of(new SortKey(0, false, false)),
                List.of(new WindowCall.Aggregated(sum, frame)));
    }

    private static WindowFrame drawFrame(Random random) {
        List<WindowFrame.BoundKind> kinds = List.of(WindowFrame.BoundKind.values());
        int startKind = random.nextInt(4);
        int endKind = random.nextInt(Math.max(1, startKind), 5);
        return new WindowFrame(
                TestRows.drawElement(random, List.of(WindowFrame.Mode.values())),
                createBound(kinds.get(startKind), random.nextInt(8)),
                createBound(kinds.get(endKind), random.nextInt(8)),
                TestRows.drawElement(random, List.of(WindowFrame.Exclusion.values())));
    }

    private static WindowFrame.Bound createBound(WindowFrame.BoundKind kind, long offset) {
        boolean hasOffset = kind == WindowFrame.BoundKind.PRECEDING || kind == WindowFrame.BoundKind.FOLLOWING;
        return new WindowFrame.Bound(kind, hasOffset ? new Expression.Constant(offset, DataType.BIGINT) : null);
    }

    private static WindowCall createBuiltin(WindowFunction function, WindowFrame frame) {
        return switch (function) {
            case ROW_NUMBER, RANK, DENSE_RANK -> new WindowCall.Builtin(function, List.of(), frame, DataType.BIGINT);
            case PERCENT_RANK, CUME_DIST -> new WindowCall.Builtin(function, List.of(), frame, DataType.DOUBLE);
            case NTILE -> new WindowCall.Builtin(function, List.of(CONSTANT_COLUMN), frame, DataType.INTEGER);
            case LAG, FIRST_VALUE, LAST_VALUE, LAG_IGNORE_NULLS, FIRST_VALUE_IGNORE_NULLS, LAST_VALUE_IGNORE_NULLS ->
                new WindowCall.Builtin(function, List.of(TEXT_COLUMN), frame, DataType.TEXT);
            case LEAD, LEAD_IGNORE_NULLS ->
                new WindowCall.Builtin(
                        function, List.of(TEXT_COLUMN, CONSTANT_COLUMN, TEXT_COLUMN), frame, DataType.TEXT);
            case NTH_VALUE, NTH_VALUE_IGNORE_NULLS ->
                new WindowCall.Builtin(function, List.of(TEXT_COLUMN, CONSTANT_COLUMN), frame, DataType.TEXT);
        };
    }

    /** Evaluates window functions by testing every row of the partition against the frame's definition. */
    private static final class ReferencePartition {
        private final List<List<Object>> rows;
        private final SortKey key;
        private final int[] peerGroups;

        ReferencePartition(List<List<Object>> unsortedRows, SortKey key) {
            Comparator<List<Object>> order = TestRows.createComparator(List.of(key));
            rows = unsortedRows.stream().sorted(order).toList();
            this.key = key;
            peerGroups = new int[rows.size()];
            for (int index = 1; index < rows.size(); index++) {
                peerGroups[index] =
                        peerGroups[index - 1] + Integer.signum(order.compare(rows.get(index), rows.get(index - 1)));
            }
        }

        List<Object> computeRow(List<WindowCall> calls, WindowFrame frame, int current) {
            List<List<Object>> frameRows = IntStream.range(0, rows.size())
                    .filter(other -> isInFrame(frame, current, other))
                    .mapToObj(rows::get)
                    .toList();
            return TestRows.concatenateRows(rows.get(current), Lists.transform(calls, call -> switch (call) {
                case WindowCall.Aggregated aggregated ->
                    ReferenceAggregates.computeResult(aggregated.call(), frameRows);
                case WindowCall.Builtin builtin -> computeBuiltin(builtin.function(), current, frameRows);
            }));
        }

        private Object computeBuiltin(WindowFunction function, int current, List<List<Object>> frameRows) {
            int firstPeer = Ints.indexOf(peerGroups, peerGroups[current]);
            return switch (function) {
                case ROW_NUMBER -> current + 1L;
                case RANK -> firstPeer + 1L;
                case DENSE_RANK -> peerGroups[current] + 1L;
                case PERCENT_RANK -> rows.size() == 1 ? 0.0 : firstPeer / (rows.size() - 1.0);
                case CUME_DIST -> (Ints.lastIndexOf(peerGroups, peerGroups[current]) + 1.0) / rows.size();
                case NTILE ->
                    LongStream.range(0, rows.size())
                            .map(index -> index % CONSTANT + 1)
                            .sorted()
                            .toArray()[current];
                case LAG -> getText(rows, current - 1);
                case LEAD -> getText(rows, current + CONSTANT < rows.size() ? current + CONSTANT : current);
                case FIRST_VALUE -> getText(frameRows, 0);
                case LAST_VALUE -> getText(frameRows, frameRows.size() - 1);
                case NTH_VALUE -> getText(frameRows, CONSTANT - 1);
                case LAG_IGNORE_NULLS ->
                    getText(removeNullTexts(rows.subList(0, current)).reversed(), 0);
                case LEAD_IGNORE_NULLS -> {
                    Object text = getText(removeNullTexts(rows.subList(current + 1, rows.size())), CONSTANT - 1);
                    yield text == null ? getText(rows, current) : text;
                }
                case FIRST_VALUE_IGNORE_NULLS -> getText(removeNullTexts(frameRows), 0);
                case LAST_VALUE_IGNORE_NULLS ->
                    getText(removeNullTexts(frameRows).reversed(), 0);
                case NTH_VALUE_IGNORE_NULLS -> getText(removeNullTexts(frameRows), CONSTANT - 1);
            };
        }

        private static List<List<Object>> removeNullTexts(List<List<Object>> rows) {
            return rows.stream().filter(row -> row.get(TEXT_COLUMN) != null).toList();
        }

        private boolean isInFrame(WindowFrame frame, int current, int other) {
            long distance = getCoordinate(frame.mode(), other) - getCoordinate(frame.mode(), current);
            boolean isExcluded = switch (frame.exclusion()) {
                case NO_OTHERS -> false;
                case CURRENT_ROW -> other == current;
                case GROUP -> peerGroups[other] == peerGroups[current];
                case TIES -> peerGroups[other] == peerGroups[current] && other != current;
            };
            // A RANGE offset from a NULL key denotes the row's peers.
            boolean ignoresOffsets =
                    frame.mode() == WindowFrame.Mode.RANGE && rows.get(current).get(key.column()) == null;
            return !isExcluded
                    && distance >= getDistance(frame.start(), ignoresOffsets)
                    && distance <= getDistance(frame.end(), ignoresOffsets);
        }

        private long getCoordinate(WindowFrame.Mode mode, int rowIndex) {
            return switch (mode) {
                case ROWS -> rowIndex;
                case GROUPS -> peerGroups[rowIndex];
                case RANGE -> {
                    if (rows.get(rowIndex).get(key.column()) instanceof Long value) {
                        yield key.isDescending() ? -value : value;
                    }
                    yield key.isNullsFirst() ? Integer.MIN_VALUE : Integer.MAX_VALUE;
                }
            };
        }

        private static long getDistance(WindowFrame.Bound bound, boolean ignoresOffset) {
            long offset = !ignoresOffset && bound.offset() instanceof Expression.Constant constant
                    ? (Long) constant.value()
                    : 0;
            return switch (bound.kind()) {
                case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
                case PRECEDING -> -offset;
                case CURRENT_ROW, FOLLOWING -> offset;
                case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
            };
        }

        private static Object getText(List<List<Object>> rows, int rowIndex) {
            return rowIndex >= 0 && rowIndex < rows.size() ? rows.get(rowIndex).get(TEXT_COLUMN) : null;
        }
    }
}
