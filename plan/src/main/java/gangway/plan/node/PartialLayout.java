package gangway.plan.node;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that a partial aggregation emits: the keys, the states of the calls, and then the sets of values that
 * {@code DISTINCT} and ordered-set calls collect. A row has states, which may be empty, and at most one value of one
 * set. The columns of all other sets are NULL.
 *
 * @param stateColumns for each call. The only state of a call that collects values is a percentile's fraction.
 * @param tagColumn if there are many sets, those of equal types share their columns, and this one has the index of each
 *     value's set; otherwise {@link #NO_TAG}
 */
public record PartialLayout(
        List<DataType> types, List<List<Integer>> stateColumns, List<ValueSet> valueSets, int tagColumn) {
    public static final int NO_TAG = -1;

    private static final int MAX_UNTAGGED_CALL_COUNT = 8;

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
        boolean isTagged =
                Iterables.size(Iterables.filter(calls, AggregateCall::collectsValues)) > MAX_UNTAGGED_CALL_COUNT;
        Map<Object, List<Integer>> valueColumns = new HashMap<>();
        Map<Source, ValueSet> valueSets = new LinkedHashMap<>();
        for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
            AggregateCall call = calls.get(callIndex);
            if (call.collectsValues()) {
                // If NULL is a value, only the count tells whether a row belongs to the set.
                boolean isCounted =
                        call.function().isOrderedSet() || !call.function().ignoresNulls();
                List<DataType> entryTypes = new ArrayList<>(call.argumentTypes().subList(0, countValues(call)));
                if (isCounted) {
                    entryTypes.add(DataType.BIGINT);
                }
                Source source = new Source(
                        call.argumentColumns().subList(0, countValues(call)),
                        call.filterColumn(),
                        call.function().isOrderedSet(),
                        call.function().ignoresNulls());
                List<Integer> columns = valueColumns.computeIfAbsent(
                        isTagged ? entryTypes : source, _ -> appendColumns(types, entryTypes));
                valueSets
                        .computeIfAbsent(source, _ -> new ValueSet(new ArrayList<>(), columns, isCounted))
                        .callIndexes
                        .add(callIndex);
            }
        }
        int tagColumn =
                isTagged ? appendColumns(types, List.of(DataType.INTEGER)).getFirst() : NO_TAG;
        return new PartialLayout(types, stateColumns, List.copyOf(valueSets.values()), tagColumn);
    }

    /** Returns the columns of all sets, without the counts. */
    public List<Integer> getValueColumns() {
        return valueSets.stream()
                .flatMap(set -> set.columns.stream().limit(set.getValueColumnCount()))
                .distinct()
                .toList();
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
