package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Expression.Constant;
import gangway.expression.kernel.KernelBuffers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A constant, repeated into a vector once and reused for every batch. */
final class ConstantNode implements Node {
    private static final int PADDING_BYTES = 64;

    private final Constant constant;
    private @Nullable Vector vector;
    private int capacity;

    ConstantNode(Constant constant) {
        this.constant = constant;
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        if (vector == null || capacity < batch.rowCount()) {
            capacity = KernelBuffers.getCapacity(batch.rowCount());
            vector = repeatValue();
        }
        return vector;
    }

    private Vector repeatValue() {
        boolean[] nulls = null;
        if (constant.value() == null) {
            nulls = new boolean[capacity];
            Arrays.fill(nulls, true);
        }
        VectorBuilder builder = new VectorBuilder(constant.type());
        builder.appendValue(constant.value());
        return switch (builder.build()) {
            case LongVector single -> {
                long[] values = new long[capacity];
                Arrays.fill(values, single.values()[0]);
                yield new LongVector(values, nulls);
            }

            case TextVector single ->
                new DictionaryVector(new int[capacity], new Dictionary(padBytes(single), 1), nulls);
            case Vector single -> new Gatherer(constant.type()).gather(single, new int[capacity], capacity);
        };
    }

    /** Kernels read a string by whole words and vectors, which is slower at the end of an array. */
    private static TextVector padBytes(TextVector text) {
        return new TextVector(Arrays.copyOf(text.bytes(), text.bytes().length + PADDING_BYTES), text.offsets(), null);
    }
}
