package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import gangway.columnar.KeyHash;
import gangway.columnar.RowIdSet;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Table;
import gangway.control.catalog.WriteFootprint;
import gangway.control.layout.CopyPass;
import gangway.plan.catalog.Distribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows and deletions in each file of a run with layout changes. It checks that no row is lost, doubled or in the wrong shard.
 * All replicas of a file are equal, so one map serves all workers.
 */
final class RowModel {
    static final int KEY_COUNT = 8;

    private record RowId(long fileId, int position) {}

    /** {@code value} is unique, and is the spread column. {@code source} is the location from which a layout change copied the row. */
    private record Row(
            RowId id, long key, long value, @Nullable RowId source) {}

    private record Content(List<Row> rows, Set<RowId> deletions) {}

    /** The values that a write adds and removes. */
    private record Effect(List<Long> insertedValues, List<Long> deletedValues) {}

    private final Map<FileId, Content> contentsByFile = new HashMap<>();
    private final Map<Long, Effect> effectsByWriteId = new HashMap<>();
    private long nextValue;

    /** Returns the shards to which {@code pass} writes. */
    Set<Integer> listTargetShards(CopyPass pass) {
        return copyRows(pass, /* copyWriteId= */ 0).keySet();
    }

    /** Computes the files of an attempt, and returns their write. */
    CatalogChange.AppendWrite createWrite(
            SimulatedAttempt attempt, QueryModel model, QueryModel.Plan plan, @Nullable CopyPass pass) {
        long writeId = attempt.grant.grantIndex();
        Table table = attempt.catalog.getTable(QueryModel.TABLE_ID);
        Map<Integer, Content> copies = pass == null ? Map.of() : copyRows(pass, writeId);
        Effect effect = new Effect(new ArrayList<>(), new ArrayList<>());
        List<ShardWrite> files = new ArrayList<>();
        Map<Integer, byte[]> deletedIds = new TreeMap<>();
        for (QueryModel.ShardAccess access :
                Iterables.filter(plan.accesses(), access -> !access.writers().isEmpty())) {
            Content content = switch (model.kind()) {
                case COPY -> requireNonNull(copies.get(access.shard()));
                case COMPACT -> mergeFiles(access.shard(), access.readWriteIds());
                default -> changeRow(table, access, writeId, effect);
            };
            contentsByFile.put(new FileId(QueryModel.TABLE_ID, access.shard(), writeId), content);
            files.add(new ShardWrite(
                    access.shard(),
                    content.rows().size(),
                    content.deletions().size(),
                    1,
                    access.writers(),
                    model.kind() == QueryModel.Kind.COMPACT ? access.readWriteIds() : List.of()));
            if (model.kind() == QueryModel.Kind.UPDATE) {
                content.deletions()
                        .forEach(id -> deletedIds.put(
                                access.shard(),
                                RowIdSet.fromBitmaps(Map.of(id.fileId(), RoaringBitmap.bitmapOf(id.position())))
                                        .encodeBytes()));
            }
        }
        effectsByWriteId.put(writeId, effect);
        boolean isCompaction = model.kind() == QueryModel.Kind.COMPACT;
        return new CatalogChange.AppendWrite(
                QueryModel.TABLE_ID,
                table.definition().schemaVersion(),
                writeId,
                isCompaction,
                files,
                Map.of(),
                new WriteFootprint(attempt.catalog.version(), deletedIds, !isCompaction, null, null, isCompaction));
    }

    /** Checks that the table has exactly the rows that the writes {@code committedWriteIds} leave. */
    void checkRows(Table table, List<Long> committedWriteIds) {
        List<Effect> effects =
                Lists.transform(committedWriteIds, writeId -> requireNonNull(effectsByWriteId.get(writeId)));
        Set<Long> expectedValues = new TreeSet<>();
        effects.forEach(effect -> expectedValues.addAll(effect.insertedValues()));
        effects.forEach(effect -> effect.deletedValues().forEach(expectedValues::remove));
        List<Long> values = new ArrayList<>();
        for (int shard = 0; shard < table.definition().getShardCount(); shard++) {
            Content content = mergeFiles(shard, Longs.asList(table.writes().getWriteIds(shard)));
            if (!content.deletions().isEmpty()) {
                throw new PromiseViolation(
                        "P6", "shard %s deletes %s, which it lacks".formatted(shard, content.deletions()));
            }
            for (Row row : content.rows()) {
                if (!belongsTo(row, table.definition().distribution(), shard)) {
                    throw new PromiseViolation(
                            "P6",
                            "%s is in shard %s of %s"
                                    .formatted(row, shard, table.definition().distribution()));
                }
                values.add(row.value());
            }
        }
        Collections.sort(values);
        if (!values.equals(List.copyOf(expectedValues))) {
            throw new PromiseViolation(
                    "P6", "the table has the rows %s, but %s were committed".formatted(values, expectedValues));
        }
    }

