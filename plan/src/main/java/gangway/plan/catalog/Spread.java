package gangway.plan.catalog;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How a hashed table divides the rows of its hot keys.
 *
 * @param columnId the spread column, whose hash chooses among the shards of a hot key; may be {@link #NO_COLUMN} only
 *     without hot keys
 */
public record Spread(Mode mode, int columnId, HotKeyMap hotKeys) {
    public static final int NO_COLUMN = -1;

    /** No key is hot yet, and the server may choose the column. */
    public static final Spread DEFAULT = new Spread(Mode.AUTOMATIC, NO_COLUMN, HotKeyMap.EMPTY);

    public static final Spread DISABLED = new Spread(Mode.DISABLED, NO_COLUMN, HotKeyMap.EMPTY);

    /** The table's option {@code spread_by}. */
    public enum Mode {
        AUTOMATIC,
        FIXED_COLUMN,
        DISABLED
    }

    public Spread {
        checkArgument(columnId != NO_COLUMN || hotKeys.isEmpty(), "hotKeys requires a columnId");
    }

    /** Returns the same option without hot keys, as a table needs it for another shard count. */
    public Spread withoutHotKeys() {
        return new Spread(mode, mode == Mode.FIXED_COLUMN ? columnId : NO_COLUMN, HotKeyMap.EMPTY);
    }
}
