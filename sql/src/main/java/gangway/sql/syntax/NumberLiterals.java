package gangway.sql.syntax;

import com.google.common.primitives.Longs;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.math.BigDecimal;

/** PostgreSQL's typing of numeric literals. */
public final class NumberLiterals {
    private static final int MAX_SCALE = 16_383;

    private NumberLiterals() {}

    /** Returns integer or bigint if {@code text} is an integer that fits, and otherwise numeric with its scale. */
    public static DataType inferType(String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return integer == integer.intValue() ? DataType.INTEGER : DataType.BIGINT;
        }
        int scale;
        try {
            scale = new BigDecimal(text).scale();
        } catch (NumberFormatException exponentOverflow) {
            scale = Integer.MAX_VALUE;
        }
        if (scale > MAX_SCALE || scale < -MAX_SCALE) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value " + text + " overflows numeric format");
        }
        return DataType.ofNumeric(DataType.UNSPECIFIED, Math.max(scale, 0));
    }

    /** Returns whether a minus sign before {@code text} changes its type, as for the minimum of integer. */
    public static boolean isTypeSignDependent(String text) {
        return text.endsWith("8") && !inferType(text).equals(inferType("-" + text));
    }
}
