package gangway.formats;

import gangway.columnar.SqlException;
import java.util.List;
import java.util.Map;

/** The validated options of a {@code COPY} statement. */
@SuppressWarnings("DoNotCallSuggester")
public final class CopyOptions {
    private CopyOptions() {}

    /**
     * Validates options as PostgreSQL does.
     *
     * @param options the arguments of each lower-case option name: none, one value, column names, or {@code *}
     * @param isInput whether the statement is {@code COPY FROM}
     */
    public static CopyOptions parse(Map<String, List<String>> options, boolean isInput) {
        throw SqlException.createUnsupported("COPY");
    }

    public boolean isBinary() {
        throw SqlException.createUnsupported("COPY");
    }
}
