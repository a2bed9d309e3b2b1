package gangway.plan.catalog;

import gangway.columnar.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A named rule about the rows of a table. One that is not enforced only documents them, and no plan relies on it. */
public sealed interface TableConstraint {
    String name();

    List<Integer> columnIds();

    boolean isEnforced();

    TableConstraint copyWith(String newName, List<Integer> newColumnIds);

    /** Returns whether {@code CREATE INDEX} has declared {@code constraint}. */
    static boolean isDeclaredAsIndex(@Nullable TableConstraint constraint) {
        return constraint instanceof Index || (constraint instanceof Key key && key.kind() == KeyKind.UNIQUE_INDEX);
    }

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

    /** An index of a materialized view that is not unique. Only the system catalogs use it. {@code method} is a name such as {@code btree}. */
    @SinceVersion(2)
    record Index(String name, List<Integer> columnIds, String method) implements TableConstraint {
        @Override
        public boolean isEnforced() {
            return false;
        }

        @Override
        public Index copyWith(String newName, List<Integer> newColumnIds) {
            return new Index(newName, newColumnIds, method);
        }
    }
}
