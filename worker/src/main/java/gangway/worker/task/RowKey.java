package gangway.worker.task;

import com.google.common.collect.Lists;
import gangway.columnar.KeyHash;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The boxed values of a key, which are equal as in SQL. None is NULL. */
final class RowKey {
    private final Object[] values;
    private final int hash;

    private RowKey(Object[] values) {
        this.values = values;
        long keyHash = 0;
        for (Object value : values) {
            keyHash = KeyHash.combineHashes(keyHash, KeyHash.hashValue(value));
        }
        hash = Long.hashCode(keyHash);
    }

    /** Returns the key of {@code row} at {@code columnIndexes}, or null if it has a NULL, and so equals no other. */
    static @Nullable RowKey extractKey(List<@Nullable Object> row, int[] columnIndexes) {
        Object[] values = new Object[columnIndexes.length];
        for (int index = 0; index < values.length; index++) {
            Object value = row.get(columnIndexes[index]);
            if (value == null) {
                return null;
            }
            values[index] = value;
        }
        return new RowKey(values);
    }

    Object getValue(int index) {
        return values[index];
    }

    long estimateBytes() {
        return 96 + Values.estimateVariableBytes(Arrays.asList(values));
    }

    /** Returns 23505 for this value of {@code key}. */
    SqlException createViolation(TableDefinition table, TableConstraint.Key key, SessionValues session) {
        List<ColumnDefinition> columns = Lists.transform(key.columnIds(), table::getColumn);
        String text = IntStream.range(0, values.length)
                .mapToObj(index ->
                        TextCodec.forType(columns.get(index).type(), session).formatValue(values[index]))
                .collect(Collectors.joining(", "));
        return new SqlException(new SqlError(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \"%s\"".formatted(key.name()))
                .withDetail("Key (%s)=(%s) already exists."
                        .formatted(String.join(", ", Lists.transform(columns, ColumnDefinition::name)), text)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey key
                && hash == key.hash
                && Arrays.equals(values, key.values, Values::compareValues);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
