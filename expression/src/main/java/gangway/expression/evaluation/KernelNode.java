package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.expression.Checkpoints;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.KernelBuffers;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments and applies a kernel. A strict kernel skips the rows in which an argument is NULL. */
final class KernelNode implements Node {
    private static final int MAX_UNCHECKED_BYTES = 256 << 10;

    private final Kernel kernel;
    private final boolean isStrict;
    private final Node[] arguments;
    private final Vector[] vectors;
    private final KernelBuffers buffers = new KernelBuffers();

    KernelNode(Kernel kernel, boolean isStrict, Node... arguments) {
        this.kernel = kernel;
        this.isStrict = isStrict;
        this.arguments = arguments;
        vectors = new Vector[arguments.length];
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        boolean[] nulls = excluded;
        for (int index = 0; index < arguments.length; index++) {
            vectors[index] = arguments[index].evaluate(batch, excluded);
            if (isStrict) {
                nulls = buffers.mergeFlags(nulls, vectors[index].nulls(), batch.rowCount());
            }
        }
        Vector result = kernel.apply(vectors, batch.rowCount(), nulls);
        // A vectorized kernel passes no checkpoint, and a statement can apply thousands of them to one huge value.
        if (vectors.length > 0 && countTextBytes(vectors[0]) > MAX_UNCHECKED_BYTES) {
            Checkpoints.passCheckpoint();
        }
        return result;
    }

    private static int countTextBytes(Vector vector) {
        if (vector instanceof TextVector text) {
            return text.bytes().length;
        }
        return vector instanceof DictionaryVector encoded ? encoded.dictionary().getByteCount() : 0;
    }
}
