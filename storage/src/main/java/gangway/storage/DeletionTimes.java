package gangway.storage;

import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The commit timestamp of each deletion that a compacted segment carries. Immutable.
 *
 * <p>Each deletion is three zigzag varints: the differences of its time, write id and row index from those of the previous one.
 */
public final class DeletionTimes {
    static final DeletionTimes EMPTY = new DeletionTimes(new byte[0]);

    private static final int FIELD_COUNT = 3;

    private final byte[] bytes;

    /** Receives one deletion. */
    public interface DeletionConsumer {
        void acceptDeletion(long timeMicros, long writeId, int rowIndex);
    }

    /** Collects deletions in any order. */
    static final class Builder implements DeletionConsumer {
        private final ByteArrayOutputStream output = new ByteArrayOutputStream();
        private final long[] previousFields = new long[FIELD_COUNT];

        @Override
        public void acceptDeletion(long timeMicros, long writeId, int rowIndex) {
            writeField(0, timeMicros);
            writeField(1, writeId);
            writeField(2, rowIndex);
        }

        DeletionTimes build() {
            return new DeletionTimes(output.toByteArray());
        }

        private void writeField(int fieldIndex, long value) {
            long difference = value - previousFields[fieldIndex];
            previousFields[fieldIndex] = value;
            long bits = (difference << 1) ^ (difference >> 63);
            for (; (bits >>> 7) != 0; bits >>>= 7) {
                output.write((int) bits | 0x80);
            }
            output.write((int) bits);
        }
    }

    private DeletionTimes(byte[] bytes) {
        this.bytes = bytes;
    }

    static DeletionTimes readFrom(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return new DeletionTimes(bytes);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    int getByteCount() {
        return bytes.length;
    }

    public void forEachDeletion(DeletionConsumer consumer) {
        long[] fields = new long[FIELD_COUNT];
        for (int offset = 0; offset < bytes.length; ) {
            for (int fieldIndex = 0; fieldIndex < FIELD_COUNT; fieldIndex++) {
                long bits = 0;
                int shift = 0;
                do {
                    bits |= (bytes[offset] & 0x7FL) << shift;
                    shift += 7;
                } while (bytes[offset++] < 0);
                fields[fieldIndex] += (bits >>> 1) ^ -(bits & 1);
            }
            consumer.acceptDeletion(fields[0], fields[1], (int) fields[2]);
        }
    }
}
