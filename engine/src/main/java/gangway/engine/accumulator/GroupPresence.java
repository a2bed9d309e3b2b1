package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.simd.SelectionLoops;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records which groups have received a non-null value. It costs nothing per row while all of them have. */
final class GroupPresence {
    private boolean[] hasValue = {};
    private boolean[] nullSlice = {};
    private int[] recentGroups = {};
    private int groupCount;
    private int firstEmptyGroup;

    void growGroups(int newGroupCount) {
        if (newGroupCount > hasValue.length) {
            hasValue = Arrays.copyOf(hasValue, LongStates.computeCapacity(hasValue.length, newGroupCount));
        }
        groupCount = newGroupCount;
    }

    boolean isComplete() {
        return firstEmptyGroup == groupCount;
    }

    void markGroups(int[] groups, boolean @Nullable [] nulls, int rowCount) {
        if (isComplete()) {
            return;
        }
        boolean[] flags = hasValue;
        if (nulls == null) {
            recentGroups = Buffers.ensureCapacity(recentGroups, rowCount);
            int[] selected = recentGroups;
            int count =
                    SelectionLoops.selectBetween(groups, groups, rowCount, firstEmptyGroup, groupCount, selected, 0);
            for (int index = 0; index < count; index++) {
                flags[selected[index]] = true;
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                flags[groups[rowIndex]] |= !nulls[rowIndex];
            }
        }
        while (firstEmptyGroup < groupCount && flags[firstEmptyGroup]) {
            firstEmptyGroup++;
        }
    }

    /** Returns a reused array with a flag set for each group without a value, or null if there is none. */
    boolean @Nullable [] getNulls(int startGroup, int count) {
        if (startGroup + count <= firstEmptyGroup) {
            return null;
        }
        nullSlice = Buffers.ensureCapacity(nullSlice, count);
        for (int index = 0; index < count; index++) {
            nullSlice[index] = !hasValue[startGroup + index];
        }
        return nullSlice;
    }

    void clear() {
        Arrays.fill(hasValue, 0, groupCount, false);
        groupCount = 0;
        firstEmptyGroup = 0;
    }

    long getRetainedBytes() {
        return hasValue.length;
    }
}
