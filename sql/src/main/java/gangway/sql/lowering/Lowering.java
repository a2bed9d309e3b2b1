package gangway.sql.lowering;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.bound.QueryTree;
import gangway.sql.bound.SizeLimits;
import gangway.sql.verification.LogicalPlanVerifier;
import gangway.sql.verification.Refusals;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The lowering of one statement. */
public final class Lowering {
    /** The column {@code columnId} of the stored table {@code tableId}. */
    public record StoredColumn(long tableId, int columnId) {}

    private final LoweringContext context;

    /** {@code limits} has counted the binding of the statement. */
    public Lowering(SizeLimits limits) {
        limits.restartCounts();
        context = new LoweringContext(limits);
    }

    /** Lowers an expression without columns and subqueries. */
    public static Expression lowerValue(Expression value) {
        return new ExpressionLowerer(new LoweringContext(new SizeLimits()), Frame.createRoot()).lowerExpression(value);
    }

    /** Lowers expressions without subqueries, whose columns are {@link Expression.ColumnReference}s. They can be evaluated together. */
    public static List<Expression> lowerValues(List<Expression> values) {
        return new ExpressionLowerer(new LoweringContext(new SizeLimits()), Frame.createRoot())
                .lowerExpressions(values);
    }

    /** If {@code isQuery}, each output is a column of its own. The outputs of a write may be any expressions. */
    public LoweredQuery lowerStatement(QueryTree.Input rows, boolean isQuery) {
        QueryLowerer queries = new QueryLowerer(context);
        if (!isQuery) {
            return queries.lowerInput(rows, Frame.createRoot());
        }
        QueryTree body = rows.query();
        while (body instanceof QueryTree.With || body instanceof QueryTree.Limit) {
            body = body instanceof QueryTree.With with ? with.body() : ((QueryTree.Limit) body).query();
        }
        if (body instanceof QueryTree.Select select) {
            select.targets().subList(0, select.resultCount()).forEach(context.settings::recordResultColumn);
        }
        return queries.lowerTypedQuery(rows.query(), Frame.createRoot());
    }

    /** Returns {@code query}, a result of {@link #lowerStatement}, without dependent joins. */
    public LoweredQuery decorrelateStatement(LoweredQuery query) {
        return context.decorrelateQuery(query);
    }

    /** Returns the ways in which {@code query} does not evaluate its volatile calls as the bound tree requires. */
    public Refusals findRefusals(LoweredQuery query) {
        if (context.placements.isEmpty()) {
            return Refusals.NONE;
        }
        try {
            Map<Integer, SqlError> errorsByCallId =
                    LogicalPlanVerifier.verifyPlacements(query.node(), query.columns(), context.placements);
            context.settings.verifyOrder(query.node());
            return new Refusals(null, errorsByCallId);
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.FEATURE_NOT_SUPPORTED) {
                throw exception;
            }
            return new Refusals(exception.getError(), Map.of());
        }
    }

    public ColumnAllocator getAllocator() {
        return context.allocator;
    }

    /** Returns the column from which {@code value} is copied, or null if it is computed. */
    public @Nullable StoredColumn findStoredColumn(Expression value) {
        return context.storedColumns.get(value);
    }

    /** Returns the size after the expansion of views and {@code WITH} items. */
    public int getNodeCount() {
        context.limits.setColumnCount(context.allocator.getIdCount());
        return context.limits.getNodeCount();
    }
}
