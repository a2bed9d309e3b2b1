package gangway.expression.library;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.ComparisonOperator;
import gangway.expression.Volatility;
import gangway.expression.kernel.ChoiceKernels;
import gangway.expression.kernel.Row;
import gangway.expression.text.TextCodec;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that choose between or count their arguments. */
final class ConditionalFunctions {
    private ConditionalFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.define("greatest(anyelement...) anyelement", row -> findExtreme(row, 1))
                .acceptNulls()
                .setKernel((call, _, boxed) -> ChoiceKernels.createExtreme(call, ComparisonOperator.GREATER, boxed));
        library.define("least(anyelement...) anyelement", row -> findExtreme(row, -1))
                .acceptNulls()
                .setKernel((call, _, boxed) -> ChoiceKernels.createExtreme(call, ComparisonOperator.LESS, boxed));
        // SpecialForms coerces the operands and gives the call the type of the first.
        library.define(
                        "nullif(any,any) any",
                        row -> row.compareValues(row.getValue(0), row.getValue(1)) == 0 ? null : row.getValue(0))
                .acceptNulls()
                .setKernel((call, _, boxed) -> ChoiceKernels.createNullIf(call, boxed));
        library.define("num_nulls(any...) int4", ConditionalFunctions::countNulls)
                .acceptNulls();
        library.define("num_nonnulls(any...) int4", row -> row.getCount() - countNulls(row))
                .acceptNulls();
        library.define("pg_input_is_valid(text,any) bool", row -> row.isNull(0) ? null : isValidInput(row))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("assert_row_count(int8,text) int8", ConditionalFunctions::checkRowCount);
        library.define("is_row_sampled(float4) bool", ConditionalFunctions::sampleRow)
                .acceptNulls()
                .setVolatility(Volatility.VOLATILE);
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

    /** Checks the argument of the LIMIT or OFFSET clause that the second argument names. */
    private static long checkRowCount(Row row) {
        if (row.getLong(0) < 0) {
            throw new SqlException(
                    row.getText(1).equals("LIMIT")
                            ? SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
                            : SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
                    row.getText(1) + " must not be negative");
        }
        return row.getLong(0);
    }

    /** A value that PostgreSQL accepts and a cast here refuses, such as the numeric NaN, is not valid. */
    private static boolean isValidInput(Row row) {
        TextCodec codec = row.getCompiled(row.getType(1), type -> TextCodec.forType(type, row.getSession()));
        try {
            codec.parseValue(row.getText(0));
            return true;
        } catch (SqlException exception) {
            if (exception.getState().getCode().startsWith("22")
                    || exception.getState() == SqlState.FEATURE_NOT_SUPPORTED) {
                return false;
            }
            throw exception;
        }
    }

    private static boolean sampleRow(Row row) {
        if (!(row.getValue(0) instanceof Double percentage && percentage >= 0 && percentage <= 100)) {
            throw new SqlException(
                    SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                    "sample percentage must be between 0 and 100, got " + row.getValue(0));
        }
        return ThreadLocalRandom.current().nextDouble(100) < percentage;
    }

    private static @Nullable Object findExtreme(Row row, int direction) {
        Object extreme = null;
        for (int index = 0; index < row.getCount(); index++) {
            Object value = row.getValue(index);
            if (value != null && (extreme == null || Integer.signum(row.compareValues(value, extreme)) == direction)) {
                extreme = value;
            }
        }
        return extreme;
    }

    private static long countNulls(Row row) {
        return IntStream.range(0, row.getCount()).filter(row::isNull).count();
    }
}
