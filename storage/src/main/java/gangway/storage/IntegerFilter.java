package gangway.storage;

import gangway.columnar.RowSelection;

/** Evaluates an {@link IntegerDomain} on a block's stored distances, without decoding them. Not thread-safe. */
final class IntegerFilter {
    private static final int FLAG_COUNT = 4096;
    /** Up to this many members, one vector loop for each is faster than one lookup for each row. */
    private static final int MAX_COMPARED_MEMBER_COUNT = 10;

    private final IntegerBlockReader reader;
    /** All zero between calls. */
    private byte[] flags = {};

    IntegerFilter(IntegerBlockReader reader) {
        this.reader = reader;
    }

    /** Retains the rows of {@code selection} that are in {@code domain}, which must overlap the block's zone. */
    void filterRows(RowRange range, IntegerBlock block, IntegerDomain domain, RowSelection selection) {
        long[] members = domain.members();
        if (members == null) {
            filterRange(range, block, domain.lower(), domain.upper(), selection);
            return;
        }
        int start = IntegerDomain.findFirstAtLeast(members, block.minimum());
        int end = IntegerDomain.findFirstAbove(members, block.maximum());
        if (!block.isWide() && end - start <= MAX_COMPARED_MEMBER_COUNT) {
            int[] distances = reader.readAllDistances(range, block);
            for (int index = start; index < end; index++) {
                markRange(distances, block, members[index], members[index], selection);
            }
            selection.retainMarked();
            return;
        }
        if (end - start <= MAX_COMPARED_MEMBER_COUNT) {
            long[] values = reader.readAllValues(range, block);
            for (int index = start; index < end; index++) {
                if (!block.hasNulls() || members[index] != block.nullMarker()) {
                    selection.markBetween(values, members[index], members[index]);
                }
            }
            selection.retainMarked();
            return;
        }
        if (!block.isWide() && block.getDistance(block.maximum()) < FLAG_COUNT - 1) {
            setFlags(block, members, start, end, (byte) 1);
            int[] distances = reader.readDistances(range, block, selection);
            replaceByFlags(distances, selection.getCount(), flags);
            selection.retainAccepted(distances);
            setFlags(block, members, start, end, (byte) 0);
            return;
        }
        IntegerSet set = domain.memberSet().get();
        int[] distances = reader.readDistances(range, block, selection);
        set.superset().testDistances(distances, selection.getCount(), block.minimum(), block.step());
        selection.retainAccepted(distances);
        long[] values = reader.readValues(range, block, selection);
        selection.retainIf(index ->
                set.containsValue(values[index]) && !(block.hasNulls() && values[index] == block.nullMarker()));
    }

    void filterNulls(RowRange range, IntegerBlock block, RowSelection selection) {
        long nullMarker = block.nullMarker();
        if (block.isWide()) {
            long[] values = reader.readValues(range, block, selection);
            selection.retainIf(index -> values[index] == nullMarker);
        } else {
            markRange(reader.readAllDistances(range, block), block, nullMarker, nullMarker, selection);
            selection.retainMarked();
        }
    }

    private void filterRange(RowRange range, IntegerBlock block, long lower, long upper, RowSelection selection) {
        long first = Math.max(lower, block.minimum());
        long last = Math.min(upper, block.maximum());
        if (block.isWide()) {
            long nullMarker = block.nullMarker();
            boolean spansNullMarker = block.hasNulls() && first <= nullMarker && nullMarker <= last;
            long[] values = reader.readAllValues(range, block);
            selection.retainBetween(values, first, last);
            if (spansNullMarker) {
                int[] rows = selection.getRows();
                selection.retainIf(index -> values[rows[index]] != nullMarker);
            }
        } else {
            markRange(reader.readAllDistances(range, block), block, first, last, selection);
            selection.retainMarked();
        }
    }

    private static void markRange(int[] distances, IntegerBlock block, long first, long last, RowSelection selection) {
        selection.markBetween(distances, block.getDistance(first - 1) + 1, block.getDistance(last));
    }

    private static void replaceByFlags(int[] distances, int count, byte[] flags) {
        for (int index = 0; index < count; index++) {
            distances[index] = flags[distances[index] & (flags.length - 1)];
        }
    }

    private void setFlags(IntegerBlock block, long[] members, int start, int end, byte flag) {
        if (flags.length == 0) {
            flags = new byte[FLAG_COUNT];
        }
        for (int index = start; index < end; index++) {
            int distance = block.getDistance(members[index]);
            if (block.minimum() + block.step() * distance == members[index]) {
                flags[distance] = flag;
            }
        }
    }
}
