package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes one expression for each row of a batch. Confined to one driver. */
@SuppressWarnings("DoNotCallSuggester")
public final class Evaluator {
    private Evaluator() {}

    public static Evaluator compile(Expression expression, EvaluationContext context) {
        throw SqlException.createUnsupported("compile");
    }

    /** Returns the boxed value of an expression that has no column references. */
    public static @Nullable Object evaluateConstant(Expression expression, EvaluationContext context) {
        throw SqlException.createUnsupported("evaluateConstant");
    }

    /** Returns the boxed rows of a set-returning {@code call} for the boxed values of its arguments, lazily. */
    public static Iterator<@Nullable Object> generateRows(
            Call call, List<@Nullable Object> arguments, EvaluationContext context) {
        throw SqlException.createUnsupported("generateRows");
    }

    /** Returns a borrowed vector that may share arrays with {@code batch} and is valid until the next call. */
    public Vector evaluate(Batch batch) {
        throw SqlException.createUnsupported("evaluate");
    }
}
