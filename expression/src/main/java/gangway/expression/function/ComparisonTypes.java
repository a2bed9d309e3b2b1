package gangway.expression.function;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.kernel.Casts;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brings the operands of a comparison into one family, with no cast where a column can be compared as it is. */
final class ComparisonTypes {
    private ComparisonTypes() {}

    /** Returns the type in which two operands are compared, or throws 42883 that names {@code symbol}. */
    static DataType getComparisonType(String symbol, Expression left, Expression right) {
        DataType type = findComparisonType(left.type(), right.type());
        if (type == null || type.kind() == TypeKind.JSON || type.kind() == TypeKind.VOID) {
            throw new OverloadResolver(symbol, true, List.of(left, right)).createUndefinedError();
        }
        return TypeCoercion.removeModifiers(type);
    }

    /** Coerces {@code operand} to {@code type} unless it is already in that type's family. */
    static Expression coerceToFamily(Expression operand, DataType type) {
        boolean isInFamily = type.kind() != TypeKind.ARRAY
                && getFamily(operand.type().kind()) == getFamily(type.kind())
                && (type.kind() == TypeKind.CHAR
                        ? operand.type().kind() == TypeKind.CHAR
                        : !operand.type().storesPadding());
        return isInFamily ? operand : TypeCoercion.coerceToKind(operand, type);
    }

    private static @Nullable DataType findComparisonType(DataType left, DataType right) {
        Set<TypeKind> kinds = EnumSet.of(left.kind(), right.kind());
        kinds.remove(TypeKind.UNKNOWN);
        if (kinds.stream().allMatch(Casts::isString)) {
            // Trailing spaces are insignificant if a character(n) meets anything but text or a name.
            boolean ignoresPadding =
                    kinds.contains(TypeKind.CHAR) && !kinds.contains(TypeKind.TEXT) && !kinds.contains(TypeKind.NAME);
            return ignoresPadding ? DataType.of(TypeKind.CHAR) : DataType.TEXT;
        }
        DataType wider = TypeCoercion.isImplicit(left, right) ? right : left;
        if (!TypeCoercion.isImplicit(right, wider)) {
            return null;
        }
        return wider.kind() == TypeKind.REAL && kinds.size() == 2 ? DataType.DOUBLE : wider;
    }

    private static TypeKind getFamily(TypeKind kind) {
        return switch (kind) {
            case SMALLINT, INTEGER, OID -> TypeKind.BIGINT;
            case REAL -> TypeKind.DOUBLE;
            default -> Casts.isString(kind) ? TypeKind.TEXT : kind;
        };
    }
}
