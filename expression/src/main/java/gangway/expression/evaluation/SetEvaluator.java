package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import gangway.expression.kernel.Row;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Computes the rows of a set-returning call for each row of a batch. Confined to one driver. */
public final class SetEvaluator {
    private final FunctionDefinition definition;
    private final Row row;
    private final Evaluator[] arguments;
    private final Vector[] vectors;

    public SetEvaluator(Call call, EvaluationContext context) {
        definition = FunctionCatalog.getDefinition(call.signature());
        row = new Row(call.arguments(), context);
        arguments = call.arguments().stream()
                .map(argument -> Evaluator.compile(argument, context))
                .toArray(Evaluator[]::new);
        vectors = new Vector[arguments.length];
    }

    public void evaluateArguments(Batch batch) {
        Arrays.setAll(vectors, index -> arguments[index].evaluate(batch));
        row.setVectors(vectors);
    }

    /** Returns the boxed rows for one row of the last batch, lazily. They are valid until the next call. */
    public Iterator<@Nullable Object> generateRows(int rowIndex) {
        row.moveToRow(rowIndex);
        return definition.generateRows(row);
    }
}
