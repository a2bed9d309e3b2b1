package gangway.storage;

import gangway.columnar.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table. The three constants are pseudo-columns that together identify a row. A compacted segment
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

    public StoredColumn(int columnId, DataType type) {
        this(columnId, type, null);
    }
}
