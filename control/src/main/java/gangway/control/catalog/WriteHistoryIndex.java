package gangway.control.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * The sizes of the tables' {@link WriteHistory}s, kept so that no commit has to visit all tables. Its contents are a
 * function of the catalog. The limit and the estimates are rules of the log. Not thread-safe.
 */
public final class WriteHistoryIndex {
    /** Every manager and coordinator holds the histories, so the limit suits the smallest heaps. */
    private static final long MAX_BYTES = 64 << 20;

    /** A reduction visits all histories, so it frees enough to be rare. */
    private static final int TARGET_PERCENT = 75;

    private record Reduction(CatalogChange change, long freedBytes) {}

    /** The histories of the tables of one team. */
    private static final class OwnerHistories {
        final String owner;
        final List<Table> tables = new ArrayList<>();
        final Queue<Reduction> reductions = new ArrayDeque<>();
        long byteCount;

        OwnerHistories(String owner) {
            this.owner = owner;
        }
    }

    /** Omits the empty histories. */
    private final Map<Long, Long> bytesByTableId = new TreeMap<>();

    private long totalBytes;

    public WriteHistoryIndex(Catalog catalog) {
        catalog.tables().keySet().forEach(tableId -> updateTable(catalog, tableId));
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    /** Follows {@code changes}, whose result is {@code catalog}. */
    public void trackChanges(Catalog catalog, List<CatalogChange> changes) {
        Set<Long> tableIds = new HashSet<>();
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.AppendWrite write -> tableIds.add(write.tableId());
                case CatalogChange.TrimHistory trim -> tableIds.add(trim.tableId());
                case CatalogChange.CoarsenHistory(long tableId) -> tableIds.add(tableId);
                case CatalogChange.TruncateTable(long tableId) -> tableIds.add(tableId);
                case CatalogChange.SwapLayout swap -> tableIds.add(swap.tableId());
                case CatalogChange.DropRelation(long relationId) -> tableIds.add(relationId);
                default -> {}
            }
        }
        tableIds.forEach(tableId -> updateTable(catalog, tableId));
    }

    /**
     * Returns up to {@code maxCount} changes that remove commits which no write can conflict with.
     *
     * @param getOldestReadVersion returns, for a table id, the oldest version that an open or future write may have read
     */
    public List<CatalogChange> planReleases(Catalog catalog, LongUnaryOperator getOldestReadVersion, int maxCount) {
        return bytesByTableId.keySet().stream()
                .map(tableId -> new CatalogChange.TrimHistory(tableId, getOldestReadVersion.applyAsLong(tableId)))
                .filter(trim -> catalog.getTable(trim.tableId()).history().hasCommitThrough(trim.catalogVersion()))
                .limit(maxCount)
                .map(CatalogChange.class::cast)
                .toList();
    }

    /**
     * Returns the changes that bring the total to {@link #TARGET_PERCENT} of its limit if it exceeds that limit. Each reduces the
     * histories of the owner that then has the most, so an owner within an equal share of the target loses nothing.
     *
     * @param availableBytes the limit, if it is below {@link #MAX_BYTES}
     * @param getReadVersions returns, for each table that has an open write, the oldest version that one has read
     */
    public List<CatalogChange> planReductions(
            Catalog catalog, long availableBytes, Supplier<Map<Long, Long>> getReadVersions) {
        long maxBytes = Math.min(MAX_BYTES, availableBytes);
        if (totalBytes <= maxBytes) {
            return List.of();
        }
        Map<Long, Long> readVersionsByTableId = getReadVersions.get();
        Map<String, OwnerHistories> historiesByOwner = new TreeMap<>();
        bytesByTableId.forEach((tableId, byteCount) -> {
            Table table = catalog.getTable(tableId);
            OwnerHistories histories =
                    historiesByOwner.computeIfAbsent(table.attributes().owner(), OwnerHistories::new);
            histories.tables.add(table);
            histories.byteCount += byteCount;
        });
        Queue<OwnerHistories> owners =
                new PriorityQueue<>(Comparator.<OwnerHistories>comparingLong(histories -> -histories.byteCount)
                        .thenComparing(histories -> histories.owner));
        owners.addAll(historiesByOwner.values());
        List<CatalogChange> changes = new ArrayList<>();
        for (long remainingBytes = totalBytes; remainingBytes > maxBytes * TARGET_PERCENT / 100; ) {
            OwnerHistories largest = owners.remove();
            if (largest.reductions.isEmpty()) {
                largest.reductions.addAll(listReductions(largest.tables, catalog.version(), readVersionsByTableId));
            }
            Reduction reduction = largest.reductions.remove();
            changes.add(reduction.change());
            largest.byteCount -= reduction.freedBytes();
            remainingBytes -= reduction.freedBytes();
            owners.add(largest);
        }
        return changes;
    }

    /**
     * Returns reductions that together free all history of {@code tables}. Coarsening affects only {@code MERGE}, so it
     * comes first, from the least recently written table on. Then follow the commits that only snapshots need, and last
     * those that open writes need, each from the largest on.
     */
    private static List<Reduction> listReductions(
            List<Table> tables, long catalogVersion, Map<Long, Long> readVersionsByTableId) {
        List<Reduction> reductions = new ArrayList<>();
        List<Reduction> trims = new ArrayList<>();
        List<Reduction> removals = new ArrayList<>();
        tables.sort(Comparator.comparingLong(Table::dataVersion));
        for (Table table : tables) {
            WriteHistory coarseHistory = table.history().coarsenInsertions();
            long coarseBytes = estimateBytes(table.withHistory(coarseHistory));
            long readVersion = readVersionsByTableId.getOrDefault(table.getId(), catalogVersion);
            long trimmedBytes = estimateBytes(table.withHistory(coarseHistory.trimThrough(readVersion)));
            reductions.add(
                    new Reduction(new CatalogChange.CoarsenHistory(table.getId()), estimateBytes(table) - coarseBytes));
            trims.add(new Reduction(
                    new CatalogChange.TrimHistory(table.getId(), readVersion), coarseBytes - trimmedBytes));
            removals.add(new Reduction(new CatalogChange.TrimHistory(table.getId(), catalogVersion), trimmedBytes));
        }
        for (List<Reduction> stage : List.of(trims, removals)) {
            stage.sort(Comparator.comparingLong(reduction -> -reduction.freedBytes()));
            reductions.addAll(stage);
        }
        reductions.removeIf(reduction -> reduction.freedBytes() <= 0);
        return reductions;
    }

    private void updateTable(Catalog catalog, long tableId) {
        Table table = catalog.tables().get(tableId);
        long byteCount = table == null ? 0 : estimateBytes(table);
        Long previousBytes = byteCount == 0 ? bytesByTableId.remove(tableId) : bytesByTableId.put(tableId, byteCount);
        totalBytes += byteCount - (previousBytes == null ? 0 : previousBytes);
    }

    private static long estimateBytes(Table table) {
        return table.history().estimateHeapBytes(table.definition().getShardCount());
    }
}
