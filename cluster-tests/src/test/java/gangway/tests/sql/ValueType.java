package gangway.tests.sql;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;

/** The types of generated expressions, each with the values that its columns and literals take. */
enum ValueType {
    INTEGER('i', "0", "1", "1", "1", "2", "2", "3", "4", "5", "7", "10", "(-1)", "(-3)"),
    NUMERIC('n', "0.0", "1.00", "1.0", "2.00", "2.5", "0.25", "3.75", "10.10", "(-1.50)", "(-0.01)"),
    /** Binary fractions, so that a sum does not depend on the order of its terms. */
    FLOAT('f', "0::float8", "'-0'::float8", "1::float8", "2::float8", "2.5::float8", "0.25::float8", "'-1.5'::float8"),
    TEXT(
            't',
            "''::text",
            "'a'::text",
            "'a'::text",
            "'ab'::text",
            "'B'::text",
            "'b c'::text",
            "'é'::text",
            "'a%'::text",
            "'z '::text"),
    DATE('d', "DATE '2024-01-31'", "DATE '2024-02-29'", "DATE '2024-03-01'", "DATE '2023-12-31'", "DATE '1969-07-20'"),
    TIMESTAMP(
            's',
            "TIMESTAMP '2024-01-31'",
            "TIMESTAMP '2024-02-29 23:59:59.5'",
            "TIMESTAMP '2024-03-01 08:30'",
            "TIMESTAMP '1969-07-20 20:17'"),
    BOOLEAN('b', "true", "false");

    private final char placeholder;
    private final ImmutableList<String> literals;

    ValueType(char placeholder, String... literals) {
        this.placeholder = placeholder;
        this.literals = ImmutableList.copyOf(literals);
    }

    static ValueType fromPlaceholder(char placeholder) {
        return Arrays.stream(values())
                .filter(type -> type.placeholder == placeholder)
                .findFirst()
                .orElseThrow();
    }

    String drawLiteral(RandomChoices choices) {
        return choices.pickOne(literals);
    }

    String formatNull() {
        return "NULL::" + name();
    }
}
