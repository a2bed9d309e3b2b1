package gangway.expression.function;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import java.util.List;

/** PostgreSQL's rules for conversions and common types. */
@SuppressWarnings("DoNotCallSuggester")
public final class TypeCoercion {
    private TypeCoercion() {}

    public static boolean canCoerce(DataType source, DataType target, CoercionContext context) {
        throw SqlException.createUnsupported("canCoerce");
    }

    /**
     * Returns an expression of exactly the type {@code target}, or throws 42846. A constant of unknown type is parsed
     * now unless its value depends on the session. A parameter of unknown type becomes a parameter of the target's
     * kind, so the inferred types can be read from the resolved tree.
     */
    public static Expression coerce(Expression expression, DataType target, CoercionContext context) {
        throw SqlException.createUnsupported("coerce");
    }

    /**
     * Returns the type to which all of {@code types} convert implicitly, or throws 42804 with the name of
     * {@code construct}, such as UNION. Integers and fixed-scale numerics give the greatest scale.
     */
    public static DataType getCommonType(String construct, List<DataType> types) {
        throw SqlException.createUnsupported(construct);
    }
}
