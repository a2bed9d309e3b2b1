package gangway.expression.function;

import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the type rules of the SQL constructs that are not function calls. */
@SuppressWarnings("DoNotCallSuggester")
public final class SpecialForms {
    private SpecialForms() {}

    /** Coerces the argument of {@code construct}, such as WHERE or AND, to boolean, or throws 42804. */
    public static Expression requireBoolean(String construct, Expression argument) {
        throw SqlException.createUnsupported(construct);
    }

    /** Builds a searched {@code CASE}; {@code otherwise} is null if there is no {@code ELSE}. */
    public static Expression createCase(List<Case.Branch> branches, @Nullable Expression otherwise) {
        throw SqlException.createUnsupported("CASE");
    }

    public static Expression createCoalesce(List<Expression> operands) {
        throw SqlException.createUnsupported("COALESCE");
    }

    public static Expression createNullIf(Expression left, Expression right) {
        throw SqlException.createUnsupported("NULLIF");
    }

    public static Expression createInList(Expression operand, List<Expression> members) {
        throw SqlException.createUnsupported("IN");
    }

    /** Builds {@code operand operator ANY (array)}, or {@code ALL}. */
    public static Expression createArrayComparison(
            String operator, Expression operand, Expression array, boolean isAll) {
        throw SqlException.createUnsupported("ANY");
    }

    /** Builds {@code ARRAY[elements]}. */
    public static Expression createArray(List<Expression> elements) {
        throw SqlException.createUnsupported("ARRAY");
    }
}
