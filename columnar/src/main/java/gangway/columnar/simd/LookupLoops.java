package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.INTS;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;

/** Looks up indexes in a table, which stays in two vector registers if it fits. */
public final class LookupLoops {
    /** The longest table that is searched with vector instructions. */
    public static final int MAX_REGISTER_TABLE_LENGTH = 2 * INTS.length();

    private LookupLoops() {}

    /** Replaces each of the first {@code count} indexes by {@code table[index] + addend}. */
    public static void replaceIndexes(int[] indexes, int count, int[] table, int addend) {
        int bound = table.length <= MAX_REGISTER_TABLE_LENGTH ? Lanes.getLoopBound(count) : 0;
        if (bound > 0) {
            permuteLanes(indexes, bound, Arrays.copyOf(table, MAX_REGISTER_TABLE_LENGTH), addend);
        }
        for (int index = bound; index < count; index++) {
            indexes[index] = table[indexes[index]] + addend;
        }
    }

    private static void permuteLanes(int[] indexes, int bound, int[] table, int addend) {
        for (int index = 0; index < bound; index += INTS.length()) {
            IntVector.fromArray(INTS, indexes, index)
                    .selectFrom(IntVector.fromArray(INTS, table, 0), IntVector.fromArray(INTS, table, INTS.length()))
                    .add(addend)
                    .intoArray(indexes, index);
        }
    }
}
