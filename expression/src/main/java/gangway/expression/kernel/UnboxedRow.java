package gangway.expression.kernel;

import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Slice;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one row, read in place from their vectors. One instance serves all rows of a call site. */
public final class UnboxedRow {
    private final List<Expression> arguments;
    private final EvaluationContext context;
    private final Utf8Slice[] texts;
    private final @Nullable TextCodec[] codecs;
    private Vector[] vectors = {};
    private int rowIndex;
    boolean isResultNull;

    public UnboxedRow(List<Expression> arguments, EvaluationContext context) {
        this.arguments = arguments;
        this.context = context;
        texts = new Utf8Slice[arguments.size()];
        Arrays.setAll(texts, _ -> new Utf8Slice());
        codecs = new TextCodec[arguments.size()];
    }

    void setVectors(Vector[] newVectors) {
        vectors = newVectors;
    }

    void moveToRow(int newRowIndex) {
        if (newRowIndex / BoxedKernel.CHECKPOINT_ROW_COUNT != rowIndex / BoxedKernel.CHECKPOINT_ROW_COUNT) {
            context.checkpoint();
        }
        rowIndex = newRowIndex;
        isResultNull = false;
    }

    public int getCount() {
        return vectors.length;
    }

    public boolean isNull(int index) {
        return vectors[index].isNull(rowIndex);
    }

    public long getLong(int index) {
        return ((LongVector) vectors[index]).values()[rowIndex];
    }

    public double getDouble(int index) {
        return ((DoubleVector) vectors[index]).values()[rowIndex];
    }

    /** Returns a view that is valid until the next call with the same {@code index}. */
    public Utf8Slice getText(int index) {
        TextRows rows = TextRows.of(vectors[index]);
        return texts[index].setRange(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
    }

    /** Writes the output text of a non-null argument of any type. */
    public void formatValue(int index, OutputBuffer output) {
        TextCodec codec = codecs[index];
        if (codec == null) {
            codec = TextCodec.forType(arguments.get(index).type(), context.getSession());
            codecs[index] = codec;
        }
        codec.formatRow(vectors[index], rowIndex, output);
    }

    /** Makes the result of a {@link UnboxedKernels.TextFunction} NULL. */
    public void setResultNull() {
        isResultNull = true;
    }
}
