package gangway.coordinator.cache;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.control.catalog.Catalog;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's cached results, at most one for each key. When it is full, the team that uses the most memory loses its
 * least recently used entry, so no team can take another's equal share. Thread-safe.
 */
final class ResultStore {
    private static final class TeamEntries {
        final LinkedHashMap<ResultKey, CachedResult> resultsByKey = new LinkedHashMap<>(16, 0.75f, true);

        /** Includes the pages of results that are still being recorded. */
        long byteCount;
    }

    private final long capacityBytes;
    private final Map<String, TeamEntries> entriesByTeam = new HashMap<>();
    private final Multiset<TableVersion.ErasureMark> marks = HashMultiset.create();
    private long usedBytes;

    ResultStore(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the entry of {@code key}, whatever its versions. */
    synchronized @Nullable CachedResult findResult(ResultKey key) {
        TeamEntries entries = entriesByTeam.get(key.team());
        return entries == null ? null : entries.resultsByKey.get(key);
    }

    synchronized void storeResult(ResultKey key, CachedResult result) {
        removeResult(key);
        if (tryReserve(key.team(), result.countBytes())) {
            getEntries(key.team()).resultsByKey.put(key, result);
            result.versions().forEach(version -> marks.add(version.mark()));
        }
    }

    /** Evicts entries until {@code byteCount} more fit. Returns false if the team with the most memory has none to evict. */
    synchronized boolean tryReserve(String team, long byteCount) {
        addBytes(team, byteCount);
        while (usedBytes > capacityBytes) {
            TeamEntries largest =
                    Collections.max(entriesByTeam.values(), Comparator.comparingLong(entries -> entries.byteCount));
            if (largest.resultsByKey.isEmpty()) {
                releaseBytes(team, byteCount);
                return false;
            }
            removeResult(largest.resultsByKey.firstEntry().getKey());
        }
        return true;
    }

    synchronized void releaseBytes(String team, long byteCount) {
        addBytes(team, -byteCount);
    }

    /** Removes the results of tables that have been dropped, altered or vacuumed. */
    synchronized void removeErasedResults(Catalog catalog) {
        if (marks.elementSet().stream().anyMatch(mark -> !mark.isCurrent(catalog))) {
            removeResults(result -> result.isErased(catalog));
        }
    }

    synchronized void removeResults(Predicate<CachedResult> filter) {
        List<ResultKey> keys = entriesByTeam.values().stream()
                .flatMap(entries -> entries.resultsByKey.entrySet().stream())
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        keys.forEach(this::removeResult);
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    private void removeResult(ResultKey key) {
        TeamEntries entries = entriesByTeam.get(key.team());
        CachedResult result = entries == null ? null : entries.resultsByKey.remove(key);
        if (result != null) {
            result.versions().forEach(version -> marks.remove(version.mark()));
            releaseBytes(key.team(), result.countBytes());
        }
    }

    private void addBytes(String team, long byteCount) {
        TeamEntries entries = getEntries(team);
        entries.byteCount += byteCount;
        usedBytes += byteCount;
        if (entries.byteCount == 0) {
            entriesByTeam.remove(team);
        }
    }

    private TeamEntries getEntries(String team) {
        return entriesByTeam.computeIfAbsent(team, _ -> new TeamEntries());
    }
}
