package gangway.control.protocol;

import gangway.columnar.SqlError;
import gangway.control.ticket.Demand;
import org.jspecify.annotations.Nullable;

/** How an attempt ended. */
public sealed interface Outcome {
    /**
     * A read is complete. A write has stored its files, and its ticket now awaits the commit.
     *
     * @param writtenRowCount null for a read
     * @param isCacheHit whether the rows came from the result cache
     * @param resultRowCount null for a write
     */
    record Succeeded(
            @Nullable Long writtenRowCount,
            boolean isCacheHit,
            @Nullable Long resultRowCount) implements Outcome {
        public Succeeded(@Nullable Long writtenRowCount) {
            this(writtenRowCount, false, null);
        }
    }

    /** The ticket ends: as cancelled if {@code error} has SQLSTATE 57014, otherwise as failed. */
    record Failed(SqlError error) implements Outcome {}

    /**
     * The ticket returns to its queue by its sequence, or fails with {@code cause} if it has no attempt left.
     *
     * @param demand the demand of the next attempt, or null to be asked for a plan
     */
    record Retry(@Nullable Demand demand, SqlError cause) implements Outcome {}
}
