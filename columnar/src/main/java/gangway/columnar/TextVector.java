package gangway.columnar;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** UTF-8 strings. Row {@code i} occupies {@code bytes} from {@code offsets[i]} up to {@code offsets[i + 1]}. */
public record TextVector(byte[] bytes, int[] offsets, boolean @Nullable [] nulls) implements Vector {
    @Override
    public TextVector withNulls(boolean @Nullable [] nulls) {
        return new TextVector(bytes, offsets, nulls);
    }

    public int getLength(int rowIndex) {
        return offsets[rowIndex + 1] - offsets[rowIndex];
    }

    public String getString(int rowIndex) {
        return new String(bytes, offsets[rowIndex], getLength(rowIndex), StandardCharsets.UTF_8);
    }

    public boolean isRowEqual(int leftRow, TextVector other, int rightRow) {
        int length = getLength(leftRow);
        return length == other.getLength(rightRow)
                && ByteWords.areRangesEqual(bytes, offsets[leftRow], other.bytes, other.offsets[rightRow], length);
    }

    /** Compares two rows by code point. */
    public int compareRows(int leftRow, int rightRow) {
        return Arrays.compareUnsigned(
                bytes, offsets[leftRow], offsets[leftRow + 1], bytes, offsets[rightRow], offsets[rightRow + 1]);
    }
}
