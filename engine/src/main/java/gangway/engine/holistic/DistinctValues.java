package gangway.engine.holistic;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import java.util.List;

/** The distinct values of each group, in the form that suits the values and groups so far. */
final class DistinctValues implements GroupedValues {
    /** A table of more strings or integers exceeds the CPU cache. */
    private static final int MAX_NUMBERED_TEXT_COUNT = 1 << 15;

    private static final int MAX_NUMBERED_INTEGER_COUNT = 1 << 16;

    /** Up to this many strings, a table that most rows hit still costs less than logs of all rows. */
    private static final int MAX_REPEATED_TEXT_COUNT = 1 << 17;

    /** A log has a copy of a string for each of its groups, of which grouping sets give it several. */
    private static final int MAX_LOGGED_ENTRIES_PER_TEXT = 2;

    private final List<DataType> types;
    private GroupedValues entries;

    /** Whether the strings have turned out to be few, although the first rows repeated none. */
    private boolean hasFewRepeatedTexts;

    /** {@code needsValues} is false if the values are only counted. */
    DistinctValues(List<DataType> types, boolean needsValues) {
        this.types = types;
        entries = needsValues && types.contains(DataType.NUMERIC) ? new ValuesByGroup(types) : new ValueBitmap(types);
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        if (entries instanceof ValueBitmap bitmap && !bitmap.tryAddValues(groups, columns, rowCount)) {
            moveEntries(new PartitionedCodes(types));
        }
        if (!(entries instanceof ValueBitmap)) {
            entries.addValues(groups, columns, rowCount);
        }
        if (entries instanceof UniqueTexts texts && !texts.areMostUnique()) {
            hasFewRepeatedTexts = texts.estimateDistinctCount() <= MAX_REPEATED_TEXT_COUNT;
            entries = hasFewRepeatedTexts ? new ValueBitmap(types) : new PartitionedTexts();
            texts.readRows(this);
        }
    }

    /** Stops looking up each value at once if that misses the cache. The entry count is then only an upper bound. */
    void deferLookupsIfLarge(boolean willGrowLarge) {
        int valueCount = entries.getNumberedValueCount();
        if ((willGrowLarge || valueCount > MAX_NUMBERED_INTEGER_COUNT) && PartitionedCodes.areOwnCodes(types)) {
            moveEntries(new PartitionedCodes(types));
        } else if ((hasFewRepeatedTexts
                        ? valueCount > 3 * MAX_REPEATED_TEXT_COUNT / 2
                        : willGrowLarge || valueCount > MAX_NUMBERED_TEXT_COUNT)
                && entries.getEntryCount() < (long) MAX_LOGGED_ENTRIES_PER_TEXT * valueCount
                && types.size() == 1
                && types.getFirst().getRepresentation() == TypeKind.Representation.TEXT) {
            moveEntries(willGrowLarge && !hasFewRepeatedTexts ? new UniqueTexts() : new PartitionedTexts());
        }
    }

    /** Returns whether {@link #absorbLogs} can take over the entries. */
    boolean hasLogs() {
        return entries instanceof PartitionedTexts || entries instanceof UniqueTexts;
    }

    /** Takes over those entries of {@code other} that need no copying. {@code groupMap} translates their groups. */
    void absorbLogs(DistinctValues other, int[] groupMap) {
        if (entries instanceof PartitionedTexts texts && other.entries instanceof PartitionedTexts otherTexts) {
            texts.absorbLogs(otherTexts, groupMap);
            other.entries = new ValueBitmap(types);
        } else if (entries instanceof UniqueTexts texts && other.entries instanceof UniqueTexts otherTexts) {
            texts.absorbChunks(otherTexts, groupMap);
            other.entries = new ValueBitmap(types);
        }
    }

    @Override
    public int getNumberedValueCount() {
        return entries.getNumberedValueCount();
    }

    @Override
    public long getEntryCount() {
        return entries.getEntryCount();
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        entries.readEntries(needsValues, consumer);
    }

    @Override
    public void readRows(GroupedRowConsumer consumer) {
        entries.readRows(consumer);
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes();
    }

    @Override
    public long getSpareBytes() {
        return entries.getSpareBytes();
    }

    private void moveEntries(GroupedValues target) {
        entries.readRows(target);
        entries = target;
    }
}
