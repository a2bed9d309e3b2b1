package gangway.storage;

import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.KeyHash;
import java.util.Arrays;

/**
 * The members of a long {@code IN} list.
 *
 * @param superset rejects most other values without a branch
 */
record IntegerSet(IntegerKeyFilter superset, HashPositions positions) {
    static IntegerSet of(long[] sortedMembers) {
        IntegerKeyFilter superset =
                new IntegerKeyFilter(sortedMembers[0], sortedMembers[sortedMembers.length - 1], sortedMembers.length);
        superset.addKeys(sortedMembers, sortedMembers.length);
        return new IntegerSet(
                superset,
                new HashPositions(
                        Arrays.stream(sortedMembers).map(KeyHash::hashLong).toArray()));
    }

    /** Equal hashes suffice, because {@link KeyHash#hashLong} is a bijection. */
    boolean containsValue(long value) {
        return positions.findPosition(KeyHash.hashLong(value)) >= 0;
    }
}
