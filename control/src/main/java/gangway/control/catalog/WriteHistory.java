package gangway.control.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The recent commits of a table with which an open write may conflict. It is empty while there is no such write.
 * {@link WriteHistoryIndex} limits the total of all tables.
 *
 * @param completeAfterVersion every commit of a later catalog version is listed
 * @param deletionBytes the estimated size of {@code deletions}
 */
public record WriteHistory(
        long completeAfterVersion, List<Deletion> deletions, long deletionBytes, List<Insertion> insertions) {
    public static final WriteHistory EMPTY = startAfter(0);

    private static final long MAX_DELETION_BYTES = 3L * WriteFootprint.MAX_BYTES;
    private static final int DELETION_OVERHEAD_BYTES = 100;
    private static final int MAX_INSERTION_COUNT = 256;
    private static final int MAX_HASH_COUNT = 2 * KeyHashes.MAX_COUNT;

    private static final int INSERTION_OVERHEAD_BYTES = 256;
    private static final int KEY_SUMMARY_BYTES = 160;
    private static final int ID_SET_OVERHEAD_BYTES = 80;
    private static final int MIN_ID_SET_BYTES = 24;
    private static final int TABLE_COPY_BYTES = 1024;

    /** The rows that a commit deleted, as in {@link WriteFootprint}. */
    public record Deletion(long commitVersion, Map<Integer, byte[]> idsByShard) {
        long estimateBytes() {
            return DELETION_OVERHEAD_BYTES + WriteFootprint.countBytes(idsByShard);
        }
    }

    /** The rows that were inserted up to {@code commitVersion}, and after that of the previous element. */
    public record Insertion(
            long commitVersion,
            Map<Integer, KeySummary> keysByColumnId,
            @Nullable KeyHashes mergeKeys) {
        private @Nullable KeyHashes findEnforcedKeys() {
            return mergeKeys != null && mergeKeys.columnIds().isEmpty() ? mergeKeys : null;
        }
    }

    /** Returns a history with which every write that read an earlier version than {@code version} conflicts. */
    static WriteHistory startAfter(long version) {
        return new WriteHistory(version, List.of(), 0, List.of());
    }

    WriteHistory addWrite(CatalogChange.AppendWrite write, long commitVersion) {
        WriteFootprint footprint = write.footprint();
        WriteHistory history = footprint.hasInsertions()
                ? addInsertion(new Insertion(
                        commitVersion,
                        ImmutableMap.copyOf(Maps.transformValues(write.statistics(), KeySummary::fromStatistics)),
                        footprint.mergeKeys()))
                : this;
        return footprint.deletedIdsByShard().isEmpty()
                ? history
                : history.addDeletion(new Deletion(commitVersion, footprint.deletedIdsByShard()));
    }

    /** Removes the commits up to {@code version}. */
    WriteHistory trimThrough(long version) {
        PVector<Deletion> remainingDeletions = TreePVector.from(deletions);
        PVector<Insertion> remainingInsertions = TreePVector.from(insertions);
        long removedVersion = completeAfterVersion;
        long remainingBytes = deletionBytes;
        while (!remainingDeletions.isEmpty() && remainingDeletions.getFirst().commitVersion() <= version) {
            removedVersion =
                    Math.max(removedVersion, remainingDeletions.getFirst().commitVersion());
            remainingBytes -= remainingDeletions.getFirst().estimateBytes();
            remainingDeletions = remainingDeletions.minus(0);
        }
        while (!remainingInsertions.isEmpty() && remainingInsertions.getFirst().commitVersion() <= version) {
            removedVersion =
                    Math.max(removedVersion, remainingInsertions.getFirst().commitVersion());
            remainingInsertions = remainingInsertions.minus(0);
        }
        return new WriteHistory(removedVersion, remainingDeletions, remainingBytes, remainingInsertions);
    }

    /** Replaces the insertions by one without hashes, which conflicts with every write that any of them conflicts with. */
    WriteHistory coarsenInsertions() {
        return insertions.isEmpty()
                ? this
                : new WriteHistory(
                        completeAfterVersion, deletions, deletionBytes, List.of(mergeInsertions(insertions)));
    }

    /** An insertion lacks only the columns that were added after it, and a {@code MERGE} on those has seen its rows. */
    private static Insertion mergeInsertions(List<Insertion> consecutive) {
        Map<Integer, KeySummary> keys = new TreeMap<>();
        for (Insertion insertion : consecutive) {
            insertion.keysByColumnId().forEach((columnId, summary) -> keys.merge(columnId, summary, KeySummary::merge));
        }
        return new Insertion(consecutive.getLast().commitVersion(), keys, null);
    }

    /** Returns whether {@link #trimThrough} would remove a commit. */
    boolean hasCommitThrough(long version) {
        return (!deletions.isEmpty() && deletions.getFirst().commitVersion() <= version)
                || (!insertions.isEmpty() && insertions.getFirst().commitVersion() <= version);
    }

    /** Returns whether the commits take more heap than a copy of their table's record would. */
    boolean isLarge(int shardCount) {
        return estimateHeapBytes(shardCount) > TABLE_COPY_BYTES;
    }

    /** Returns 0 if there are no commits. It does not visit the deletions, of which there may be 100,000. */
    long estimateHeapBytes(int shardCount) {
        long maxIdSetCount = Math.min((long) deletions.size() * shardCount, deletionBytes / MIN_ID_SET_BYTES);
        long byteCount = deletionBytes + ID_SET_OVERHEAD_BYTES * maxIdSetCount;
        for (Insertion insertion : insertions) {
            KeyHashes keys = insertion.mergeKeys();
            byteCount += INSERTION_OVERHEAD_BYTES
                    + (long) KEY_SUMMARY_BYTES * insertion.keysByColumnId().size()
                    + (keys == null ? 0 : (long) Long.BYTES * keys.hashes().length);
        }
        return byteCount;
    }

    /** Returns the commits that {@code later} has removed or replaced. It visits no deletion that both have. */
    WriteHistory removeSharedCommits(WriteHistory later) {
        long firstSharedVersion = later.deletions.isEmpty()
                ? Long.MAX_VALUE
                : later.deletions.getFirst().commitVersion();
        List<Deletion> removedDeletions = deletions.stream()
                .takeWhile(deletion -> deletion.commitVersion() < firstSharedVersion)
                .toList();
        Set<Insertion> laterInsertions = Sets.newIdentityHashSet();
        laterInsertions.addAll(later.insertions);
        return new WriteHistory(
                completeAfterVersion,
                removedDeletions,
                removedDeletions.stream().mapToLong(Deletion::estimateBytes).sum(),
                insertions.stream()
                        .filter(insertion -> !laterInsertions.contains(insertion))
                        .toList());
    }

    /** Returns whether a commit after {@code version} is known to have added or updated a row with one of the enforced {@code keys}. */
    public boolean hasKeyAfter(long version, KeyHashes keys) {
        return listInsertionsAfter(version).stream()
                .map(Insertion::findEnforcedKeys)
                .anyMatch(writtenKeys -> writtenKeys != null && !keys.isDisjoint(writtenKeys));
    }

    /** Returns whether a commit after {@code version} may have changed a key that {@link #hasKeyAfter} does not find, as a deletion does. */
    public boolean hasUnknownKeysAfter(long version) {
        return completeAfterVersion > version
                || (!deletions.isEmpty() && deletions.getLast().commitVersion() > version)
                || listInsertionsAfter(version).stream().anyMatch(insertion -> insertion.findEnforcedKeys() == null);
    }

    List<Deletion> listDeletionsAfter(long version) {
        return listAfter(deletions, Deletion::commitVersion, version);
    }

    List<Insertion> listInsertionsAfter(long version) {
        return listAfter(insertions, Insertion::commitVersion, version);
    }

    private WriteHistory addDeletion(Deletion deletion) {
        WriteHistory history = new WriteHistory(
                completeAfterVersion,
                TreePVector.from(deletions).plus(deletion),
                deletionBytes + deletion.estimateBytes(),
                insertions);
        while (history.deletionBytes > MAX_DELETION_BYTES
                && history.deletions.getFirst().commitVersion() < deletion.commitVersion()) {
            history = history.trimThrough(history.deletions.getFirst().commitVersion());
        }
        return history;
    }

    private WriteHistory addInsertion(Insertion insertion) {
        PVector<Insertion> all = TreePVector.from(insertions).plus(insertion);
        // Other commits are never merged into the current one, whose insertions its own MERGE ignores.
        if (all.size() > MAX_INSERTION_COUNT && all.get(1).commitVersion() < insertion.commitVersion()) {
            all = mergeOldInsertions(all, insertion.commitVersion());
        }
        if (insertion.mergeKeys() != null) {
            all = dropOldestHashes(all);
        }
        return new WriteHistory(completeAfterVersion, deletions, deletionBytes, all);
    }

    /**
     * Merges two consecutive insertions from before {@code commitVersion}. Those with the hashes of enforced keys keep them, so that
     * a slow write does not conflict with a steady feed of other keys. Choosing the smallest pair bounds the copying.
     */
    private static PVector<Insertion> mergeOldInsertions(PVector<Insertion> all, long commitVersion) {
        List<Insertion> candidates = List.copyOf(all);
        int bestIndex = 0;
        long bestHashCount = Long.MAX_VALUE;
        for (int index = 0;
                index < candidates.size() / 2 && candidates.get(index + 1).commitVersion() < commitVersion;
                index++) {
            KeyHashes first = candidates.get(index).findEnforcedKeys();
            KeyHashes second = candidates.get(index + 1).findEnforcedKeys();
            if (first == null && second == null) {
                bestIndex = index;
                break;
            }
            long hashCount = first == null || second == null
                    ? Long.MAX_VALUE
                    : (long) first.hashes().length + second.hashes().length;
            if (hashCount < bestHashCount) {
                bestIndex = index;
                bestHashCount = hashCount;
            }
        }
        List<Insertion> pair = candidates.subList(bestIndex, bestIndex + 2);
        Insertion summary = mergeInsertions(pair);
        KeyHashes first = pair.getFirst().findEnforcedKeys();
        KeyHashes second = pair.getLast().findEnforcedKeys();
        return all.minus(bestIndex)
                .with(
                        bestIndex,
                        new Insertion(
                                summary.commitVersion(),
                                summary.keysByColumnId(),
                                first == null || second == null ? null : first.mergeHashes(second)));
    }

    private static PVector<Insertion> dropOldestHashes(PVector<Insertion> all) {
        PVector<Insertion> limited = all;
        long hashCount = 0;
        for (int index = all.size() - 1; index >= 0; index--) {
            Insertion insertion = all.get(index);
            hashCount +=
                    insertion.mergeKeys() == null ? 0 : insertion.mergeKeys().hashes().length;
            if (insertion.mergeKeys() != null && hashCount > MAX_HASH_COUNT) {
                limited =
                        limited.with(index, new Insertion(insertion.commitVersion(), insertion.keysByColumnId(), null));
            }
        }
        return limited;
    }

    /** Visits only the commits that it returns, newest first. {@code TreePVector.subList} would visit all the others. */
    private static <T> List<T> listAfter(List<T> commits, ToLongFunction<T> commitVersion, long version) {
        List<T> laterCommits = new ArrayList<>();
        for (int index = commits.size() - 1;
                index >= 0 && commitVersion.applyAsLong(commits.get(index)) > version;
                index--) {
            laterCommits.add(commits.get(index));
        }
        return laterCommits;
    }
}
