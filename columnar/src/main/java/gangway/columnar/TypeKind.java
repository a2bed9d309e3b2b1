package gangway.columnar;

/** A SQL type without its modifiers. Names and object identifiers are PostgreSQL's. */
public enum TypeKind {
    /** 0 or 1. */
    BOOLEAN("boolean", "bool", 16, 1000, Representation.LONG),
    SMALLINT("smallint", "int2", 21, 1005, Representation.LONG),
    INTEGER("integer", "int4", 23, 1007, Representation.LONG),
    BIGINT("bigint", "int8", 20, 1016, Representation.LONG),
    /** A double that is exactly representable as a float. */
    REAL("real", "float4", 700, 1021, Representation.DOUBLE),
    DOUBLE("double precision", "float8", 701, 1022, Representation.DOUBLE),
    NUMERIC("numeric", "numeric", 1700, 1231, Representation.NUMERIC),
    TEXT("text", "text", 25, 1009, Representation.TEXT),
    VARCHAR("character varying", "varchar", 1043, 1015, Representation.TEXT),
    /** Held without trailing spaces, and padded on output. */
    CHAR("character", "bpchar", 1042, 1014, Representation.TEXT),
    /** Days since 1970-01-01. */
    DATE("date", "date", 1082, 1182, Representation.LONG),
    /** Microseconds since midnight. */
    TIME("time without time zone", "time", 1083, 1183, Representation.LONG),
    /** Microseconds since 1970-01-01 00:00. */
    TIMESTAMP("timestamp without time zone", "timestamp", 1114, 1115, Representation.LONG),
    /** Microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 1185, Representation.LONG),
    INTERVAL("interval", "interval", 1186, 1187, Representation.OBJECT),
    /** Held as canonical lower-case text, which sorts as the 16 bytes do. */
    UUID("uuid", "uuid", 2950, 2951, Representation.TEXT),
    /** Held as lower-case hexadecimal text with the {@code \x} prefix, which sorts as the bytes do. */
    BYTEA("bytea", "bytea", 17, 1001, Representation.TEXT),
    JSON("json", "json", 114, 199, Representation.TEXT),
    /** One-dimensional, with lower bound 1. Its object identifier depends on the element type. */
    ARRAY("array", "anyarray", 2277, 0, Representation.OBJECT),
    OID("oid", "oid", 26, 1028, Representation.LONG),
    NAME("name", "name", 19, 1003, Representation.TEXT),
    INTERNAL_CHAR("\"char\"", "char", 18, 1002, Representation.TEXT),
    /** The result of a function such as {@code pg_sleep}: the empty string. */
    VOID("void", "void", 2278, 0, Representation.TEXT),
    /** A string literal, NULL or parameter whose type is not resolved yet. */
    UNKNOWN("unknown", "unknown", 705, 0, Representation.TEXT),
    /** Held as its output text, which does not sort as the values do. */
    JSONB("jsonb", "jsonb", 3802, 3807, Representation.TEXT);

    /** The vector classes that can hold values of a kind. */
    public enum Representation {
        /** {@link LongVector}. */
        LONG,
        /** {@link DoubleVector}. */
        DOUBLE,
        /**
         * {@link LongVector} if the type has a fixed scale and every unscaled value fits in 64 bits; else {@link DecimalVector};
         * or {@link ObjectVector} of {@code BigDecimal}. The class may change from one batch of a column to the next.
         */
        NUMERIC,
        /** {@link TextVector} or {@link DictionaryVector}. The class may change from one batch to the next. */
        TEXT,
        /** {@link IntervalVector} for intervals, and otherwise {@link ObjectVector}. */
        OBJECT
    }

    private final String sqlName;
    private final String catalogName;
    private final int oid;
    private final int arrayOid;
    private final Representation representation;

    TypeKind(String sqlName, String catalogName, int oid, int arrayOid, Representation representation) {
        this.sqlName = sqlName;
        this.catalogName = catalogName;
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.representation = representation;
    }

    public String getSqlName() {
        return sqlName;
    }

    /** Returns {@code pg_type.typname}. */
    public String getCatalogName() {
        return catalogName;
    }

    public int getOid() {
        return oid;
    }

    /** Returns the object identifier of the array of this kind, or 0 if there is none. */
    public int getArrayOid() {
        return arrayOid;
    }

    public boolean hasDate() {
        return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
    }

    public Representation getRepresentation() {
        return representation;
    }
}
