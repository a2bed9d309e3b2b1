package gangway.planner.scheduling;

import gangway.plan.catalog.TableDefinition;
import java.util.BitSet;

/** The shards of a table that one scan reads, or that a write modifies. */
record ShardAccess(int scanId, TableDefinition table, BitSet shards) {
    /** The {@code scanId} of a write. */
    static final int WRITE = -1;
}
