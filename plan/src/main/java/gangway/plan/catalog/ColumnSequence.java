package gangway.plan.catalog;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The generator of a {@code serial} or identity column. Its last value is among the attributes of the table.
 *
 * @param id identifies the sequence within its table, also after the column's id has changed
 * @param name the name in the table's schema by which functions such as {@code setval} find it
 */
public record ColumnSequence(int id, int columnId, String name, Kind kind, long start, long increment) {
    /** How the column was declared. */
    public enum Kind {
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public ColumnSequence withColumn(int newColumnId, Kind newKind) {
        return new ColumnSequence(id, newColumnId, name, newKind, start, increment);
    }

    /** Returns the value {@code stepCount} steps after {@code lastValue}, which is null for an unused sequence. */
    public long advanceValue(@Nullable Long lastValue, long stepCount) {
        try {
            return Math.addExact(
                    lastValue == null ? start : lastValue,
                    Math.multiplyExact(increment, lastValue == null ? stepCount - 1 : stepCount));
        } catch (ArithmeticException exception) {
            throw new SqlException(
                    new SqlError(
                            SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                            "sequence \"%s\" has reached the limit of bigint".formatted(name)),
                    exception);
        }
    }
}
