package gangway.plan.node;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import java.util.Collections;
import java.util.List;

/**
 * One aggregate of an {@code Aggregate} or a {@code Window}.
 *
 * @param argumentColumns in the order that {@link AggregateFunction} states; a constant argument, such as a delimiter
 *     or a fraction,  is a column too. A step that reads states only compares the column indexes of its calls, to derive the
 *     {@link PartialLayout}.
 * @param argumentTypes the types of the original arguments, also in a final step
 * @param filterColumn a boolean column that selects the rows to aggregate, or {@link #NO_FILTER}
 * @param orderBy the order of {@code ORDER BY} or {@code WITHIN GROUP}, over input columns
 */
public record AggregateCall(
        AggregateFunction function,
        List<Integer> argumentColumns,
        List<DataType> argumentTypes,
        boolean isDistinct,
        int filterColumn,
        List<SortKey> orderBy,
        DataType resultType) {
    public static final int NO_FILTER = -1;

    /** Creates a call without {@code DISTINCT}, {@code FILTER} or {@code ORDER BY}. */
    public AggregateCall(
            AggregateFunction function,
            List<Integer> argumentColumns,
            List<DataType> argumentTypes,
            DataType resultType) {
        this(function, argumentColumns, argumentTypes, false, NO_FILTER, List.of(), resultType);
    }

    /** Returns whether the call can be split into a partial and a final step. */
    public boolean hasPartialStep() {
        return isDecomposable() || collectsValues();
    }

    /** Returns whether the result follows from the distinct values of a group and, for an ordered set, their counts. */
    public boolean collectsValues() {
        return (isDistinct || function.isOrderedSet())
                && orderBy.stream().allMatch(key -> argumentColumns.contains(key.column()));
    }

    /** Returns whether the call has a state of bounded size that can be merged. */
    public boolean isDecomposable() {
        return !isDistinct && orderBy.isEmpty() && !getStateTypes().isEmpty();
    }

    /** Returns the types of the columns of the function's state, or none if it has no state of bounded size. */
    public List<DataType> getStateTypes() {
        return switch (function.getState()) {
            case RESULT -> List.of(resultType);
            case SUM_AND_COUNT -> List.of(getSumType(), DataType.BIGINT);
            case MOMENTS ->
                resultType.kind() == TypeKind.NUMERIC
                        ? List.of(DataType.BIGINT, getSumType(), getSquareSumType())
                        : Collections.nCopies(3, DataType.DOUBLE);
            case BIVARIATE_MOMENTS -> Collections.nCopies(6, DataType.DOUBLE);
            case SKETCH -> List.of(DataType.TEXT);
            case NONE -> List.of();
        };
    }

    private DataType getSquareSumType() {
        DataType sumType = getSumType();
        return sumType.hasFixedScale() ? DataType.ofNumeric(DataType.UNSPECIFIED, 2 * sumType.scale()) : sumType;
    }

    private DataType getSumType() {
        DataType argumentType = argumentTypes.getFirst();
        return switch (argumentType.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case BIGINT -> DataType.ofNumeric(DataType.UNSPECIFIED, 0);
            case NUMERIC -> DataType.ofNumeric(DataType.UNSPECIFIED, argumentType.scale());
            default -> resultType;
        };
    }
}
