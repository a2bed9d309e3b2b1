package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.HistoryMergePolicy;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Table;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The segments that one ticket merges, into one for each shard.
 *
 * @param catalogVersion the version in which they were selected
 * @param isLong whether it rewrites large shards, which can take minutes
 * @param isFull whether it has reached its size limit, so that other shards may be waiting
 * @param mergesHistory whether the inputs are history segments
 */
public record CompactionJob(
        long tableId,
        long catalogVersion,
        Map<Integer, List<Segment>> inputsByShard,
        boolean isLong,
        boolean isFull,
        boolean mergesHistory) {
    private static final long MIN_LONG_ROW_COUNT = 1_250_000;

    /** A worker encodes its shards side by side, so this bounds its buffers. It also bounds the work that a failure wastes. */
    private static final long MAX_ROW_COUNT_PER_WORKER = 1 << 17;

    /** Returns the next merge of large shards, which may have no inputs. */
    public static CompactionJob selectLongJob(Catalog catalog, Table table) {
        return selectJob(
                catalog,
                table,
                /* isLong= */ true,
                shard -> {
                    List<Segment> segments = CompactionPolicy.selectSegments(table, shard);
                    return countRows(segments) >= MIN_LONG_ROW_COUNT ? segments : List.of();
                });
    }

    /** Returns the next merge that takes seconds at most, and leaves the inputs of {@code running} alone. */
    public static CompactionJob selectShortJob(Catalog catalog, Table table, @Nullable CompactionJob running) {
        return selectJob(
                catalog,
                table,
                /* isLong= */ false,
                shard -> {
                    if (running != null
                            && !running.mergesHistory
                            && running.tableId == table.getId()
                            && running.inputsByShard.containsKey(shard)) {
                        return CompactionPolicy.selectRecentSegments(table, shard, running.catalogVersion);
                    }
                    List<Segment> segments = CompactionPolicy.selectSegments(table, shard);
                    return countRows(segments) < MIN_LONG_ROW_COUNT
                            ? segments
                            : CompactionPolicy.selectRecentSegments(table, shard, -1);
                });
    }

    /** Returns the next merge of the table's history segments, which may have no inputs. */
    public static CompactionJob selectHistoryJob(Catalog catalog, Table table, boolean isLong) {
        HistoryMergePolicy policy = new HistoryMergePolicy(catalog, table);
        Catalog history = PastTables.substituteDeletedRows(catalog, table.getId());
        Function<Boolean, CompactionJob> select =
                isExpired -> selectJob(history, history.getTable(table.getId()), isLong, shard -> {
                    List<Segment> segments = policy.selectSegments(shard, isExpired);
                    return isLong == (countRows(segments) >= MIN_LONG_ROW_COUNT) ? segments : List.of();
                });
        CompactionJob expired = select.apply(true);
        CompactionJob job = expired.inputsByShard.isEmpty() ? select.apply(false) : expired;
        return new CompactionJob(
                job.tableId, job.catalogVersion, job.inputsByShard, isLong, job.isFull, /* mergesHistory= */ true);
    }

    /** Returns the same job for only {@code shards}. */
    public CompactionJob limitToShards(Set<Integer> shards) {
        return new CompactionJob(
                tableId,
                catalogVersion,
                Maps.filterKeys(inputsByShard, shards::contains),
                isLong,
                isFull,
                mergesHistory);
    }

    /** Returns the write ids of a shard's inputs, or none unless {@code table} still has them all. */
    long[] listLiveInputs(Table table, int shard) {
        List<Long> writeIds = listInputs(shard);
        // The output for no inputs is empty, so this must depend only on what never changes back before the commit.
        return shard < table.definition().getShardCount()
                        && new HashSet<>(Longs.asList(table.writes().getWriteIds(shard))).containsAll(writeIds)
                ? Longs.toArray(writeIds)
                : new long[0];
    }

    List<Long> listInputs(int shard) {
        return requireNonNull(inputsByShard.get(shard)).stream()
                .map(Segment::writeId)
                .toList();
    }

    private static CompactionJob selectJob(
            Catalog catalog, Table table, boolean isLong, IntFunction<List<Segment>> selector) {
        Map<Integer, List<Segment>> inputsByShard = new TreeMap<>();
        long remainingRowCount = MAX_ROW_COUNT_PER_WORKER * catalog.liveWorkers().length;
        Predicate<Integer> isReadable = shard -> catalog.getReadableReplicas(table.getId(), shard).length > 0;
        // The oldest marked shard comes first, so that a rewrite advances while new marks apply to the finished shards.
        Set<Integer> shards = new LinkedHashSet<>();
        CompactionPolicy.listMarkedShards(table).stream()
                .filter(shard ->
                        isReadable.test(shard) && !selector.apply(shard).isEmpty())
                .findFirst()
                .ifPresent(shards::add);
        // The shards with the most segments follow, so that none is passed over for ever.
        table.writes().findNonEmptyShards().stream()
                .boxed()
                .filter(isReadable)
                .sorted(Comparator.comparingInt(shard -> -table.writes().getWriteIds(shard).length))
                .forEachOrdered(shards::add);
        for (int shard : shards) {
            List<Segment> inputs = remainingRowCount > 0 ? selector.apply(shard) : List.of();
            if (!inputs.isEmpty()) {
                inputsByShard.put(shard, inputs);
                remainingRowCount -= Math.min(countRows(inputs), MAX_ROW_COUNT_PER_WORKER);
            }
        }
        return new CompactionJob(
                table.getId(),
                catalog.version(),
                inputsByShard,
                isLong,
                remainingRowCount <= 0,
                /* mergesHistory= */ false);
    }

    private static long countRows(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::rowCount).sum();
    }
}
