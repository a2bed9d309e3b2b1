package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression as written. The parser reduces keyword syntax to PostgreSQL's operators and functions:
 * {@code LIKE} is {@code ~~}, and {@code AT TIME ZONE} is {@code timezone}.
 */
public sealed interface SqlExpression {
    int position();

    /** A constant. {@code text} has its quotes, escapes, digit separators and radix prefix resolved. */
    record Literal(LiteralKind kind, String text, int position) implements SqlExpression {}

    enum LiteralKind {
        NUMBER,
        STRING,
        BOOLEAN,
        NULL
    }

    /** {@code $number}, counted from 1. */
    record ParameterReference(int number, int position) implements SqlExpression {}

    record ColumnName(List<String> parts, int position) implements SqlExpression {}

    /** {@code *} or {@code qualifier.*}. */
    record Star(List<String> qualifier, int position) implements SqlExpression {}

    /** The keyword {@code DEFAULT} in {@code INSERT} or {@code UPDATE}. */
    record DefaultValue(int position) implements SqlExpression {}

    /** A prefix operator with one operand, or an infix operator with two. */
    record OperatorCall(String symbol, List<SqlExpression> operands, int position) implements SqlExpression {}

    record Conjunction(List<SqlExpression> operands, int position) implements SqlExpression {}

    record Disjunction(List<SqlExpression> operands, int position) implements SqlExpression {}

    /** {@code isInfix} is true for the {@code NOT} inside a predicate, as in {@code NOT IN}. */
    record Negation(SqlExpression operand, boolean isInfix, int position) implements SqlExpression {}

    record NullTest(SqlExpression operand, boolean isNegated, int position) implements SqlExpression {}

    /** {@code IS TRUE}, {@code IS FALSE} or, if {@code value} is null, {@code IS UNKNOWN}. */
    record BooleanTest(SqlExpression operand, @Nullable Boolean value, int position) implements SqlExpression {}

    record DistinctTest(SqlExpression left, SqlExpression right, int position) implements SqlExpression {}

    /** {@code operand BETWEEN [SYMMETRIC] start AND end}. */
    record RangeTest(SqlExpression operand, SqlExpression start, SqlExpression end, boolean isSymmetric, int position)
            implements SqlExpression {}

    record InValues(SqlExpression operand, List<SqlExpression> values, int position) implements SqlExpression {}

    /** {@code operand symbol ANY|ALL (query)}. {@code IN} is {@code = ANY}. */
    record QuantifiedSubquery(String symbol, SqlExpression operand, boolean isAll, Query query, int position)
            implements SqlExpression {}

    record QuantifiedArray(String symbol, SqlExpression operand, boolean isAll, SqlExpression array, int position)
            implements SqlExpression {}

    record Exists(Query query, int position) implements SqlExpression {}

    record ScalarSubquery(Query query, int position) implements SqlExpression {}

    record ArraySubquery(Query query, int position) implements SqlExpression {}

    record ArrayValue(List<SqlExpression> elements, int position) implements SqlExpression {}

    record RowValue(List<SqlExpression> fields, int position) implements SqlExpression {}

    record Subscript(SqlExpression array, SqlExpression index, int position) implements SqlExpression {}

    record Slice(
            SqlExpression array,
            @Nullable SqlExpression start,
            @Nullable SqlExpression end,
            int position) implements SqlExpression {}

    record FieldSelection(SqlExpression operand, String fieldName, int position) implements SqlExpression {}

    record TypeCast(SqlExpression operand, TypeName type, int position) implements SqlExpression {}

    /**
     * A literal of, or cast to, {@code INTERVAL [firstField TO] lastField(precision)}. The fields are equal if only one is
     * written, and {@code second} if none is.
     */
    record QualifiedInterval(SqlExpression operand, String firstField, String lastField, int precision, int position)
            implements SqlExpression {}

    record Collate(SqlExpression operand, String collation, int position) implements SqlExpression {}

    record CaseExpression(
            @Nullable SqlExpression operand,
            List<WhenClause> clauses,
            @Nullable SqlExpression elseResult,
            int position) implements SqlExpression {}

    record WhenClause(SqlExpression condition, SqlExpression result) {}

    /** {@code name => value} in an argument list. */
    record NamedArgument(String name, SqlExpression value, int position) implements SqlExpression {}

    /**
     * A call of any kind of function. {@code count(*)} has one {@link Star} argument.
     *
     * @param orderBy the order inside the parentheses or, if {@code isWithinGroup}, after them
     */
    record FunctionCall(
            ObjectName name,
            List<SqlExpression> arguments,
            boolean isDistinct,
            List<SortItem> orderBy,
            boolean isWithinGroup,
            @Nullable SqlExpression filter,
            @Nullable WindowSpecification window,
            boolean ignoresNulls)
            implements SqlExpression {

        public static FunctionCall of(String name, List<SqlExpression> arguments, int position) {
            return new FunctionCall(
                    new ObjectName(List.of(name), position), arguments, false, List.of(), false, null, null, false);
        }

        @Override
        public int position() {
            return name.position();
        }
    }
}
