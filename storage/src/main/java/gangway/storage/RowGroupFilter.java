package gangway.storage;

import gangway.columnar.RowSelection;
import java.util.Arrays;
import java.util.List;

/**
 * The conjunction of a scan's filters, applied to a row group, then to one of its blocks, then to rows of that block.
 * Each step keeps the filters that it leaves undecided for the next. Not thread-safe.
 */
final class RowGroupFilter {
    private final List<FilterEvaluator> filters;
    private final FilterEvaluator[] groupFilters;
    private final FilterEvaluator[] blockFilters;
    private final ExtentReader indexReader = new ExtentReader();
    private final int[] granulesByBlock = new int[RowGroup.MAX_BLOCK_COUNT];
    private int groupFilterCount;
    private int blockFilterCount;

    RowGroupFilter(List<FilterEvaluator> filters) {
        this.filters = filters;
        groupFilters = new FilterEvaluator[filters.size()];
        blockFilters = new FilterEvaluator[filters.size()];
    }

    /** Returns false if zone maps, dictionaries or indexes show that no row of {@code rowGroup} passes. */
    boolean enterRowGroup(RowGroup rowGroup) {
        groupFilterCount = 0;
        for (FilterEvaluator filter : filters) {
            ZoneMatch match = filter.enterRowGroup(rowGroup);
            if (match == ZoneMatch.NONE) {
                return false;
            }
            if (match == ZoneMatch.UNKNOWN) {
                groupFilters[groupFilterCount++] = filter;
            }
        }
        Arrays.fill(granulesByBlock, -1);
        for (int index = 0; index < groupFilterCount; index++) {
            if (!groupFilters[index].retainIndexedGranules(rowGroup, indexReader, granulesByBlock)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the greatest size of a row in the columns that are still to be tested. */
    int getBytesPerRow() {
        int bytesPerRow = 0;
        for (int index = 0; index < groupFilterCount; index++) {
            bytesPerRow = Math.max(bytesPerRow, groupFilters[index].getChunk().bytesPerRow());
        }
        return bytesPerRow;
    }

    /** Returns one bit for each granule of the block in which rows may pass. */
    int enterBlock(int blockIndex) {
        int granules = granulesByBlock[blockIndex];
        blockFilterCount = 0;
        for (int index = 0; index < groupFilterCount && granules != 0; index++) {
            ZoneMatch match = groupFilters[index].matchBlock(blockIndex);
            if (match == ZoneMatch.NONE) {
                return 0;
            }
            if (match == ZoneMatch.UNKNOWN) {
                blockFilters[blockFilterCount++] = groupFilters[index];
            }
        }
        return granules;
    }

    /** Applies either the filters on stored integers or the much slower ones that read payloads. */
    void filterRows(RowRange range, boolean readsPayloads, RowSelection selection) {
        for (int index = 0; index < blockFilterCount && selection.getCount() > 0; index++) {
            if (blockFilters[index].getChunk().payloads().isEmpty() != readsPayloads) {
                blockFilters[index].filterRows(range, selection);
            }
        }
    }
}
