package gangway.expression.library;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.expression.kernel.Row;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that choose between or count their arguments. */
final class ConditionalFunctions {
    private ConditionalFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.define("greatest(anyelement...) anyelement", row -> findExtreme(row, 1))
                .acceptNulls();
        library.define("least(anyelement...) anyelement", row -> findExtreme(row, -1))
                .acceptNulls();
        // SpecialForms coerces the operands and gives the call the type of the first.
        library.define(
                        "nullif(any,any) any",
                        row -> Values.compareValues(row.getValue(0), row.getValue(1)) == 0 ? null : row.getValue(0))
                .acceptNulls();
        library.define("num_nulls(any...) int4", ConditionalFunctions::countNulls)
                .acceptNulls();
        library.define("num_nonnulls(any...) int4", row -> row.getCount() - countNulls(row))
                .acceptNulls();
        // The planner applies this to the row count of a scalar subquery.
        library.define("assert_single_row(int8) bool", row -> {
                    if (!row.isNull(0) && row.getLong(0) > 1) {
                        throw new SqlException(
                                SqlState.CARDINALITY_VIOLATION,
                                "more than one row returned by a subquery used as an expression");
                    }
                    return true;
                })
                .acceptNulls();
    }

    private static @Nullable Object findExtreme(Row row, int direction) {
        Object extreme = null;
        for (int index = 0; index < row.getCount(); index++) {
            Object value = row.getValue(index);
            if (value != null
                    && (extreme == null || Integer.signum(Values.compareValues(value, extreme)) == direction)) {
                extreme = value;
            }
        }
        return extreme;
    }

    private static long countNulls(Row row) {
        return IntStream.range(0, row.getCount()).filter(row::isNull).count();
    }
}
