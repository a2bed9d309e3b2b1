package gangway.storage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The zone map and location of one block of integers. Each row is {@code minimum + step * distance}, and the distances
 * are stored as a {@link BitStream}.
 *
 * @param minimum the least non-null value; greater than {@code maximum} if every row is NULL
 * @param nullMarker the value that stands for NULL if {@code hasNulls}. Unless the block is wide, its distance exceeds
 *     that of {@code maximum}, so that a range filter rejects NULL without a separate test.
 */
record IntegerBlock(
        Extent extent, int bitWidth, long minimum, long maximum, long step, boolean hasNulls, long nullMarker) {

    static IntegerBlock readFrom(DataInput input, int formatVersion) throws IOException {
        return new IntegerBlock(
                Extent.readFrom(input),
                input.readByte() * (formatVersion == 1 ? Byte.SIZE : 1),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readBoolean(),
                input.readLong());
    }

    void writeTo(DataOutput output) throws IOException {
        extent.writeTo(output);
        output.writeByte(bitWidth);
        output.writeLong(minimum);
        output.writeLong(maximum);
        output.writeLong(step);
        output.writeBoolean(hasNulls);
        output.writeLong(nullMarker);
    }

    /** Returns whether distances exceed an {@code int}. The step of a wide block is 1. */
    boolean isWide() {
        return bitWidth > Integer.SIZE;
    }

    /** Returns the greatest distance whose value is at most {@code value}, in a block that is not wide. */
    int getDistance(long value) {
        return (int) Math.floorDiv(value - minimum, step);
    }
}
