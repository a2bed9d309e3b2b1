package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.sql.syntax.TypeName;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Resolves type names. */
public final class TypeNames {
    private static final int MAX_NUMERIC_PRECISION = 1000;
    private static final int MAX_TIME_PRECISION = 6;
    private static final int MAX_STRING_LENGTH = 10_485_760;
    private static final Map<String, TypeKind> KINDS_BY_NAME = Arrays.stream(TypeKind.values())
            .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN && kind != TypeKind.VOID)
            .collect(Collectors.toUnmodifiableMap(TypeKind::getCatalogName, kind -> kind));
    private static final Set<String> UNSUPPORTED_NAMES = Set.of(
            "bit",
            "box",
            "cidr",
            "circle",
            "daterange",
            "inet",
            "int4range",
            "int8range",
            "line",
            "macaddr",
            "money",
            "numrange",
            "point",
            "polygon",
            "serial",
            "bigserial",
            "smallserial",
            "timetz",
            "tsquery",
            "tsrange",
            "tstzrange",
            "tsvector",
            "varbit",
            "xml");

    private TypeNames() {}

    public static boolean isBuiltIn(TypeName name) {
        return name.isArray() || KINDS_BY_NAME.containsKey(name.name());
    }

    public static DataType resolveType(TypeName name) {
        DataType type =
                AnalysisContext.locateErrors(name.position(), () -> resolveScalarType(name.name(), name.modifiers()));
        return name.isArray() ? DataType.ofArray(type) : type;
    }

    private static DataType resolveScalarType(String name, List<Integer> modifiers) {
        TypeKind kind = KINDS_BY_NAME.get(name);
        if (kind == null) {
            throw UNSUPPORTED_NAMES.contains(name) || CastAnalyzer.isIdentifierType(name)
                    ? SqlException.createUnsupported("type " + name)
                    : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
        }
        if (modifiers.isEmpty()) {
            return DataType.of(kind);
        }
        int first = modifiers.getFirst();
        if (modifiers.size() > (kind == TypeKind.NUMERIC ? 2 : 1)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too many modifiers for type " + name);
        }
        return switch (kind) {
            case NUMERIC -> {
                int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
                if (scale < 0 || scale > MAX_NUMERIC_PRECISION) {
                    throw SqlException.createUnsupported("numeric scale " + scale);
                }
                yield DataType.ofNumeric(checkModifier("NUMERIC precision", first, MAX_NUMERIC_PRECISION), scale);
            }
            case VARCHAR, CHAR ->
                new DataType(
                        kind, checkModifier("string length", first, MAX_STRING_LENGTH), DataType.UNSPECIFIED, null);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
                if (first < 0 || (first < MAX_TIME_PRECISION && kind == TypeKind.INTERVAL)) {
                    throw SqlException.createUnsupported("precision " + first + " for type " + name);
                }
                yield first < MAX_TIME_PRECISION
                        ? new DataType(kind, first, DataType.UNSPECIFIED, null)
                        : DataType.of(kind);
            }
            default ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
        };
    }

    private static int checkModifier(String description, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s %s must be between 1 and %s".formatted(description, value, maximum));
        }
        return value;
    }
}
