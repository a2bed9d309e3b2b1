package gangway.engine;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.expression.AggregateFunction;
import gangway.expression.value.Numerics;
import gangway.plan.node.AggregateCall;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** The aggregate functions by their definitions, over rows whose columns have {@link TestRows#TYPES}. */
final class ReferenceAggregates {
    static final int INTEGER_COLUMN = 0;
    static final int BOOLEAN_COLUMN = 2;
    static final int TEXT_COLUMN = 6;

    private ReferenceAggregates() {}

    /** Returns a decomposable call, sometimes with a filter. */
    static AggregateCall drawCall(Random random) {
        AggregateFunction function = TestRows.drawElement(
                random,
                List.of(
                        AggregateFunction.COUNT,
                        AggregateFunction.SUM,
                        AggregateFunction.SUM,
                        AggregateFunction.AVG,
                        AggregateFunction.MIN,
                        AggregateFunction.MAX,
                        AggregateFunction.BOOL_AND,
                        AggregateFunction.BIT_XOR));
        int column = switch (function) {
            case SUM, AVG -> TestRows.drawElement(random, List.of(0, 1, 3, 4, 5));
            case BOOL_AND -> BOOLEAN_COLUMN;
            case BIT_XOR -> INTEGER_COLUMN;
            default -> random.nextInt(TestRows.TYPES.size());
        };
        DataType type = TestRows.TYPES.get(column);
        DataType resultType = switch (function) {
            case COUNT -> DataType.BIGINT;
            case AVG -> type.equals(DataType.DOUBLE) ? type : DataType.NUMERIC;
            case SUM ->
                switch (type.kind()) {
                    case INTEGER -> DataType.BIGINT;
                    case BIGINT -> DataType.ofNumeric(DataType.UNSPECIFIED, 0);
                    default -> type;
                };
            default -> type;
        };
        List<Integer> columns =
                function == AggregateFunction.COUNT && random.nextBoolean() ? List.of() : List.of(column);
        int filterColumn = random.nextInt(4) == 0 ? BOOLEAN_COLUMN : AggregateCall.NO_FILTER;
        return new AggregateCall(
                function,
                columns,
                Lists.transform(columns, TestRows.TYPES::get),
                false,
                filterColumn,
                List.of(),
                resultType);
    }

    static Object computeResult(AggregateCall call, List<List<Object>> rows) {
        Set<Object> seenValues = new TreeSet<>(Values::compareValues);
        List<Object> values = rows.stream()
                .filter(row -> call.filterColumn() == AggregateCall.NO_FILTER
                        || Objects.equals(row.get(call.filterColumn()), true))
                .sorted(TestRows.createComparator(call.orderBy()))
                .map(row -> call.argumentColumns().isEmpty()
                        ? true
                        : row.get(call.argumentColumns().getFirst()))
                .filter(value -> value != null || call.function() == AggregateFunction.ARRAY_AGG)
                .filter(value -> !call.isDistinct() || seenValues.add(value))
                .toList();
        if (values.isEmpty() && call.function() != AggregateFunction.COUNT) {
            return null;
        }
        return switch (call.function()) {
            case COUNT -> (long) values.size();
            case SUM ->
                call.resultType().equals(DataType.BIGINT)
                        ? (Object) ((BigDecimal) sumValues(values)).longValueExact()
                        : sumValues(values);
            case AVG ->
                sumValues(values) instanceof Double sum
                        ? (Object) (sum / values.size())
                        : Numerics.divide((BigDecimal) sumValues(values), BigDecimal.valueOf(values.size()));
            case MIN, BOOL_AND -> Collections.min(values, Values::compareValues);
            case MAX -> Collections.max(values, Values::compareValues);
            case BIT_XOR -> values.stream().mapToLong(value -> (Long) value).reduce(0, (left, right) -> left ^ right);
            case ARRAY_AGG -> values;
            default -> throw new IllegalArgumentException("no reference for " + call.function());
        };
    }

    private static Object sumValues(List<Object> values) {
        if (values.getFirst() instanceof Double) {
            return values.stream().mapToDouble(value -> (Double) value).reduce(0, Double::sum);
        }
        return values.stream()
                .map(value -> value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
