package gangway.engine.accumulator;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Combines the boxed non-null values of each group in input order, with an associative operator. */
final class FoldAccumulator implements MergeableAccumulator {
    private static final int ESTIMATED_BYTES_PER_GROUP = 64;

    private final DataType type;
    private final BinaryOperator<Object> operator;
    private final List<@Nullable Object> results = new ArrayList<>();

    FoldAccumulator(DataType type, BinaryOperator<Object> operator) {
        this.type = type;
        this.operator = operator;
    }

    /** Does nothing: a group takes memory only from its first value. */
    @Override
    public void growGroups(int groupCount) {}

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            addValue(groups[rowIndex], Values.getValue(type, arguments[0], rowIndex));
        }
    }

    void addValue(int group, @Nullable Object value) {
        while (results.size() <= group) {
            results.add(null);
        }
        results.set(group, combineValue(group, value));
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        VectorBuilder builder = new VectorBuilder(type);
        for (int index = 0; index < count; index++) {
            builder.appendValue(combineValue(startGroup + index, null));
        }
        return builder.build();
    }

    /** Returns the results of {@code count} groups, each combined with its row of {@code otherResults}. */
    Vector combineResults(int startGroup, int count, Vector otherResults) {
        if (startGroup >= results.size()) {
            return otherResults;
        }
        VectorBuilder builder = new VectorBuilder(type);
        for (int index = 0; index < count; index++) {
            builder.appendValue(combineValue(startGroup + index, Values.getValue(type, otherResults, index)));
        }
        return builder.build();
    }

    /** Combines the rows of two vectors of results. */
    Vector combineVectors(Vector first, Vector second, int count) {
        VectorBuilder builder = new VectorBuilder(type);
        for (int index = 0; index < count; index++) {
            if (first.isNull(index) || second.isNull(index)) {
                builder.appendRow(first.isNull(index) ? second : first, index);
            } else {
                builder.appendValue(operator.apply(
                        requireNonNull(Values.getValue(type, first, index)),
                        requireNonNull(Values.getValue(type, second, index))));
            }
        }
        return builder.build();
    }

    @Override
    public void clear() {
        results.clear();
    }

    @Override
    public long getRetainedBytes() {
        return (long) ESTIMATED_BYTES_PER_GROUP * results.size();
    }

    private @Nullable Object combineValue(int group, @Nullable Object value) {
        Object result = group < results.size() ? results.get(group) : null;
        if (result == null || value == null) {
            return result == null ? value : result;
        }
        return operator.apply(result, value);
    }
}
