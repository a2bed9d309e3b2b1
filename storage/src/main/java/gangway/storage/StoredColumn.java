package gangway.storage;

import gangway.columnar.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table. The first three constants are pseudo-columns that together identify a row. A compacted segment
 * stores the last two, so that its rows keep their ids.
 *
 * @param missingValue the boxed value of every row in a segment that was written before the column was added
 */
public record StoredColumn(
        int columnId, DataType type, @Nullable Object missingValue) {
    public static final StoredColumn SHARD = new StoredColumn(-1, DataType.BIGINT);
    public static final StoredColumn WRITE_ID = new StoredColumn(-2, DataType.BIGINT);
    /** The index of the row in the segment of its write. It cannot be filtered. */
    public static final StoredColumn ROW_INDEX = new StoredColumn(-3, DataType.BIGINT);

    /** Identifies the segment that holds the row among those of its table. It cannot be filtered. */
    public static final StoredColumn FILE_ID = new StoredColumn(-8, DataType.BIGINT);

    /** The index of the row in the segment that holds it. It cannot be filtered. */
    public static final StoredColumn FILE_POSITION = new StoredColumn(-9, DataType.BIGINT);

    /** The {@link #FILE_ID} of the row that a layout change has copied. Only the files of that change store it. */
    public static final StoredColumn SOURCE_FILE_ID = new StoredColumn(-10, DataType.BIGINT);

    /** Likewise, its {@link #FILE_POSITION}. */
    public static final StoredColumn SOURCE_POSITION = new StoredColumn(-11, DataType.BIGINT);

    /** The timestamp of the commit that added the row. Compaction stores it. */
    public static final StoredColumn INSERTION_TIME = new StoredColumn(-4, DataType.BIGINT, 0L);

    /** The timestamp of the commit that deleted the row. Only history segments store it. */
    public static final StoredColumn DELETION_TIME = new StoredColumn(-5, DataType.BIGINT, Long.MAX_VALUE);

    public StoredColumn(int columnId, DataType type) {
        this(columnId, type, null);
    }
}
