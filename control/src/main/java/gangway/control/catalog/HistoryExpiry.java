package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** Decides which history the leader gives up: what its retention period has passed, and the oldest when space is short. */
public final class HistoryExpiry {
    private static final int MAX_CHANGED_TABLE_COUNT = 4096;

    /** The ended epochs that no snapshot holds may take this much more of the catalog than the existing tables. */
    private static final long MAX_SPARE_CATALOG_BYTES = 64 << 20;

    /** The part of its history that a team loses in each round while a worker is short of space. */
    private static final int SHORTAGE_DIVISOR = 4;

    /** What a worker can be short of. The history that takes most of one need not take much of the other. */
    public enum Resource {
        DISK,
        SEGMENTS
    }

    /** An ended epoch or a history write, which a horizon of {@code endMicros} removes or reduces to the rows of snapshots. */
    private record Item(long tableId, long endMicros, long byteCount, long segmentCount, long catalogBytes) {}

    private final Catalog catalog;
    private final Map<Long, Long> horizonsByTableId = new TreeMap<>();
    private final Consumer<String> warnings;

    public HistoryExpiry(Catalog catalog, Consumer<String> warnings) {
        this.catalog = catalog;
        this.warnings = warnings;
    }

    /** {@code shortages} has the resources that some worker has nearly used up. */
    public List<CatalogChange> planExpiry(long nowMicros, Set<Resource> shortages) {
        Map<String, List<Long>> tableIdsByOwner = new TreeMap<>();
        Map<String, Long> bytesByOwner = new TreeMap<>();
        long catalogBytes = 0;
        for (Map.Entry<Long, TableHistory> entry : catalog.history().tables().entrySet()) {
            TableHistory history = entry.getValue();
            if (history.epochs().getFirst().table() != null || history.byteCount() > 0) {
                catalogBytes += EncodedSizes.estimateHistory(history);
                tableIdsByOwner
                        .computeIfAbsent(history.owner(), _ -> new ArrayList<>())
                        .add(entry.getKey());
                bytesByOwner.merge(history.owner(), history.byteCount(), Long::sum);
                expireByTime(entry.getKey(), history, history.computeHorizon(nowMicros));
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
        for (Resource resource : shortages) {
            expireLargestTeam(
                    tableIdsByOwner,
                    resource == Resource.DISK ? Item::byteCount : Item::segmentCount,
                    (teamSize, _) -> Math.ceilDiv(teamSize, SHORTAGE_DIVISOR),
                    resource == Resource.DISK ? "a worker is short of space" : "a worker has too many segments");
        }
        if (catalogBytes > MAX_SPARE_CATALOG_BYTES) {
            long maxBytes = MAX_SPARE_CATALOG_BYTES
                    + catalog.tables().values().stream()
                            .mapToLong(EncodedSizes::estimateTable)
                            .sum();
            expireLargestTeam(
                    tableIdsByOwner,
                    Item::catalogBytes,
                    (_, totalBytes) -> totalBytes - maxBytes,
                    "dropped and truncated tables fill the catalog");
        }
        catalog.groups().values().forEach(this::expireLostFiles);
        return horizonsByTableId.isEmpty() ? List.of() : List.of(new CatalogChange.ExpireHistory(horizonsByTableId));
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

    /** {@code computeExcess} gets the sizes of the largest team and of all teams. */
    private void expireLargestTeam(
            Map<String, List<Long>> tableIdsByOwner,
            ToLongFunction<Item> measure,
            LongBinaryOperator computeExcess,
            String reason) {
        Map<String, List<Item>> itemsByOwner = new TreeMap<>(Maps.transformValues(tableIdsByOwner, this::listItems));
        Map<String, Long> sizesByOwner = new TreeMap<>(Maps.transformValues(
                itemsByOwner, items -> items.stream().mapToLong(measure).sum()));
        if (!sizesByOwner.isEmpty()) {
            Map.Entry<String, Long> largest = Collections.max(sizesByOwner.entrySet(), Map.Entry.comparingByValue());
            expireOldest(
                    largest.getKey(),
                    requireNonNull(itemsByOwner.get(largest.getKey())),
                    measure,
                    computeExcess.applyAsLong(
                            largest.getValue(),
                            sizesByOwner.values().stream()
                                    .mapToLong(size -> size)
                                    .sum()),
                    reason);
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
            warnings.accept("Team \"%s\" loses history up to %s, because %s"
                    .formatted(owner, Instant.EPOCH.plus(last.endMicros(), ChronoUnit.MICROS), reason));
        }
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
                            countSegments(epoch.table().writes().getContents().writes()),
                            EncodedSizes.estimateEndedTable(epoch.table())
                                    + (epoch.endMicros() == history.lastDeletionMicros()
                                            ? EncodedSizes.estimateDrop(history)
                                            : 0)));
                }
                for (Write write : epoch.deletedRows().listWrites()) {
                    tableItems.add(new Item(
                            tableId,
                            epoch.deletedRows().getMaxDeletionMicros(write),
                            write.countBytes(),
                            countSegments(List.of(write)),
                            0));
                }
            }
            tableItems.stream()
                    .filter(item -> item.endMicros() > history.horizonMicros())
                    .forEach(items::add);
        }
        items.sort(Comparator.comparingLong(Item::endMicros));
        return items;
    }

    private static long countSegments(List<Write> writes) {
        return writes.stream()
                .flatMapToLong(write -> Arrays.stream(write.shardBitmap()))
                .map(Long::bitCount)
                .sum();
    }

    /** No move of a shard can end while it lists a file that no replica has. */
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
            DeletedRows.Bound bound = epoch.deletedRows().bounds().get(writeId);
            long endMicros = bound == null ? epoch.endMicros() : bound.maxDeletionMicros();
            if (endMicros > history.horizonMicros()
                    && Iterables.any(epoch.listWrites(), write -> write.writeId() == writeId)) {
                raiseHorizon(tableId, endMicros);
            }
        }
    }

    private void raiseHorizon(long tableId, long horizonMicros) {
        if (horizonsByTableId.size() < MAX_CHANGED_TABLE_COUNT) {
            horizonsByTableId.merge(tableId, horizonMicros, Math::max);
        }
    }
}
