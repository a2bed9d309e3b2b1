package gangway.coordinator.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.User;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the hashed identifiers of a catalog version unique. Of the objects with one hash, the first in a fixed order keeps it, and
 * the others get the next free numbers, so all coordinators agree.
 */
final class HashedOids {
    /** Identifies an object, whose identifier is below {@code limit}. */
    record ObjectKey(String text, int limit) {
        int computeHash() {
            int hash = Hashing.murmur3_32_fixed().hashString(text, UTF_8).asInt();
            return Oids.FIRST_USER_OID + Math.floorMod(hash, limit - Oids.FIRST_USER_OID);
        }
    }

    private record Parts(List<Relation> relations, HashedOids oids) {}

    private static final LoadingCache<Catalog, HashedOids> NAMES =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(HashedOids::assignNames));
    private static final LoadingCache<Catalog, HashedOids> PARTS =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(HashedOids::assignParts));

    /** Most catalog versions change no definition, and so reuse this. */
    private static volatile Parts latestParts = new Parts(List.of(), new HashedOids(List.of()));

    private final Map<ObjectKey, Integer> replacementsByKey = new HashMap<>();

    private HashedOids(Iterable<ObjectKey> keys) {
        Set<Integer> usedOids = new HashSet<>();
        List<ObjectKey> collidingKeys = new ArrayList<>();
        for (ObjectKey key : keys) {
            if (!usedOids.add(key.computeHash())) {
                collidingKeys.add(key);
            }
        }
        for (ObjectKey key : collidingKeys) {
            int oid = key.computeHash();
            while (!usedOids.add(oid)) {
                oid = oid + 1 == key.limit() ? Oids.FIRST_USER_OID : oid + 1;
            }
            replacementsByKey.put(key, oid);
        }
    }

    /** Returns the identifier of a schema or role. */
    static int getNameOid(Catalog catalog, ObjectKey key) {
        return NAMES.getUnchecked(catalog).getOid(key);
    }

    /** Returns the identifier of an object that belongs to a relation. */
    static int getPartOid(Catalog catalog, ObjectKey key) {
        return PARTS.getUnchecked(catalog).getOid(key);
    }

    private int getOid(ObjectKey key) {
        return replacementsByKey.getOrDefault(key, key.computeHash());
    }

    /** The built-in names come first, so that they have the same identifiers in every catalog. */
    private static HashedOids assignNames(Catalog catalog) {
        Stream<String> schemas = Stream.concat(
                Stream.of("information_schema", AuditSchema.NAME),
                catalog.schemas().keySet().stream().sorted());
        Stream<String> roles = Stream.concat(
                Stream.of(User.ADMINISTRATOR_NAME),
                Stream.concat(catalog.users().keySet().stream(), catalog.teams().keySet().stream())
                        .sorted());
        return new HashedOids(Stream.concat(schemas.map(Oids::createSchemaKey), roles.map(Oids::createRoleKey))
                .distinct()
                .toList());
    }

    private static HashedOids assignParts(Catalog catalog) {
        List<Relation> relations = new ArrayList<>();
        catalog.tables().values().forEach(table -> relations.add(table.definition()));
        catalog.views().values().forEach(view -> relations.add(view.definition()));
        Parts parts = latestParts;
        if (!relations.equals(parts.relations())) {
            List<Long> relationIds = catalog.relationIds().values().stream()
                    .sorted(Comparator.naturalOrder())
                    .toList();
            parts = new Parts(
                    relations,
                    new HashedOids(Iterables.concat(
                            Oids.listRelationKeys(relationIds),
                            Iterables.concat(Iterables.transform(relationIds, id -> listPartKeys(catalog, id))))));
            latestParts = parts;
        }
        return parts.oids();
    }

    private static List<ObjectKey> listPartKeys(Catalog catalog, long relationId) {
        int relationOid = Oids.getRelationOid(relationId);
        List<ObjectKey> keys = new ArrayList<>(List.of(Oids.createPartKey(relationOid, 0)));
        if (catalog.findRelation(relationId) instanceof TableDefinition table) {
            IntStream.rangeClosed(1, table.columns().size())
                    .forEach(number -> keys.add(Oids.createPartKey(relationOid, number)));
            table.constraints().forEach(constraint -> {
                keys.add(Oids.createNamedPartKey(relationOid, "constraint", constraint.name()));
                keys.add(Oids.createNamedPartKey(relationOid, "index", constraint.name()));
            });
            table.sequences()
                    .forEach(sequence -> keys.add(Oids.createNamedPartKey(relationOid, "sequence", sequence.name())));
        }
        return keys;
    }
}