    /** Inserts a row, unless no key belongs to the shard. If the statement has read the shard, that row replaces another. */
    private Content changeRow(Table table, QueryModel.ShardAccess access, long writeId, Effect effect) {
        Distribution layout = table.definition().distribution();
        for (long key = writeId; key < writeId + 4 * KEY_COUNT; key++) {
            Row row = new Row(new RowId(writeId, 0), key % KEY_COUNT, nextValue++, null);
            if (belongsTo(row, layout, access.shard())) {
                List<Row> liveRows =
                        mergeFiles(access.shard(), access.readWriteIds()).rows();
                Row replaced = liveRows.isEmpty() ? null : liveRows.get((int) (writeId % liveRows.size()));
                effect.insertedValues().add(row.value());
                if (replaced != null) {
                    effect.deletedValues().add(replaced.value());
                }
                return new Content(List.of(row), replaced == null ? Set.of() : Set.of(replaced.id()));
            }
        }
        return new Content(List.of(), Set.of());
    }

    private Content mergeFiles(int shard, List<Long> writeIds) {
        List<Content> inputs = Lists.transform(writeIds, writeId -> getContent(shard, writeId));
        Set<RowId> deletions = new LinkedHashSet<>();
        inputs.forEach(input -> deletions.addAll(input.deletions()));
        List<Row> rows = new ArrayList<>();
        inputs.forEach(input -> rows.addAll(input.rows()));
        rows.removeIf(row -> deletions.remove(row.id()));
        return new Content(rows, deletions);
    }

    private Map<Integer, Content> copyRows(CopyPass pass, long copyWriteId) {
        Map<Integer, Content> outputs = new TreeMap<>();
        pass.newWriteIdsByShard().forEach((shard, newWriteIds) -> {
            Content added = mergeFiles(shard, Longs.asList(newWriteIds));
            for (long writeId : pass.getScannedWriteIds(shard)) {
                List<Row> rows = getContent(shard, writeId).rows();
                for (int position = 0; position < rows.size(); position++) {
                    Row row = rows.get(position);
                    if (pass.isDeletion()
                            ? added.deletions().contains(row.id())
                            : added.rows().contains(row)) {
                        RowId source = new RowId((writeId << Byte.SIZE) | shard, position);
                        int targetShard =
                                getShard(row, pass.staging().definition().distribution());
                        Content output = outputs.computeIfAbsent(
                                targetShard, _ -> new Content(new ArrayList<>(), new LinkedHashSet<>()));
                        if (pass.isDeletion()) {
                            output.deletions().add(findCopy(pass, targetShard, source));
                        } else {
                            output.rows()
                                    .add(new Row(
                                            new RowId(copyWriteId, output.rows().size()),
                                            row.key(),
                                            row.value(),
                                            source));
                        }
                    }
                }
            }
        });
        return outputs;
    }

    private RowId findCopy(CopyPass pass, int shard, RowId source) {
        return pass.earlierInsertions().stream()
                .flatMap(write ->
                        Stream.ofNullable(contentsByFile.get(new FileId(QueryModel.TABLE_ID, shard, write.writeId()))))
                .flatMap(content -> content.rows().stream())
                .filter(row -> source.equals(row.source()))
                .map(Row::id)
                .findFirst()
                .orElseThrow(() -> new PromiseViolation("P6", "shard %s has no copy of %s".formatted(shard, source)));
    }

    private Content getContent(int shard, long writeId) {
        return requireNonNull(contentsByFile.get(new FileId(QueryModel.TABLE_ID, shard, writeId)));
    }

    private static boolean belongsTo(Row row, Distribution layout, int shard) {
        return !(layout instanceof Distribution.Hashed) || getShard(row, layout) == shard;
    }

    private static int getShard(Row row, Distribution layout) {
        long keyHash = KeyHash.hashLong(layout instanceof Distribution.Hashed ? row.key() : row.value());
        return layout.getHotKeys().getShard(keyHash, KeyHash.hashLong(row.value()), layout.shardCount());
    }
}
