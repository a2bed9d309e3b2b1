package gangway.plan.catalog;

import com.google.common.hash.Hashing;

/**
 * The rows that the stored table {@code tableId} had at {@code timeMicros}.
 *
 * @param definition has a negative id of its own, under which a statement's {@link DataLayout} describes those rows
 */
public record PastTable(TableDefinition definition, long tableId, long timeMicros) {
    /** {@code definition} has the id of the stored table. */
    public static PastTable create(TableDefinition definition, long timeMicros) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(definition.id())
                .putLong(timeMicros)
                .hash()
                .asLong();
        return new PastTable(copyDefinition(definition, hash | Long.MIN_VALUE), definition.id(), timeMicros);
    }

    public static boolean isPastTableId(long tableId) {
        return tableId < 0;
    }

    public static TableDefinition copyDefinition(TableDefinition definition, long tableId) {
        return new TableDefinition(tableId, definition.name(), definition.columns(), definition.distribution());
    }
}
