package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.WindowFunction;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.ResolvedCall;
import gangway.expression.function.TypeCoercion;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.WindowComputation;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlText;
import gangway.sql.syntax.WindowSpecification;
import java.util.List;

/** Resolves calls with {@code OVER}. */
final class WindowAnalyzer {

    private final Scope scope;
    private final ExpressionAnalyzer expressions;

    WindowAnalyzer(AnalysisContext context, Scope scope) {

        this.scope = scope;
        this.expressions = new ExpressionAnalyzer(context, scope);
    }

    Expression analyzeCall(String name, FunctionKind kind, FunctionCall call, List<Expression> arguments) {
        if (call.isDistinct() || !call.orderBy().isEmpty()) {
            throw SqlException.createUnsupported("DISTINCT, ORDER BY or WITHIN GROUP in a window function call");
        }
        if (kind == FunctionKind.WINDOW && call.filter() != null) {
            throw SqlException.createUnsupported("FILTER for a non-aggregate window function");
        }
        ResolvedCall<? extends Enum<?>> resolved = switch (kind) {
            case AGGREGATE -> FunctionRegistry.resolveAggregate(name, arguments);
            case WINDOW -> FunctionRegistry.resolveWindowFunction(name, arguments);
            case SCALAR, SET_RETURNING ->
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE,
                        "OVER specified, but " + name + " is not a window function nor an aggregate function");
        };
        if (resolved.function() instanceof AggregateFunction aggregate && aggregate.isOrderedSet()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for aggregate " + name);
        }
        WindowSpecification window = inheritClauses(
                requireNonNull(call.window()),
                List.copyOf(scope.block().namedWindows.keySet()));
        List<Expression> partitionBy = window.partitionBy().stream()
                .flatMap(key -> expressions.analyzeRow(key).stream())
                .map(Literals::resolveUnknown)
                .toList();
        List<OrderKey> orderBy = expressions.analyzeSortItems(window.orderBy());
        WindowFrame frame = window.frame() == null ? WindowFrame.DEFAULT : analyzeFrame(window.frame(), orderBy);
        if (name.endsWith("_value")
                && kind == FunctionKind.WINDOW
                && frame.exclusion() == WindowFrame.Exclusion.TIES
                && (frame.start().kind() == WindowFrame.BoundKind.FOLLOWING
                        || frame.end().kind() == WindowFrame.BoundKind.PRECEDING)
                && frame.mode() == WindowFrame.Mode.ROWS) {
            // PostgreSQL 18 adds the current row to this frame for these functions only, against the standard.
            throw SqlException.createUnsupported(
                    name + " with EXCLUDE TIES in a ROWS frame that lacks the current row");
        }
        Enum<?> function = resolved.function();
        if (call.ignoresNulls()) {
            function = function instanceof WindowFunction builtin ? builtin.findFormIgnoringNulls() : null;
            if (function == null) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "function %s does not allow IGNORE NULLS".formatted(name));
            }
        }
        Expression filter = expressions.analyzeCondition("FILTER", call.filter());
        return new WindowCall(
                new WindowComputation(function, resolved.arguments(), filter, frame, resolved.type()),
                partitionBy,
                orderBy);
    }

    private WindowSpecification inheritClauses(WindowSpecification window, List<String> visibleNames) {
        String name = window.baseName();
        if (name == null) {
            return window;
        }
        if (!visibleNames.contains(name)) {
            throw SqlText.createError(
                    SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist", window.position());
        }
        WindowSpecification base = inheritClauses(
                requireNonNull(scope.block().namedWindows.get(name)),
                visibleNames.subList(0, visibleNames.indexOf(name)));
        if (window.isReference()) {
            return base;
        }
        if (!window.partitionBy().isEmpty()
                || base.frame() != null
                || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
            throw SqlText.createError(
                    SqlState.WINDOWING_ERROR,
                    "cannot override the PARTITION BY, ORDER BY or frame clause of window \"" + name + "\"",
                    window.position());
        }
        return new WindowSpecification(
                null,
                false,
                base.partitionBy(),
                window.orderBy().isEmpty() ? base.orderBy() : window.orderBy(),
                window.frame(),
                window.position());
    }

    private WindowFrame analyzeFrame(WindowSpecification.Frame frame, List<OrderKey> orderBy) {
        if (frame.mode() == WindowFrame.Mode.GROUPS && orderBy.isEmpty()) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        return new WindowFrame(
                frame.mode(),
                analyzeBound(frame.start(), frame.mode(), orderBy),
                analyzeBound(frame.end(), frame.mode(), orderBy),
                frame.exclusion());
    }

    private WindowFrame.Bound analyzeBound(
            WindowSpecification.Bound bound, WindowFrame.Mode mode, List<OrderKey> orderBy) {
        if (bound.offset() == null) {
            return new WindowFrame.Bound(bound.kind(), null);
        }
        Expression offset = expressions.analyzeExpression(bound.offset());
        if (Expressions.containsNode(offset, Sublink.class::isInstance)) {
            throw SqlException.createUnsupported("a subquery in a frame offset");
        }
        DataType type = mode == WindowFrame.Mode.RANGE ? getRangeOffsetType(orderBy, offset.type()) : DataType.BIGINT;
        return new WindowFrame.Bound(
                bound.kind(), ExpressionAnalyzer.coerceConstantArgument(mode.name(), offset, type));
    }

    private static DataType getRangeOffsetType(List<OrderKey> orderBy, DataType offsetType) {
        if (orderBy.size() != 1) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        DataType keyType = orderBy.getFirst().expression().type();
        DataType type = switch (keyType.kind()) {
            case SMALLINT, INTEGER, BIGINT -> DataType.BIGINT;
            case REAL, DOUBLE -> DataType.DOUBLE;
            case NUMERIC -> DataType.NUMERIC;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
            default -> null;
        };
        if (type == null || !TypeCoercion.canCoerce(offsetType, type, CoercionContext.IMPLICIT)) {
            throw SqlException.createUnsupported(
                    "RANGE with column type %s and offset type %s".formatted(keyType, offsetType));
        }
        return type;
    }
}
