package gangway.plan.catalog;

import java.util.List;

/** A named rule about the rows of a table. One that is not enforced only documents them, and no plan relies on it. */
public sealed interface TableConstraint {
    String name();

    List<Integer> columnIds();

    boolean isEnforced();

    TableConstraint copyWith(String newName, List<Integer> newColumnIds);

    /** The statement that declared a {@link Key}. */
    enum KeyKind {
        PRIMARY_KEY,
        UNIQUE,
        UNIQUE_INDEX
    }

    /** No two rows have equal values in all of the columns. A row with a NULL in one of them equals no other. */
    record Key(String name, List<Integer> columnIds, KeyKind kind, boolean isEnforced) implements TableConstraint {
        @Override
        public Key copyWith(String newName, List<Integer> newColumnIds) {
            return new Key(newName, newColumnIds, kind, isEnforced);
        }
    }

    /** {@code sql} is a condition that uses the current names of the columns, and is false for no row. */
    record Check(String name, List<Integer> columnIds, String sql, boolean isEnforced) implements TableConstraint {
        @Override
        public Check copyWith(String newName, List<Integer> newColumnIds) {
            return new Check(newName, newColumnIds, sql, isEnforced);
        }
    }

    /** It is never enforced, and the catalogs omit it while the referenced table or one of its columns is dropped. */
    record ForeignKey(String name, List<Integer> columnIds, long referencedTableId, List<Integer> referencedColumnIds)
            implements TableConstraint {
        @Override
        public boolean isEnforced() {
            return false;
        }

        @Override
        public ForeignKey copyWith(String newName, List<Integer> newColumnIds) {
            return new ForeignKey(newName, newColumnIds, referencedTableId, referencedColumnIds);
        }
    }
}
