package gangway.coordinator.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import gangway.control.catalog.Catalog;
import gangway.plan.catalog.QualifiedName;

/** Object identifiers. Each is a hash of the object's id or name, so all coordinators agree without storing it. */
public final class Oids {
    static final int DATABASE = 5;
    static final int ACCESS_METHOD = 2;
    static final int DEFAULT_COLLATION = 100;
    static final int DEFAULT_TABLESPACE = 1663;

    /** Clients take an object with a lower identifier to be built in. */
    private static final int FIRST_USER_OID = 16_384;

    private static final ImmutableMap<String, Integer> BUILT_IN_SCHEMAS =
            ImmutableMap.of("pg_catalog", 11, "public", 2200);

    private Oids() {}

    public static int getRelationOid(long relationId) {
        return hashKey("relation " + relationId);
    }

    static int getRelationOid(Catalog catalog, QualifiedName name) {
        Long relationId = catalog.relationIds().get(name);
        return relationId == null ? hashKey("virtual table " + name) : getRelationOid(relationId);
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

    private static int hashKey(String key) {
        return FIRST_USER_OID
                + Math.floorMod(
                        Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt(), Integer.MAX_VALUE - FIRST_USER_OID);
    }
}
