package gangway.expression.function;

import gangway.columnar.DataType;

/** PostgreSQL's type categories, which steer overload resolution and common types. */
enum TypeCategory {
    BOOLEAN,
    NUMBER,
    STRING,
    DATE_TIME,
    TIMESPAN,
    ARRAY,
    OTHER,
    PSEUDO;

    static TypeCategory of(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> NUMBER;
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR -> STRING;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATE_TIME;
            case INTERVAL -> TIMESPAN;
            case ARRAY -> ARRAY;
            case UUID, BYTEA, JSON, JSONB -> OTHER;
            case VOID, UNKNOWN -> PSEUDO;
        };
    }

    static boolean isPreferred(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, DOUBLE, OID, TEXT, TIMESTAMPTZ, INTERVAL -> true;
            default -> false;
        };
    }
}
