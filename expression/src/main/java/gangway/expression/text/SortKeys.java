package gangway.expression.text;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys by which values compare if their text does not: jsonb, in which 1.0 equals 1, and {@code bpchar} without a
 * length, which keeps its trailing spaces but ignores them.
 */
public final class SortKeys {
    private SortKeys() {}

    /** Returns whether values of {@code type}, which may be an array type, must be compared by their keys. */
    public static boolean isRequiredFor(DataType type) {
        DataType scalarType = getScalarType(type);
        return scalarType.kind() == TypeKind.JSONB || scalarType.storesPadding();
    }

    public static boolean isJsonb(DataType type) {
        return getScalarType(type).kind() == TypeKind.JSONB;
    }

    /** Returns the key of a boxed value or array that is compared with one of {@code type}. */
    public static @Nullable Object encodeValue(DataType type, @Nullable Object value) {
        return switch (getScalarType(type).kind()) {
            case JSONB -> JsonbSortKeys.encodeValue(value);
            case CHAR -> removePadding(value);
            default -> value;
        };
    }

    private static @Nullable Object removePadding(@Nullable Object value) {
        if (value instanceof List<?> elements) {
            List<@Nullable Object> keys = new ArrayList<>();
            elements.forEach(element -> keys.add(removePadding(element)));
            return keys;
        }
        return value instanceof String text ? Texts.removePadding(text) : value;
    }

    private static DataType getScalarType(DataType type) {
        return Objects.requireNonNullElse(type.elementType(), type);
    }
}
