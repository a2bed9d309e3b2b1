package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.engine.memory.ArrayPool;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An encoded batch in an array of the {@link ArrayPool}. */
final class EncodedPage {
    private static final byte[] RECYCLED = {};

    private final int length;
    private byte[] bytes;

    @SuppressWarnings("ByteBufferBackingArray") // The encoder's array starts at offset 0.
    EncodedPage(Batch batch, BatchEncoder encoder) {
        ByteBuffer encoded = encoder.encodeInPlace(batch);
        length = encoded.position();
        bytes = ArrayPool.BYTES.takeArray(length);
        System.arraycopy(encoded.array(), 0, bytes, 0, length);
    }

    /** The result is valid until the next call of {@code decoder}, or until the page is recycled. */
    Batch decodeBatch(BatchDecoder decoder) {
        return decoder.decodeBatch(bytes);
    }

    /** Recycles the page, and returns an array of its exact length. */
    byte[] removeBytes() {
        byte[] copy = Arrays.copyOf(bytes, length);
        recycleBytes();
        return copy;
    }

    int getRetainedBytes() {
        return bytes.length;
    }

    void recycleBytes() {
        ArrayPool.BYTES.recycleArray(bytes);
        bytes = RECYCLED;
    }
}
