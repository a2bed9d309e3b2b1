package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** Decides which history the leader gives up: what its retention period has passed, and the oldest when space is short. */
public final class HistoryExpiry {
    private static final int MAX_CHANGED_TABLE_COUNT = 4096;

    /** The managers admit no query while they apply a change. */
    private static final int MAX_DISCARDING_TABLE_COUNT = 512;

    /** What a worker can be short of. The history that takes most of one need not take much of the other. */
    public enum Resource {
        DISK,
        SEGMENTS
    }

    /**
     * What the history must give up, so that the replicated state stays within its limit.
     *
     * @param excessBytesByTeam as {@link StateSizes} measures them
     */
    public record MemoryShortage(boolean discardsStatistics, Map<String, Long> excessBytesByTeam) {
        public static final MemoryShortage NONE = new MemoryShortage(false, Map.of());
    }

    /** An ended epoch or a history write, which a horizon of {@code endMicros} removes or reduces to the rows of snapshots. */
    private record Item(long tableId, long endMicros, long byteCount, Object metadata) {}

    private final Catalog catalog;
    private final Map<Long, Long> horizonsByTableId = new TreeMap<>();
    private final Consumer<String> warnings;

    private final SpaceExpiry spaceExpiry;
    private final long recoveryIndex;

    public HistoryExpiry(Catalog catalog, Consumer<String> warnings) {
        this(catalog, warnings, new SpaceExpiry(), /* recoveryIndex= */ 0);
    }

    /** {@code recoveryIndex} is the state index of the latest forced recovery, or 0. */
    public HistoryExpiry(Catalog catalog, Consumer<String> warnings, SpaceExpiry spaceExpiry, long recoveryIndex) {
        this.catalog = catalog;
        this.warnings = warnings;
        this.spaceExpiry = spaceExpiry;
        this.recoveryIndex = recoveryIndex;
    }

    /** {@code shortages} has the resources that workers have nearly used up. */
    public List<CatalogChange> planExpiry(
            long nowMicros, Collection<SpaceExpiry.Shortage> shortages, MemoryShortage memory) {
        Map<String, List<Long>> tableIdsByOwner = new TreeMap<>();
        Map<String, Long> bytesByOwner = new TreeMap<>();
        List<Long> discardingTableIds = new ArrayList<>();
        for (Map.Entry<Long, TableHistory> entry : catalog.history().tables().entrySet()) {
            TableHistory history = entry.getValue();
            if (history.epochs().getFirst().table() != null || history.byteCount() > 0) {
                if (memory.discardsStatistics()
                        && discardingTableIds.size() < MAX_DISCARDING_TABLE_COUNT
                        && PastStatistics.canDiscardStatistics(
                                history.epochs(), catalog.tables().get(entry.getKey()))) {
                    discardingTableIds.add(entry.getKey());
                }
                tableIdsByOwner
                        .computeIfAbsent(history.owner(), _ -> new ArrayList<>())
                        .add(entry.getKey());
                bytesByOwner.merge(history.owner(), history.byteCount(), Long::sum);
                expireByTime(
                        entry.getKey(),
                        history,
                        history.computeHorizon(catalog.history().clock(), nowMicros));
            }
        }
        bytesByOwner.forEach((owner, byteCount) -> {
            Long limitBytes = catalog.getTeamSettings(owner).storageLimitBytes();
            long excessBytes = limitBytes == null ? 0 : catalog.usage().getByteCount(owner) + byteCount - limitBytes;
            if (excessBytes > 0) {
                expireOldest(
                        owner,
                        listItems(requireNonNull(tableIdsByOwner.get(owner))),
                        Item::byteCount,
                        excessBytes,
                        "it has reached its storage_limit");
            }
        });
        memory.excessBytesByTeam()
                .forEach((owner, excessBytes) -> expireMetadata(
                        owner,
                        tableIdsByOwner.getOrDefault(owner, List.of()),
                        excessBytes,
                        memory.discardsStatistics()));
        catalog.groups().values().forEach(this::expireLostFiles);
        spaceExpiry.expireHistory(catalog, nowMicros, shortages, this);
        List<CatalogChange> changes = new ArrayList<>();
        if (!horizonsByTableId.isEmpty()) {
            changes.add(new CatalogChange.ExpireHistory(horizonsByTableId));
        }
        if (!discardingTableIds.isEmpty()) {
            changes.add(new CatalogChange.DiscardPastStatistics(discardingTableIds));
        }
        return changes;
    }

    /** Statistics that are about to be discarded reduce the excess, so no history is lost in their place. */
    private void expireMetadata(String owner, List<Long> tableIds, long excessBytes, boolean discardsStatistics) {
        long remainingBytes = excessBytes;
        for (long tableId : discardsStatistics ? tableIds : List.<Long>of()) {
            remainingBytes -= PastStatistics.measureDiscardableBytes(
                    requireNonNull(catalog.history().tables().get(tableId)).epochs(),
                    catalog.tables().get(tableId));
        }
        expireOldest(
                owner,
                listItems(tableIds),
                item -> StateSizes.measureValue(item.metadata()),
                remainingBytes,
                "it has reached its share of the cluster's metadata");
    }

