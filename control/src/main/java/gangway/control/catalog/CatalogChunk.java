package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.plan.catalog.QualifiedName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A part of one version of the catalog, small enough for one message.
 *
 * @param base in the first chunk, the catalog without the maps that the chunks divide; otherwise null
 */
public record CatalogChunk(
        @Nullable Catalog base,
        Map<String, ObjectAttributes> schemas,
        Map<QualifiedName, Long> relationIds,
        Map<Long, Table> tables,
        Map<Long, PlacementGroup> groups,
        Map<Long, View> views,
        Map<String, User> users,
        Map<Long, TableHistory> histories,
        Map<String, NamedSnapshot> snapshots) {
    private static final long TARGET_BYTES = 1 << 20;

    private CatalogChunk(@Nullable Catalog base) {
        this(
                base,
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>());
    }

    public static List<CatalogChunk> splitCatalog(Catalog catalog) {
        Catalog base = new Catalog(
                catalog.version(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                catalog.teams(),
                Map.of(),
                catalog.workers(),
                catalog.liveWorkers(),
                catalog.tableChanges(),
                ViewIndex.EMPTY,
                catalog.usage(),
                catalog.history().withEntries(Map.of(), Map.of()),
                catalog.external());
        ChunkList list = new ChunkList(base);
        list.addEntries(catalog.schemas(), CatalogChunk::schemas, EncodedSizes::estimateValue);
        list.addEntries(catalog.relationIds(), CatalogChunk::relationIds, EncodedSizes::estimateValue);
        list.addEntries(catalog.tables(), CatalogChunk::tables, EncodedSizes::estimateTable);
        list.addEntries(catalog.groups(), CatalogChunk::groups, EncodedSizes::estimateValue);
        list.addEntries(catalog.views(), CatalogChunk::views, EncodedSizes::estimateValue);
        list.addEntries(catalog.users(), CatalogChunk::users, EncodedSizes::estimateValue);
        list.addEntries(catalog.history().tables(), CatalogChunk::histories, EncodedSizes::estimateValue);
        list.addEntries(catalog.history().snapshots(), CatalogChunk::snapshots, EncodedSizes::estimateValue);
        return list.chunks;
    }

    /** Returns the catalog of the chunks up to this one. {@code earlier} is that of the previous ones, if there are any. */
    public Catalog extendCatalog(@Nullable Catalog earlier) {
        Catalog catalog = base != null ? base : requireNonNull(earlier);
        return new Catalog(
                catalog.version(),
                PersistentMaps.toOrderedMap(catalog.schemas()).plusAll(schemas),
                PersistentMaps.toSortedMap(catalog.relationIds()).plusAll(relationIds),
                PersistentMaps.toSortedMap(catalog.tables()).plusAll(tables),
                PersistentMaps.toSortedMap(catalog.groups()).plusAll(groups),
                PersistentMaps.toOrderedMap(catalog.views()).plusAll(views),
                catalog.teams(),
                PersistentMaps.toOrderedMap(catalog.users()).plusAll(users),
                catalog.workers(),
                catalog.liveWorkers(),
                catalog.tableChanges(),
                catalog.viewIndex().addViews(views.values()),
                catalog.usage(),
                catalog.history()
                        .withEntries(
                                PersistentMaps.toSortedMap(catalog.history().tables())
                                        .plusAll(histories),
                                PersistentMaps.toSortedMap(catalog.history().snapshots())
                                        .plusAll(snapshots)),
                catalog.external());
    }

    private static final class ChunkList {
        final List<CatalogChunk> chunks = new ArrayList<>();
        private long lastChunkBytes;

        ChunkList(Catalog base) {
            chunks.add(new CatalogChunk(base));
        }

        <K, V> void addEntries(
                Map<K, V> entries, Function<CatalogChunk, Map<K, V>> getTarget, ToLongFunction<V> estimateBytes) {
            entries.forEach((key, value) -> {
                if (lastChunkBytes >= TARGET_BYTES) {
                    chunks.add(new CatalogChunk(null));
                    lastChunkBytes = 0;
                }
                getTarget.apply(chunks.getLast()).put(key, value);
                lastChunkBytes += EncodedSizes.RECORD_BYTES + estimateBytes.applyAsLong(value);
            });
        }
    }
}
