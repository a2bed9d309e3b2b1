package gangway.storage;

/** Consecutive rows of one block, which a scan filters and decodes together. {@code startRow} is relative to the block. */
record RowRange(RowGroup rowGroup, int blockIndex, int startRow, int rowCount) {
    static RowRange ofBlock(RowGroup rowGroup, int blockIndex) {
        return new RowRange(rowGroup, blockIndex, 0, rowGroup.getBlockRowCount(blockIndex));
    }

    int getEndRow() {
        return startRow + rowCount;
    }

    /** Returns the index in the segment of the first row. */
    int getFirstRowIndex() {
        return rowGroup.getFirstRowIndex(blockIndex) + startRow;
    }
}
