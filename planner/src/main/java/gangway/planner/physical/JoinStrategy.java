package gangway.planner.physical;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the inputs of a join are brought together.
 *
 * @param partitionKeys the keys of a side that is repartitioned
 * @param hotKeyHashes the keys whose probe rows are spread over all tasks, and whose build rows are replicated
 * @param target has the map for a side that is sent to shards
 * @param locality of the join's output
 * @param cost of the movements and the join, without its output
 */
record JoinStrategy(
        Movement probeMovement,
        Movement buildMovement,
        List<KeyPair> partitionKeys,
        List<Long> hotKeyHashes,
        @Nullable Spreading target,
        Locality locality,
        double cost) {
    enum Movement {
        NONE,
        GATHER,
        BROADCAST,
        REPARTITION,
        /** To the shards that the map of the target gives. The last partition key is the spread column. */
        SPREAD,
        /** The same without that key, so that a row of a hot key goes to all of its parts. */
        COPY_TO_PARTS
    }
}
