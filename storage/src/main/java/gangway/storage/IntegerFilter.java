package gangway.storage;

import java.util.Arrays;

/** Evaluates an {@link IntegerDomain} on a block's stored distances, without decoding them. Not thread-safe. */
final class IntegerFilter {
    private static final int FLAG_COUNT = 4096;

    private final IntegerBlockReader reader;
    /** All zero between calls. */
    private byte[] flags = {};

    IntegerFilter(IntegerBlockReader reader) {
        this.reader = reader;
    }

    /** Retains the rows of {@code selection} that are in {@code domain}, which must overlap the block's zone. */
    void filterRows(SegmentFile file, IntegerBlock block, IntegerDomain domain, RowSelection selection) {
        long[] members = domain.members();
        if (members == null) {
            filterRange(file, block, domain.lower(), domain.upper(), selection);
            return;
        }
        int start = IntegerDomain.findFirstAtLeast(members, block.minimum());
        int end = block.maximum() == Long.MAX_VALUE
                ? members.length
                : IntegerDomain.findFirstAtLeast(members, block.maximum() + 1);
        if (end - start == 1) {
            filterRange(file, block, members[start], members[start], selection);
            return;
        }
        if (!block.isWide() && end - start <= FLAG_COUNT) {
            setFlags(block, members, start, end, (byte) 1);
            selection.retainFlagged(reader.readDistances(file, block, selection), flags);
            setFlags(block, members, start, end, (byte) 0);
            if (block.getDistance(block.nullMarker()) < FLAG_COUNT) {
                return; // No two distances share a flag, so the flags were exact.
            }
        }
        long[] values = reader.readValues(file, block, selection);
        selection.retainIf(index -> Arrays.binarySearch(members, start, end, values[index]) >= 0
                && !(block.hasNulls() && values[index] == block.nullMarker()));
    }

    void filterNulls(SegmentFile file, IntegerBlock block, RowSelection selection) {
        long nullMarker = block.nullMarker();
        if (block.isWide()) {
            selection.retainLongsBetween(reader.readValues(file, block, selection), nullMarker, nullMarker, false, 0);
        } else {
            int nullDistance = block.getDistance(nullMarker);
            selection.retainBetween(reader.readDistances(file, block, selection), nullDistance, nullDistance);
        }
    }

    private void filterRange(SegmentFile file, IntegerBlock block, long lower, long upper, RowSelection selection) {
        long first = Math.max(lower, block.minimum());
        long last = Math.min(upper, block.maximum());
        if (block.isWide()) {
            long nullMarker = block.nullMarker();
            boolean spansNullMarker = block.hasNulls() && first <= nullMarker && nullMarker <= last;
            selection.retainLongsBetween(
                    reader.readValues(file, block, selection), first, last, spansNullMarker, nullMarker);
        } else {
            int[] distances = reader.readDistances(file, block, selection);
            selection.retainBetween(distances, block.getDistance(first - 1) + 1, block.getDistance(last));
        }
    }

    private void setFlags(IntegerBlock block, long[] members, int start, int end, byte flag) {
        if (flags.length == 0) {
            flags = new byte[FLAG_COUNT];
        }
        for (int index = start; index < end; index++) {
            int distance = block.getDistance(members[index]);
            if (block.minimum() + block.step() * distance == members[index]) {
                flags[distance % FLAG_COUNT] = flag;
            }
        }
    }
}
