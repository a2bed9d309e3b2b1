package gangway.control.catalog;

import com.google.common.collect.Sets;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that two catalog versions do not share. Like {@link StateSizes}, it follows the record structure, so it
 * includes every component. It compares references, so its cost follows the changes between the versions.
 */
@SuppressWarnings("ReferenceEquality")
public final class VersionSizes {
    /** A measure of {@link StateSizes} includes two encoded copies, and is two to three times the size of the objects. */
    private static final int MEASURE_TO_HEAP_RATIO = 2;

    /** A replaced element of a persistent collection also retains a path of its tree. */
    private static final int REPLACED_ENTRY_BYTES = 200;

    private static final int REFERENCE_BYTES = 4;

    private VersionSizes() {}

    /** Returns the bytes of {@code earlier} that {@code later} does not refer to. */
    public static long estimateUnsharedBytes(Catalog earlier, Catalog later) {
        return estimateValue(earlier, later);
    }

    private static long estimateValue(@Nullable Object before, @Nullable Object after) {
        if (before == after || before == null) {
            return 0;
        }
        long byteCount = before instanceof Table table
                ? table.history()
                        .removeSharedCommits(after instanceof Table later ? later.history() : WriteHistory.EMPTY)
                        .estimateHeapBytes(table.definition().getShardCount())
                : 0;
        if (before instanceof WriteHistory) {
            return 0;
        } else if (before instanceof Record first && after != null && first.getClass() == after.getClass()) {
            byteCount += StateSizes.getLayout(first).byteCount() / MEASURE_TO_HEAP_RATIO;
            for (MethodHandle getter : StateSizes.getLayout(first).getters()) {
                byteCount +=
                        estimateValue(StateSizes.readComponent(getter, first), StateSizes.readComponent(getter, after));
            }
            return byteCount;
        } else if (before instanceof WriteSet first && after instanceof WriteSet second) {
            return estimateValue(first.getContents(), second.getContents());
        } else if (before instanceof List<?> first && after instanceof List<?> second) {
            return estimateList(first, second);
        }
        long[] entryBytes = {0};
        if (before instanceof Map<?, ?> first && after instanceof Map<?, ?> second) {
            CollectionDifferences.compareMaps(
                    first,
                    second,
                    (_, oldValue, newValue, _) ->
                            entryBytes[0] += REPLACED_ENTRY_BYTES + estimateValue(oldValue, newValue));
            return entryBytes[0];
        } else if (before instanceof Set<?> first && after instanceof Set<?> second) {
            CollectionDifferences.compareSets(
                    first,
                    second,
                    (element, countChange) -> entryBytes[0] += countChange < 0 ? estimateValue(element, null) : 0);
            return entryBytes[0];
        }
        return byteCount + StateSizes.measureValue(before) / MEASURE_TO_HEAP_RATIO;
    }

    /** An element that {@code after} lacks is compared with the one that has its index. */
    private static long estimateList(List<?> before, List<?> after) {
        int startIndex = 0;
        while (startIndex < Math.min(before.size(), after.size()) && before.get(startIndex) == after.get(startIndex)) {
            startIndex++;
        }
        Set<Object> laterElements = Sets.newIdentityHashSet();
        laterElements.addAll(after.subList(startIndex, after.size()));
        long byteCount = (long) REFERENCE_BYTES * before.size();
        for (int index = startIndex; index < before.size(); index++) {
            if (!laterElements.contains(before.get(index))) {
                byteCount += estimateValue(before.get(index), index < after.size() ? after.get(index) : null);
            }
        }
        return byteCount;
    }
}
