package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;

/** The properties by which PostgreSQL's protocol and catalogs describe a type. */
public final class PostgresTypes {
    static final ImmutableMap<String, String> CONVERSION_SUFFIXES =
            ImmutableMap.of("typinput", "in", "typoutput", "out", "typreceive", "recv", "typsend", "send");

    private static final int NO_MODIFIER = -1;
    private static final int VARIABLE_LENGTH = -1;
    /** PostgreSQL adds the size of a value's length header to the modifier of a variable-length type. */
    private static final int HEADER_BYTES = 4;

    private static final int SCALE_BITS = 16;

    private static final ImmutableMap<Integer, DataType> TYPES_BY_OID = Stream.of(TypeKind.values())
            .flatMap(kind -> kind == TypeKind.ARRAY
                    ? Stream.of(DataType.OID_VECTOR, DataType.INT2_VECTOR)
                    : Stream.of(DataType.of(kind), DataType.ofArray(DataType.of(kind))))
            .filter(type -> type.getOid() != 0)
            .collect(ImmutableMap.toImmutableMap(DataType::getOid, type -> type));

    private PostgresTypes() {}

    static Collection<DataType> listTypes() {
        return TYPES_BY_OID.values();
    }

    public static Optional<DataType> findType(int oid) {
        return Optional.ofNullable(TYPES_BY_OID.get(oid));
    }

    /** Returns {@code pg_type.typlen}. */
    public static int getLength(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, INTERNAL_CHAR -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL, DATE, OID, VOID -> 4;
            case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
            case INTERVAL, UUID -> 16;
            case NAME -> 64;
            default -> VARIABLE_LENGTH;
        };
    }

    /** Returns {@code pg_attribute.atttypmod}. */
    public static int getModifier(DataType type) {
        if (type.elementType() != null) {
            return getModifier(type.elementType());
        }
        if (type.precision() == DataType.UNSPECIFIED) {
            return NO_MODIFIER;
        }
        return switch (type.kind()) {
            case NUMERIC -> (type.precision() << SCALE_BITS) + type.scale() + HEADER_BYTES;
            case VARCHAR, CHAR -> type.precision() + HEADER_BYTES;
            default -> type.precision();
        };
    }

    /** The inverse of {@link #getModifier}. */
    static DataType applyModifier(DataType type, int modifier) {
        if (modifier < 0) {
            return type;
        }
        int size = modifier - HEADER_BYTES;
        return switch (type.kind()) {
            case ARRAY -> DataType.ofArray(applyModifier(type.requireElementType(), modifier));
            case NUMERIC -> DataType.ofNumeric(size >> SCALE_BITS, size % (1 << SCALE_BITS));
            case VARCHAR, CHAR -> new DataType(type.kind(), size, DataType.UNSPECIFIED, null);
            default -> new DataType(type.kind(), modifier, DataType.UNSPECIFIED, null);
        };
    }

    /** Returns {@code pg_type.typname}. */
    static String getCatalogName(DataType type) {
        if (type.isCatalogVector()) {
            return type.toString();
        }
        return type.elementType() == null ? type.kind().getCatalogName() : "_" + getCatalogName(type.elementType());
    }

    /** Returns {@code pg_type.typcategory}. */
    static String getCategory(DataType type) {
        return switch (type.kind()) {
            case ARRAY -> "A";
            case BOOLEAN -> "B";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> "N";
            case VOID -> "P";
            case TEXT, VARCHAR, CHAR, NAME -> "S";
            case INTERVAL -> "T";
            case UNKNOWN -> "X";
            case INTERNAL_CHAR -> "Z";
            default -> "U";
        };
    }

    static int getCollationOid(DataType type) {
        return getCategory(requireNonNullElse(type.elementType(), type)).equals("S") ? Oids.DEFAULT_COLLATION : 0;
    }

    /** Returns PostgreSQL's name of a type's function with one of the {@link #CONVERSION_SUFFIXES}. */
    static String getFunctionName(DataType type, String suffix) {
        return switch (type.kind()) {
                    case ARRAY -> type.isCatalogVector() ? type.toString() : "array_";
                    case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, NUMERIC, UUID, JSON, JSONB, VOID ->
                        getCatalogName(type) + "_";
                    default -> getCatalogName(type);
                }
                + suffix;
    }
}
