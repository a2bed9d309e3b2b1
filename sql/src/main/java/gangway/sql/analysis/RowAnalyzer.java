package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Analyzes row constructors and whole-row references. There is no record type, so each use works on the fields. */
final class RowAnalyzer {
    /** {@code marker} is true, or NULL if the row as a whole is NULL. */
    record AnalyzedRow(List<Field> fields, Expression marker) {
        /** Returns {@code value}, or NULL if the row is NULL. */
        Expression guardValue(Expression value) {
            return marker.equals(Constant.TRUE)
                    ? value
                    : SpecialForms.createCase(List.of(new Expression.Case.Branch(marker, value)), null);
        }

        Expression convertToText() {
            return guardValue(FunctionRegistry.resolveFunction("record_out", Field.getValues(fields)));
        }
    }

    private RowAnalyzer() {}

    /** Returns null unless {@code expression} is a row. {@code fieldAnalyzer} analyzes the fields of a constructor. */
    static @Nullable AnalyzedRow analyzeIfRow(
            AnalysisContext context,
            Scope scope,
            SqlExpression expression,
            Function<SqlExpression, Expression> fieldAnalyzer) {
        if (!(expression instanceof SqlExpression.RowValue row)) {
            Namespace.Table table = scope.findWholeRow(expression, context.references);
            if (table == null) {
                return null;
            }
            context.references.recordWholeRow(Field.getValues(table.rowFields()));
            return new AnalyzedRow(Field.selectVisible(table.rowFields()), table.rowMarker());
        }
        List<Field> fields = new ArrayList<>();
        for (SqlExpression field : row.fields()) {
            List<Expression> values = field instanceof SqlExpression.Star star
                    ? Field.getValues(Field.selectVisible(
                            scope.resolveTable(star.qualifier()).fields()))
                    : List.of(fieldAnalyzer.apply(field));
            if (field instanceof SqlExpression.Star star) {
                context.references.recordTableUse(scope, star.qualifier(), star.position());
            }
            context.references.recordColumns(values);
            values.forEach(value -> fields.add(new Field("f" + (fields.size() + 1), value)));
        }
        return new AnalyzedRow(fields, Constant.TRUE);
    }
}
