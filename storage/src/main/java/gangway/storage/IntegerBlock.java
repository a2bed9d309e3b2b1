package gangway.storage;

import gangway.columnar.PackedIntegers;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The zone map and location of one block of integers. Each row is {@code minimum + step * distance}, and the distances
 * are stored as {@link PackedIntegers} of {@code width} bytes.
 *
 * @param minimum the least non-null value; greater than {@code maximum} if every row is NULL
 * @param nullMarker the value that stands for NULL if {@code hasNulls}. Unless {@code width} is 8 its distance exceeds
 *     that of {@code maximum}, so that a range filter rejects NULL without a separate test.
 */
record IntegerBlock(
        Extent extent, int width, long minimum, long maximum, long step, boolean hasNulls, long nullMarker) {

    static IntegerBlock readFrom(DataInput input) throws IOException {
        return new IntegerBlock(
                Extent.readFrom(input),
                input.readByte(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readBoolean(),
                input.readLong());
    }

    void writeTo(DataOutput output) throws IOException {
        extent.writeTo(output);
        output.writeByte(width);
        output.writeLong(minimum);
        output.writeLong(maximum);
        output.writeLong(step);
        output.writeBoolean(hasNulls);
        output.writeLong(nullMarker);
    }

    /** Returns whether distances exceed an {@code int}. The step of a wide block is 1. */
    boolean isWide() {
        return width == Long.BYTES;
    }

    /** Returns the greatest distance whose value is at most {@code value}, in a block that is not wide. */
    int getDistance(long value) {
        return (int) Math.floorDiv(value - minimum, step);
    }
}
