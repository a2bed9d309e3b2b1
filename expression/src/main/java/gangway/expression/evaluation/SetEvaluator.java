package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.UnboxedSet;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Computes the rows of a set-returning call for each row of a batch. Confined to one driver. */
public final class SetEvaluator {
    private final FunctionDefinition definition;
    private final Row row;
    private final Evaluator[] arguments;
    private final Vector[] vectors;
    private Iterator<@Nullable Object> generator = Collections.<@Nullable Object>emptyIterator();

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

    /** Removes the rows of the last batch whose set is empty because an argument is NULL. */
    public void removeNullCalls(RowSelection selection) {
        // A set-returning function that is not strict still has no rows for a NULL first argument.
        for (int index = 0; index < vectors.length && (index == 0 || definition.isStrict()); index++) {
            boolean[] nulls = vectors[index].nulls();
            if (nulls != null) {
                selection.retainFlags(nulls, false);
            }
        }
    }

    /** Starts the set for one row of the last batch. */
    public void startSet(int rowIndex) {
        row.moveToRow(rowIndex);
        generator = definition.generateRows(row);
    }

    /** Appends the next values of the set until it ends or {@code target} has {@code maxRowCount} rows. */
    public void appendValues(VectorBuilder target, int maxRowCount) {
        if ((Iterator<?>) generator instanceof UnboxedSet<?> set) {
            while (target.getRowCount() < maxRowCount && set.hasNext()) {
                set.appendNext(target);
            }
        } else {
            while (target.getRowCount() < maxRowCount && generator.hasNext()) {
                target.appendValue(generator.next());
            }
        }
    }
}
