package gangway.node.quota;

import gangway.columnar.SqlError;
import java.util.function.Consumer;

/**
 * The query, session or result that holds an account of a {@link SharedResource}.
 *
 * @param hasPriority whether its accounts are exempt from revocation. The managers grant that to one query per worker.
 * @param onRevoked must make the owner free its bytes soon. It runs on another owner's thread, and must not block.
 */
public record ResourceOwner(String team, boolean hasPriority, Consumer<SqlError> onRevoked) {
    public ResourceOwner(String team, Consumer<SqlError> onRevoked) {
        this(team, /* hasPriority= */ false, onRevoked);
    }
}
