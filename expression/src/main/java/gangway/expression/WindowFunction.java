package gangway.expression;

import com.google.common.base.Enums;
import org.jspecify.annotations.Nullable;

/** The functions that require {@code OVER}. The registry resolves their types, and the engine computes them. */
public enum WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    /** Takes and returns integer. */
    NTILE,
    /** Takes (value [, integer offset [, default of the value's type]]), as does {@link #LEAD}. */
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    /** Takes (value, integer position). */
    NTH_VALUE,
    /** This and the following count only the rows whose value is not NULL. SQL reaches them through {@code IGNORE NULLS}. */
    LAG_IGNORE_NULLS,
    LEAD_IGNORE_NULLS,
    FIRST_VALUE_IGNORE_NULLS,
    LAST_VALUE_IGNORE_NULLS,
    NTH_VALUE_IGNORE_NULLS;

    public boolean ignoresNulls() {
        return compareTo(LAG_IGNORE_NULLS) >= 0;
    }

    /** Returns this function with {@code IGNORE NULLS}, or null if it has no such form. */
    public @Nullable WindowFunction findFormIgnoringNulls() {
        return Enums.getIfPresent(WindowFunction.class, name() + "_IGNORE_NULLS")
                .orNull();
    }
}