    private void expireByTime(long tableId, TableHistory history, long horizonMicros) {
        for (Epoch epoch : history.epochs()) {
            LongPredicate expires = endMicros -> endMicros > history.horizonMicros() && endMicros <= horizonMicros;
            if (expires.test(epoch.endMicros())
                    || Iterables.any(
                            epoch.deletedRows().bounds().values(), bound -> expires.test(bound.maxDeletionMicros()))) {
                raiseHorizon(tableId, horizonMicros);
            }
        }
    }

    private void expireOldest(
            String owner, List<Item> items, ToLongFunction<Item> measure, long amount, String reason) {
        long remainingAmount = amount;
        Item last = null;
        for (Iterator<Item> iterator = items.iterator(); iterator.hasNext() && remainingAmount > 0; ) {
            Item item = iterator.next();
            if (measure.applyAsLong(item) > 0) {
                remainingAmount -= measure.applyAsLong(item);
                raiseHorizon(item.tableId(), item.endMicros());
                last = item;
            }
        }
        if (last != null) {
            reportLoss(owner, last.endMicros(), reason);
        }
    }

    void reportLoss(String owner, long endMicros, String reason) {
        warnings.accept("Team \"%s\" loses history up to %s, because %s"
                .formatted(owner, Instant.EPOCH.plus(endMicros, ChronoUnit.MICROS), reason));
    }

    /** Returns what a higher horizon would free, oldest first. */
    private List<Item> listItems(List<Long> tableIds) {
        List<Item> items = new ArrayList<>();
        for (long tableId : tableIds) {
            TableHistory history = requireNonNull(catalog.history().tables().get(tableId));
            RetainedTimes times = catalog.history().getRetainedTimes(tableId, history.horizonMicros());
            List<Item> tableItems = new ArrayList<>();
            for (Epoch epoch : history.epochs()) {
                if (epoch.table() != null && times.countSnapshots(epoch.startMicros(), epoch.endMicros()) == 0) {
                    tableItems.add(new Item(
                            tableId,
                            epoch.endMicros(),
                            epoch.table().writes().getByteCount(),
                            Arrays.asList(
                                    epoch, epoch.endMicros() == history.lastDeletionMicros() ? history.drop() : null)));
                }
                for (Write write : epoch.deletedRows().listWrites()) {
                    tableItems.add(new Item(
                            tableId, epoch.deletedRows().getMaxDeletionMicros(write), write.countBytes(), write));
                }
            }
            tableItems.stream()
                    .filter(item -> item.endMicros() > history.horizonMicros())
                    .forEach(items::add);
        }
        items.sort(Comparator.comparingLong(Item::endMicros));
        return items;
    }

    /**
     * No move of a shard can end while it lists a file that no replica has. A file from before a forced recovery does not count as
     * lost, because a worker that registers at any later time may have it.
     */
    private void expireLostFiles(PlacementGroup group) {
        for (int shard = 0;
                shard < group.shards().size() && !group.retainedWritesByTable().isEmpty();
                shard++) {
            List<Assignment> replicas = group.shards().get(shard).assignments();
            if (Iterables.any(replicas, Assignment::isComplete)) {
                continue;
            }
            for (Map.Entry<Long, List<RetainedWrite>> table :
                    group.retainedWritesByTable().entrySet()) {
                TableHistory history = catalog.history().tables().get(table.getKey());
                for (RetainedWrite write : table.getValue()) {
                    if (history != null
                            && write.isHeld()
                            && write.writeId() > recoveryIndex
                            && write.hasShard(shard)
                            && !Iterables.any(replicas, replica -> replica.hasFile(table.getKey(), write))) {
                        expireWrite(table.getKey(), history, write.writeId());
                    }
                }
            }
        }
    }

    private void expireWrite(long tableId, TableHistory history, long writeId) {
        for (Epoch epoch : history.epochs()) {
            long endMicros = epoch.getEndMicros(writeId);
            if (endMicros > history.horizonMicros()
                    && Iterables.any(epoch.listWrites(), write -> write.writeId() == writeId)) {
                raiseHorizon(tableId, endMicros);
            }
        }
    }

    /** Returns whether this round has raised the table's horizon to {@code endMicros}. */
    boolean isExpired(long tableId, long endMicros) {
        return horizonsByTableId.getOrDefault(tableId, Long.MIN_VALUE) >= endMicros;
    }

    void raiseHorizon(long tableId, long horizonMicros) {
        if (horizonsByTableId.size() < MAX_CHANGED_TABLE_COUNT) {
            horizonsByTableId.merge(tableId, horizonMicros, Math::max);
        }
    }
}
