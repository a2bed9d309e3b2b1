package gangway.columnar;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the maximum digits of a numeric, or characters of a string; {@link #UNSPECIFIED} if unlimited
 * @param scale the fractional digits of every value of a numeric; {@link #UNSPECIFIED} if each value has its own
 * @param elementType the element type of an array, otherwise null
 */
public record DataType(
        TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
    public static final int UNSPECIFIED = -1;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);
    public static final DataType TEXT = of(TypeKind.TEXT);
    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIME = of(TypeKind.TIME);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UUID = of(TypeKind.UUID);
    public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

    /** The catalog's array of oids, whose subscripts start at 0 and whose text has no braces. Its scale only marks it. */
    public static final DataType OID_VECTOR = new DataType(TypeKind.ARRAY, UNSPECIFIED, 0, of(TypeKind.OID));

    /** Like {@link #OID_VECTOR}, for column numbers and flags. */
    public static final DataType INT2_VECTOR = new DataType(TypeKind.ARRAY, UNSPECIFIED, 0, SMALLINT);

    /** The oid of a function in a catalog column. Its text is the function's name. Its scale only marks it. */
    public static final DataType REGPROC = new DataType(TypeKind.OID, UNSPECIFIED, 0, null);

    private static final int OID_VECTOR_OID = 30;
    private static final int INT2_VECTOR_OID = 22;

    public DataType {
        checkArgument(
                (kind == TypeKind.ARRAY) == (elementType != null), "elementType is %s for kind %s", elementType, kind);
    }

    public static DataType of(TypeKind kind) {
        return new DataType(kind, UNSPECIFIED, UNSPECIFIED, null);
    }

    public static DataType ofNumeric(int precision, int scale) {
        return new DataType(TypeKind.NUMERIC, precision, scale, null);
    }

    public static DataType ofArray(DataType elementType) {
        return new DataType(TypeKind.ARRAY, UNSPECIFIED, UNSPECIFIED, elementType);
    }

    public TypeKind.Representation getRepresentation() {
        return kind.getRepresentation();
    }

    public boolean isCatalogVector() {
        return equals(OID_VECTOR) || equals(INT2_VECTOR);
    }

    /** Returns whether this is a numeric whose values all have {@link #scale} fractional digits. */
    public boolean hasFixedScale() {
        return kind == TypeKind.NUMERIC && scale != UNSPECIFIED;
    }

    /** Returns whether this is {@code bpchar} without a length. A {@code character(n)} is stored without its padding. */
    public boolean storesPadding() {
        return kind == TypeKind.CHAR && precision == UNSPECIFIED;
    }

    /**
     * Returns false if a query can tell two equal values of this type apart, as with 1.0 and 1.00, 0 and -0, '1 month' and
     * '30 days', or trailing spaces. It then matters which of them an operator keeps.
     */
    public boolean areEqualValuesIdentical() {
        return switch (kind) {
            case REAL, DOUBLE, INTERVAL, JSONB -> false;
            case NUMERIC -> hasFixedScale();
            case CHAR -> !storesPadding();
            // Each numeric of an array has its own scale.
            case ARRAY ->
                requireElementType().kind != TypeKind.NUMERIC
                        && requireElementType().areEqualValuesIdentical();
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            case TEXT, VARCHAR, NAME, INTERNAL_CHAR, UUID, BYTEA, JSON, VOID, UNKNOWN -> true;
        };
    }

    public DataType requireElementType() {
        return requireNonNull(elementType, "elementType");
    }

    public int getOid() {
        if (isCatalogVector()) {
            return equals(OID_VECTOR) ? OID_VECTOR_OID : INT2_VECTOR_OID;
        }
        return elementType == null ? kind.getOid() : elementType.kind.getArrayOid();
    }

    /** Returns the name as PostgreSQL's {@code format_type} prints it. */
    @Override
    public String toString() {
        if (elementType != null) {
            return isCatalogVector() ? elementType.kind.getCatalogName() + "vector" : elementType + "[]";
        }
        if (precision == UNSPECIFIED) {
            return kind.getSqlName();
        }
        return kind.getSqlName() + "(" + precision + (hasFixedScale() ? "," + scale : "") + ")";
    }
}
