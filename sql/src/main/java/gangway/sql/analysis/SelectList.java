package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.sql.algebra.OrderKey;
import gangway.sql.syntax.SortItem;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.ColumnName;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.OperatorCall;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The result columns of a query, to which {@code ORDER BY}, {@code GROUP BY} and {@code DISTINCT ON} may refer.
 *
 * @param originalFields {@code fields} before any replacement, whose values decide whether a name is ambiguous
 */
record SelectList(List<Field> fields, List<Field> originalFields) {
    private static final int MAX_COLUMN_COUNT = 1664;

    SelectList(List<Field> fields) {
        this(fields, fields);
    }

    SelectList replaceValues(List<Expression> values) {
        return new SelectList(Field.replaceValues(fields, values), originalFields);
    }

    /** Gives a type to the untyped literals that {@code orderBy} names, so that they can equal a group key. */
    SelectList resolveSortedLiterals(List<SortItem> orderBy) {
        List<Expression> values = new ArrayList<>(Field.getValues(fields));
        for (SortItem item : orderBy) {
            findField("ORDER BY", item.expression())
                    .ifPresent(index -> values.set(index, Literals.resolveUnknown(values.get(index))));
        }
        return replaceValues(values);
    }

    static void checkColumnCount(int columnCount) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_COLUMN_COUNT + " entries");
        }
    }

    /** Returns the result column that {@code item} gives by name or ordinal, or else analyzes it as an expression. */
    Expression resolveItem(String clause, SqlExpression item, ExpressionAnalyzer expressions) {
        OptionalInt index = findField(clause, item);
        return index.isPresent() ? fields.get(index.getAsInt()).value() : expressions.analyzeExpression(item);
    }

    /** Returns the index of the result column that {@code item} gives by name or ordinal. */
    OptionalInt findField(String clause, SqlExpression item) {
        if (item instanceof Literal literal) {
            return OptionalInt.of(resolveOrdinal(clause, literal));
        }
        if (item instanceof OperatorCall call
                && call.symbol().equals("-")
                && call.operands().size() == 1
                && call.operands().getFirst() instanceof Literal literal) {
            return OptionalInt.of(
                    resolveOrdinal(clause, new Literal(literal.kind(), "-" + literal.text(), call.position())));
        }
        if (item instanceof ColumnName column && column.parts().size() == 1) {
            String name = column.parts().getFirst();
            Set<Expression> matches = Set.copyOf(Field.getValues(Field.selectByName(originalFields, name)));
            if (matches.size() > 1) {
                throw SqlText.createError(
                        SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous", item.position());
            }
            return IntStream.range(0, fields.size())
                    .filter(index -> fields.get(index).name().equals(name))
                    .findFirst();
        }
        return OptionalInt.empty();
    }

    List<OrderKey> resolveOrderBy(List<SortItem> items, ExpressionAnalyzer expressions) {
        return items.stream()
                .flatMap(item -> item.expression() instanceof SqlExpression.RowValue
                        ? expressions.analyzeSortItems(List.of(item)).stream()
                        : Stream.of(ExpressionAnalyzer.createOrderKey(
                                resolveItem("ORDER BY", item.expression(), expressions), item)))
                .toList();
    }

    private int resolveOrdinal(String clause, Literal literal) {
        if (!(Literals.convertLiteral(literal).value() instanceof Long ordinal)) {
            throw SqlText.createError(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause, literal.position());
        }
        if (ordinal < 1 || ordinal > fields.size()) {
            throw SqlText.createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    clause + " position " + ordinal + " is not in select list",
                    literal.position());
        }
        return ordinal.intValue() - 1;
    }
}
