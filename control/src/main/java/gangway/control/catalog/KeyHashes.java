package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the rows that a write adds; see {@link WriteFootprint#mergeKeys}.
 *
 * @param columnIds the key columns, in ascending order; empty for the enforced keys of the table
 * @param hashes the 64-bit hash of each row's key, in ascending order
 */
public record KeyHashes(List<Integer> columnIds, long[] hashes) {
    /** A statement with more rows has only its {@link KeySummary}s. */
    public static final int MAX_COUNT = 1 << 20;

    /** From this ratio of sizes on, a search for each hash costs less than a merge. */
    private static final int MIN_SEARCH_RATIO = 16;

    /** Combines the hashes of a statement's writers. Returns null if one has none, or if they are too many. */
    public static @Nullable KeyHashes combineParts(List<Integer> columnIds, List<long @Nullable []> parts) {
        if (parts.contains(null)
                || parts.stream().mapToLong(part -> requireNonNull(part).length).sum() > MAX_COUNT) {
            return null;
        }
        return new KeyHashes(
                columnIds.stream().sorted().distinct().toList(),
                parts.stream()
                        .flatMapToLong(part -> Arrays.stream(requireNonNull(part)))
                        .sorted()
                        .toArray());
    }

    /** Returns whether the two are known to have no key in common. */
    boolean isDisjoint(KeyHashes other) {
        if (hashes.length > other.hashes.length) {
            return other.isDisjoint(this);
        }
        if (!columnIds.equals(other.columnIds)) {
            return false;
        }
        if (other.hashes.length / MIN_SEARCH_RATIO > hashes.length) {
            return Arrays.stream(hashes).allMatch(hash -> Arrays.binarySearch(other.hashes, hash) < 0);
        }
        int otherIndex = 0;
        for (long hash : hashes) {
            while (otherIndex < other.hashes.length && other.hashes[otherIndex] < hash) {
                otherIndex++;
            }
            if (otherIndex < other.hashes.length && other.hashes[otherIndex] == hash) {
                return false;
            }
        }
        return true;
    }

    /** Returns the hashes of both. They must have the same columns. */
    KeyHashes mergeHashes(KeyHashes other) {
        long[] merged = Longs.concat(hashes, other.hashes);
        Arrays.sort(merged);
        return new KeyHashes(columnIds, merged);
    }
}
