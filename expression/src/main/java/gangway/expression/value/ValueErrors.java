package gangway.expression.value;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;

/** The data exceptions that several functions raise. */
public final class ValueErrors {
    private ValueErrors() {}

    public static SqlException createDivisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    public static SqlException createIntegerOverflow(TypeKind kind) {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
    }

    public static SqlException createNumericOverflow() {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    /** Returns 22008 for {@code typeName}, which is date, timestamp or interval. */
    public static SqlException createDateTimeOverflow(String typeName) {
        return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
    }

    public static SqlException createInvalidParameter(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    public static SqlException createInvalidText(TypeKind kind, String text) {
        return new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type %s: \"%s\"".formatted(kind.getSqlName(), text));
    }

    public static SqlException createNotNullViolation(String tableName, String columnName) {
        return new SqlException(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(columnName, tableName));
    }
}
