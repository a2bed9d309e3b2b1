package gangway.expression.function;

import gangway.columnar.SqlException;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Volatility;
import gangway.expression.WindowFunction;
import java.util.List;
import java.util.Optional;

/** Resolves calls by name. Errors are 42883 (no such overload) and 42725 (ambiguous), without a position. */
@SuppressWarnings("DoNotCallSuggester")
public final class FunctionRegistry {
    private FunctionRegistry() {}

    /** Returns the kind of the functions with the lower-case, unqualified {@code name}. */
    public static Optional<FunctionKind> findKind(String name) {
        throw SqlException.createUnsupported(name);
    }

    /**
     * Resolves a scalar or set-returning function; the latter always gives a {@link Call}. SQL's special syntax maps
     * to PostgreSQL's names: {@code extract(text, x)}, {@code substring}, {@code position(string, substring)},
     * {@code overlay}, {@code btrim}, {@code timezone(zone, x)}, {@code like_escape}, {@code similar_to_escape},
     * {@code overlaps}, {@code greatest} and {@code least}. Keywords such as {@code current_date} are functions without
     * arguments, and subscripts are {@code array_subscript(array, index)} and {@code array_slice(array, from, to)}.
     */
    public static Expression resolveFunction(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    /** Resolves a binary operator such as + or ~~. Any {@link ComparisonOperator} symbol gives a {@link Comparison}. */
    public static Expression resolveOperator(String symbol, Expression left, Expression right) {
        throw SqlException.createUnsupported(symbol);
    }

    public static Expression resolvePrefixOperator(String symbol, Expression operand) {
        throw SqlException.createUnsupported(symbol);
    }

    /** Resolves an aggregate, with the arguments in the order that {@link AggregateFunction} states. */
    public static ResolvedCall<AggregateFunction> resolveAggregate(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    public static ResolvedCall<WindowFunction> resolveWindowFunction(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    /** Returns the greatest volatility of any node of {@code expression}. */
    public static Volatility getVolatility(Expression expression) {
        throw SqlException.createUnsupported("getVolatility");
    }

    /** Returns whether {@code call} is NULL whenever one of its arguments is. */
    public static boolean isStrict(Call call) {
        throw SqlException.createUnsupported("isStrict");
    }
}
