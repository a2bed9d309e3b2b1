package gangway.plan.node;

import gangway.columnar.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that a partial aggregation emits: the keys, the states of the calls, and then the sets of values that
 * {@code DISTINCT} and ordered-set calls collect. A row has either the states of a group, or one value of one set and
 * empty states. The columns of all other sets are NULL.
 *
 * @param stateColumns for each call. The only state of a call that collects values is a percentile's fraction.
 */
public record PartialLayout(List<DataType> types, List<List<Integer>> stateColumns, List<ValueSet> valueSets) {
    /**
     * The values that the calls with equal arguments and filters share.
     *
     * @param columns the values, followed by their row count if {@code isCounted}
     */
    public record ValueSet(List<Integer> callIndexes, List<Integer> columns, boolean isCounted) {
        public int getValueColumnCount() {
            return columns.size() - (isCounted ? 1 : 0);
        }
    }

    private record Source(
            List<Integer> argumentColumns, int filterColumn, boolean isOrderedSet, boolean ignoresNulls) {}

    public static PartialLayout of(List<DataType> keyTypes, List<AggregateCall> calls) {
        List<DataType> types = new ArrayList<>(keyTypes);
        List<List<Integer>> stateColumns = new ArrayList<>();
        for (AggregateCall call : calls) {
            stateColumns.add(appendColumns(
                    types,
                    call.collectsValues()
                            ? call.argumentTypes()
                                    .subList(
                                            countValues(call),
                                            call.argumentTypes().size())
                            : call.getStateTypes()));
        }
        Map<Source, ValueSet> valueSets = new LinkedHashMap<>();
        for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
            AggregateCall call = calls.get(callIndex);
            if (call.collectsValues()) {
                Source source = new Source(
                        call.argumentColumns().subList(0, countValues(call)),
                        call.filterColumn(),
                        call.function().isOrderedSet(),
                        call.function().ignoresNulls());
                valueSets
                        .computeIfAbsent(source, _ -> appendValueSet(types, call))
                        .callIndexes
                        .add(callIndex);
            }
        }
        return new PartialLayout(types, stateColumns, List.copyOf(valueSets.values()));
    }

    /** Returns the columns of all sets, without the counts. */
    public List<Integer> getValueColumns() {
        return valueSets.stream()
                .flatMap(set -> set.columns.stream().limit(set.getValueColumnCount()))
                .toList();
    }

    private static ValueSet appendValueSet(List<DataType> types, AggregateCall call) {
        List<Integer> columns = appendColumns(types, call.argumentTypes().subList(0, countValues(call)));
        // If NULL is a value, only the count tells whether a row belongs to the set.
        boolean isCounted = call.function().isOrderedSet() || !call.function().ignoresNulls();
        if (isCounted) {
            columns.addAll(appendColumns(types, List.of(DataType.BIGINT)));
        }
        return new ValueSet(new ArrayList<>(), columns, isCounted);
    }

    private static int countValues(AggregateCall call) {
        return call.function().isOrderedSet() ? 1 : call.argumentTypes().size();
    }

    private static List<Integer> appendColumns(List<DataType> types, List<DataType> appendedTypes) {
        List<Integer> columns = new ArrayList<>();
        for (DataType type : appendedTypes) {
            columns.add(types.size());
            types.add(type);
        }
        return columns;
    }
}
