package gangway.coordinator.pgcatalog;

import com.google.common.collect.ImmutableMap;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.User;
import gangway.coordinator.pgcatalog.HashedOids.ObjectKey;
import gangway.plan.catalog.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Object identifiers. Each is derived from the catalog, so all coordinators agree without storing it. */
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
    static final int FIRST_USER_OID = 16_384;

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
                ? createRelationKey(relationId).computeHash()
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
        // No other object is in this range, because a packed prefix of one bit is 1.
        int firstOid = 1 << PAYLOAD_BITS;
        return BUILT_IN_TABLES.getOrDefault(
                name.name(), firstOid + new ObjectKey("virtual table " + name, firstOid / 2).computeHash());
    }

    static int getRelationOid(Catalog catalog, QualifiedName name) {
        Long relationId = catalog.relationIds().get(name);
        return relationId == null ? getVirtualTableOid(name) : getRelationOid(relationId);
    }

    /** Returns the identifier of a schema that every cluster has. */
    static int getBuiltInSchemaOid(String name) {
        return BUILT_IN_SCHEMAS.getOrDefault(name, createSchemaKey(name).computeHash());
    }

    static int getSchemaOid(Catalog catalog, String name) {
        return BUILT_IN_SCHEMAS.getOrDefault(name, HashedOids.getNameOid(catalog, createSchemaKey(name)));
    }

    static int getAdministratorOid() {
        return createRoleKey(User.ADMINISTRATOR_NAME).computeHash();
    }

    static int getRoleOid(Catalog catalog, String name) {
        return HashedOids.getNameOid(catalog, createRoleKey(name));
    }

    static int getFunctionOid(String name) {
        return new ObjectKey("function " + name, Integer.MAX_VALUE).computeHash();
    }

    /** Returns the identifier of an object that belongs to a relation: a column's default or, for 0, a view's rule. */
    static int getPartOid(Catalog catalog, int relationOid, int columnNumber) {
        return HashedOids.getPartOid(catalog, createPartKey(relationOid, columnNumber));
    }

    /** Returns the identifier of a relation's constraint, index or sequence, as {@code kind} says. */
    static int getNamedPartOid(Catalog catalog, int relationOid, String kind, String name) {
        return HashedOids.getPartOid(catalog, createNamedPartKey(relationOid, kind, name));
    }

    /** Returns the keys of the relations whose identifiers are hashes. */
    static List<ObjectKey> listRelationKeys(List<Long> relationIds) {
        return relationIds.stream()
                .filter(relationId -> getRelationOid(relationId) < 1 << PAYLOAD_BITS)
                .map(Oids::createRelationKey)
                .toList();
    }

    static ObjectKey createSchemaKey(String name) {
        return new ObjectKey("schema " + name, Integer.MAX_VALUE);
    }

    static ObjectKey createRoleKey(String name) {
        return new ObjectKey("role " + name, Integer.MAX_VALUE);
    }

    static ObjectKey createPartKey(int relationOid, int columnNumber) {
        return new ObjectKey("part " + relationOid + " " + columnNumber, Integer.MAX_VALUE);
    }

    static ObjectKey createNamedPartKey(int relationOid, String kind, String name) {
        return new ObjectKey(kind + " " + relationOid + " " + name, 1 << PAYLOAD_BITS);
    }

    private static ObjectKey createRelationKey(long relationId) {
        return new ObjectKey("relation " + relationId, 1 << PAYLOAD_BITS);
    }
}
