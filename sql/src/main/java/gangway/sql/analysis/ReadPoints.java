package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ReadPoint;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundTrees;
import gangway.sql.lowering.Lowering;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlText;
import java.util.List;

/** Analyzes the clauses that select past versions of tables. */
public final class ReadPoints {
    private ReadPoints() {}

    /** Analyzes a clause outside a query, so it cannot have parameters. */
    public static ReadPoint analyzeVersion(FromItem.Version version) {
        ParameterCollector parameters = new ParameterCollector(List.of(), null);
        ReadPoint point = analyzeVersion(new AnalysisContext(null, _ -> null, parameters), version);
        if (!parameters.getClientTypes().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "this statement cannot have parameters");
        }
        return point;
    }

    static ReadPoint analyzeVersion(AnalysisContext context, FromItem.Version version) {
        return switch (version) {
            case FromItem.AsOfSnapshot(String name) -> new ReadPoint.Snapshot(name, /* isRequired= */ true);
            case FromItem.AsOf(SqlExpression time) -> new ReadPoint.Time(analyzeTime(context, time));
        };
    }

    /** The time decides the table's definition, so its literals do not become parameters of a cached analysis. */
    private static Expression analyzeTime(AnalysisContext context, SqlExpression syntax) {
        AnalysisContext timeContext = new AnalysisContext(null, _ -> null, context.parameters.withoutLiterals());
        Expression time = new ExpressionAnalyzer(
                        timeContext, Scope.createRoot(List.of(), false).withClause(Clause.AS_OF))
                .analyzeExpression(syntax);
        if (Expressions.containsNode(time, BoundExpression.Sublink.class::isInstance) || BoundTrees.isVolatile(time)) {
            throw SqlText.createUnsupported("a subquery or a volatile function in AS OF", syntax.position());
        }
        if (!TypeCoercion.canCoerce(time.type(), DataType.TIMESTAMPTZ, CoercionContext.ASSIGNMENT)) {
            throw SqlText.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of AS OF must be type timestamp with time zone, not type " + time.type(),
                    syntax.position());
        }
        return Lowering.lowerValue(timeContext.recordCoercions(
                TypeCoercion.coerce(time, DataType.TIMESTAMPTZ, CoercionContext.ASSIGNMENT)));
    }
}
