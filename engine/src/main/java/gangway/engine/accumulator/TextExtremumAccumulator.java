package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.ComparisonLoops;
import gangway.engine.sort.KeyImages;
import gangway.engine.vector.Selections;
import gangway.expression.text.TextRows;
import org.jspecify.annotations.Nullable;

/**
 * Computes min or max of strings. The {@link KeyImages image} of a string decides most comparisons, and holds all of a
 * short one. The longer strings of all groups are in one array, so a group needs no object.
 */
final class TextExtremumAccumulator implements MergeableAccumulator {
    private static final int NO_VALUE = -1;

    private final int sign;
    private final VectorBuilder results;

    /** Each group's image plus 1, inverted for min so that the greatest wins. No UTF-8 string gives the initial state. */
    private final LongStates images = new LongStates(Long.MIN_VALUE);

    private long[] rowImages = {};
    private int[] changingRows = {};
    private int[] tiedRows = {};
    private long[] rowRanges = {};
    private long[] groupRanges = {};
    private final byte[] shortText = new byte[Long.BYTES];

    /** The offset of each group's last long string in the upper half and its length in the lower, or {@link #NO_VALUE}. */
    private final LongStates ranges = new LongStates(NO_VALUE);

    private byte[] bytes = {};
    private int usedByteCount;

    TextExtremumAccumulator(DataType type, boolean isMaximum) {
        sign = isMaximum ? 1 : -1;
        results = new VectorBuilder(type);
    }

    @Override
    public void growGroups(int groupCount) {
        ranges.growGroups(groupCount);
        images.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        TextRows text = TextRows.of(arguments[0]);
        boolean[] nulls = arguments[0].nulls();
        rowImages = Buffers.ensureCapacity(rowImages, rowCount);
        long[] candidates = rowImages;
        KeyImages.computeImages(arguments[0], Selections.getIdentity(), 0, rowCount, 0, 0, candidates);
        long[] states = images.getValues();
        changingRows = Buffers.ensureCapacity(changingRows, rowCount);
        int count = selectChangingRows(groups, text, nulls, rowCount);
        for (int index = 0; index < count; index++) {
            int rowIndex = changingRows[index];
            int group = groups[rowIndex];
            long image = toState(candidates[rowIndex]);
            if (KeyImages.hasMoreText(candidates[rowIndex]) && image >= states[group]) {
                addLongText(group, text, rowIndex, image == states[group]);
            }
            states[group] = Math.max(states[group], image);
        }
    }

    private long toState(long image) {
        return (image + 1) ^ (sign >> 1);
    }

    /** Lists in {@link #changingRows} the rows that may beat their group's string from before this batch, and returns their count. */
    private int selectChangingRows(int[] groups, TextRows text, boolean @Nullable [] nulls, int rowCount) {
        long[] states = images.getValues();
        long[] candidates = rowImages;
        int[] rows = changingRows;
        int selectedCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int valueMask = nulls == null ? -1 : (int) Selections.getValueMask(nulls[rowIndex]);
            rows[selectedCount] = rowIndex;
            selectedCount += (toState(candidates[rowIndex]) >= states[groups[rowIndex]] ? 1 : 0) & valueMask;
        }
        tiedRows = Buffers.ensureCapacity(tiedRows, selectedCount);
        int count = 0;
        int tiedCount = 0;
        for (int index = 0; index < selectedCount; index++) {
            int rowIndex = rows[index];
            int tie = toState(candidates[rowIndex]) == states[groups[rowIndex]] ? 1 : 0;
            rows[count] = rowIndex;
            count += 1 - tie;
            tiedRows[tiedCount] = rowIndex;
            tiedCount += tie & (KeyImages.hasMoreText(candidates[rowIndex]) ? 1 : 0);
        }
        tiedCount = compareTiedRows(groups, text, tiedCount);
        System.arraycopy(tiedRows, 0, changingRows, count, tiedCount);
        return count + tiedCount;
    }

    /** Strings with a common prefix, such as invoice numbers, have equal images. Returns how many of {@link #tiedRows} remain. */
    private int compareTiedRows(int[] groups, TextRows text, int count) {
        rowRanges = Buffers.ensureCapacity(rowRanges, count);
        groupRanges = Buffers.ensureCapacity(groupRanges, count);
        long[] states = ranges.getValues();
        for (int index = 0; index < count; index++) {
            int start = text.getStart(tiedRows[index]);
            rowRanges[index] = createRange(start, text.getEnd(tiedRows[index]) - start);
            groupRanges[index] = states[groups[tiedRows[index]]];
        }
        return ComparisonLoops.retainGreaterRanges(text.bytes(), rowRanges, bytes, groupRanges, sign, tiedRows, count);
    }

    private void addLongText(int group, TextRows text, int rowIndex, boolean hasEqualImage) {
        long range = ranges.getValues()[group];
        int start = text.getStart(rowIndex);
        int length = text.getEnd(rowIndex) - start;
        if (!hasEqualImage
                || sign * ByteWords.compareRanges(text.bytes(), start, length, bytes, getOffset(range), (int) range)
                        > 0) {
            int offset = length <= (int) range ? getOffset(range) : allocateBytes(length);
            System.arraycopy(text.bytes(), start, bytes, offset, length);
            ranges.getValues()[group] = createRange(offset, length);
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        results.clear();
        for (int group = startGroup; group < startGroup + count; group++) {
            long range = ranges.getValues()[group];
            long image = (images.getValues()[group] ^ (sign >> 1)) - 1;
            if (images.getValues()[group] == Long.MIN_VALUE) {
                results.appendNull();
            } else if (!KeyImages.hasMoreText(image)) {
                results.appendText(shortText, 0, KeyImages.restoreText(image, shortText));
            } else {
                results.appendText(bytes, getOffset(range), (int) range);
            }
        }
        return results.build();
    }

    @Override
    public void clear() {
        ranges.clear();
        images.clear();
        usedByteCount = 0;
    }

    @Override
    public long getRetainedBytes() {
        return ranges.getRetainedBytes() + bytes.length;
    }

    /** Returns the offset of {@code length} free bytes. */
    private int allocateBytes(int length) {
        if (length > bytes.length - usedByteCount - ComparisonLoops.PREFIX_BYTES) {
            compactStrings(length);
        }
        usedByteCount += length;
        return usedByteCount - length;
    }

    /** Moves the current strings to a new array, with enough free bytes that the next move is amortized. */
    private void compactStrings(int addedLength) {
        long[] states = ranges.getValues();
        long byteCount = addedLength;
        for (int group = 0; group < ranges.getGroupCount(); group++) {
            byteCount += Math.max(1, (int) states[group]);
        }
        byte[] compacted = new byte[Math.toIntExact(2 * byteCount + ComparisonLoops.PREFIX_BYTES)];
        usedByteCount = 0;
        for (int group = 0; group < ranges.getGroupCount(); group++) {
            if (states[group] != NO_VALUE) {
                int length = (int) states[group];
                System.arraycopy(bytes, getOffset(states[group]), compacted, usedByteCount, length);
                states[group] = createRange(usedByteCount, length);
                usedByteCount += length;
            }
        }
        bytes = compacted;
    }

    private static long createRange(int offset, int length) {
        return ((long) offset << Integer.SIZE) | length;
    }

    private static int getOffset(long range) {
        return (int) (range >>> Integer.SIZE);
    }
}
