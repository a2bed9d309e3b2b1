package gangway.coordinator.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import gangway.control.catalog.Catalog;
import gangway.plan.catalog.QualifiedName;
import org.jspecify.annotations.Nullable;

/** Object identifiers. Each is derived from the object's id or name, so all coordinators agree without storing it. */
public final class Oids {
    static final int DATABASE = 5;
    static final int ACCESS_METHOD = 2;
    static final int INDEX_METHOD = 403;
    static final int INTERNAL_LANGUAGE = 12;
    static final int SQL_LANGUAGE = 14;
    static final int DEFAULT_COLLATION = 100;
    static final int DEFAULT_TABLESPACE = 1663;
    static final int SYSTEM_EXTENSION = 13_000;

    /** Clients take an object with a lower identifier to be built in. */
    private static final int FIRST_USER_OID = 16_384;

    private static final int PAYLOAD_BITS = 27;
    private static final int MAX_PREFIX_BITS = 15;

    private static final ImmutableMap<String, Integer> BUILT_IN_SCHEMAS =
            ImmutableMap.of("pg_catalog", 11, "public", 2200);

    /** pg_dump compares {@code tableoid} with these constants. */
    private static final ImmutableMap<String, Integer> BUILT_IN_TABLES = ImmutableMap.of(
            "pg_type",
            1247,
            "pg_proc",
            1255,
            "pg_class",
            1259,
            "pg_am",
            2601,
            "pg_namespace",
            2615,
            "pg_extension",
            3079,
            "pg_collation",
            3456);

    /** By name, the identifiers of PostgreSQL's index access methods. */
    public static final ImmutableMap<String, Integer> INDEX_METHODS =
            ImmutableMap.of("btree", INDEX_METHOD, "hash", 405, "gist", 783, "gin", 2742, "brin", 3580, "spgist", 4000);

    private Oids() {}

    /**
     * Packs both halves of the id, after the bit count of the upper one, because hashes would collide in one of eleven
     * catalogs of 20,000 tables. Only an id that does not fit is hashed, into a range of its own.
     */
    public static int getRelationOid(long relationId) {
        long prefix = relationId >>> Integer.SIZE;
        long counter = Integer.toUnsignedLong((int) relationId);
        int prefixBits = Long.SIZE - Long.numberOfLeadingZeros(prefix);
        int counterBits = PAYLOAD_BITS - prefixBits;
        return prefixBits == 0 || prefixBits > MAX_PREFIX_BITS || counter >> counterBits != 0
                ? hashKey("relation " + relationId, 1 << PAYLOAD_BITS)
                : (int) (((long) prefixBits << PAYLOAD_BITS) | (prefix << counterBits) | counter);
    }

    /** Returns the relation id that {@code oid} packs, or null if it is a hash. */
    static @Nullable Long unpackRelationId(int oid) {
        int prefixBits = oid >>> PAYLOAD_BITS;
        int counterBits = PAYLOAD_BITS - prefixBits;
        long payload = oid & ((1L << PAYLOAD_BITS) - 1);
        long relationId = ((payload >>> counterBits) << Integer.SIZE) | (payload & ((1L << counterBits) - 1));
        return prefixBits > 0 && getRelationOid(relationId) == oid ? relationId : null;
    }

    /** Returns whether a relation of {@code catalog} has the identifier that the new {@code relationId} would get. */
    public static boolean isRelationOidUsed(Catalog catalog, long relationId) {
        int oid = getRelationOid(relationId);
        boolean isHashed = oid < 1 << PAYLOAD_BITS;
        return isHashed && catalog.relationIds().values().stream().anyMatch(id -> getRelationOid(id) == oid);
    }

    static int getVirtualTableOid(QualifiedName name) {
        return BUILT_IN_TABLES.getOrDefault(name.name(), hashKey("virtual table " + name, 1 << PAYLOAD_BITS));
    }

    static int getRelationOid(Catalog catalog, QualifiedName name) {
        Long relationId = catalog.relationIds().get(name);
        return relationId == null ? getVirtualTableOid(name) : getRelationOid(relationId);
    }

    static int getSchemaOid(String name) {
        return BUILT_IN_SCHEMAS.getOrDefault(name, hashKey("schema " + name));
    }

    static int getRoleOid(String name) {
        return hashKey("role " + name);
    }

    static int getFunctionOid(String name) {
        return hashKey("function " + name);
    }

    /** Returns the identifier of an object that belongs to a relation: a column's default or, for 0, a view's rule. */
    static int getPartOid(int relationOid, int columnNumber) {
        return hashKey("part " + relationOid + " " + columnNumber);
    }

    /** Returns the identifier of a relation's constraint, index or sequence, as {@code kind} says. */
    static int getNamedPartOid(int relationOid, String kind, String name) {
        return hashKey(kind + " " + relationOid + " " + name, 1 << PAYLOAD_BITS);
    }

    private static int hashKey(String key) {
        return hashKey(key, Integer.MAX_VALUE);
    }

    private static int hashKey(String key, int limit) {
        return FIRST_USER_OID
                + Math.floorMod(
                        Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt(), limit - FIRST_USER_OID);
    }
}
