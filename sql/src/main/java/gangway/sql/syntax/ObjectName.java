package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A name of one or more parts, such as {@code ledger.invoices}. */
public record ObjectName(List<String> parts, int position) {
    /** Returns the last part. */
    public String getName() {
        return parts.getLast();
    }

    /** Returns the part before the last, which is the schema of a table name, or null if there is none. */
    public @Nullable String getQualifier() {
        return parts.size() < 2 ? null : parts.get(parts.size() - 2);
    }

    @Override
    public String toString() {
        return String.join(".", parts);
    }
}
