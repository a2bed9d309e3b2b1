package gangway.plan.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a hashed table divides the rows of its hot keys.
 *
 * @param columnId the spread column, whose hash chooses among the shards of a hot key; may be {@link #NO_COLUMN} only
 *     without hot keys. Once that column is dropped, a row of a hot key may be in any of the key's shards.
 * @param isGuessed whether the column was chosen from the statistics alone, before a join used it
 * @param descriptionsByKeyHash those of {@code hotKeys} that are frequent in this table. The others are there for the
 *     tables that share the map.
 */
public record Spread(
        Mode mode,
        int columnId,
        HotKeyMap hotKeys,
        boolean isGuessed,
        Map<Long, KeyDescription> descriptionsByKeyHash) {
    /** No column has this id, not even one of a row id. */
    public static final int NO_COLUMN = Integer.MIN_VALUE;

    /** No key is hot yet, and the server may choose the column. */
    public static final Spread DEFAULT = new Spread(Mode.AUTOMATIC, NO_COLUMN, HotKeyMap.EMPTY);

    public static final Spread DISABLED = new Spread(Mode.DISABLED, NO_COLUMN, HotKeyMap.EMPTY);

    /** The table's option {@code spread_by}. */
    public enum Mode {
        AUTOMATIC,
        FIXED_COLUMN,
        DISABLED
    }

    /** A key as users see it, and its rows when they were counted. It is row data, which only the table's readers may see. */
    public record KeyDescription(@Nullable String text, long rowCount) {}

    public Spread {
        checkArgument(columnId != NO_COLUMN || hotKeys.isEmpty(), "hotKeys requires a columnId");
        // The order makes the encoding deterministic.
        descriptionsByKeyHash = ImmutableMap.copyOf(new TreeMap<>(descriptionsByKeyHash));
    }

    public Spread(Mode mode, int columnId, HotKeyMap hotKeys) {
        this(mode, columnId, hotKeys, /* isGuessed= */ false, Map.of());
    }

    /** Returns the same option without hot keys, as a table needs it for another shard count. */
    public Spread withoutHotKeys() {
        return new Spread(mode, mode == Mode.FIXED_COLUMN ? columnId : NO_COLUMN, HotKeyMap.EMPTY);
    }
}
