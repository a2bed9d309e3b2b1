package gangway.planner.physical;

import java.util.List;

/**
 * How the inputs of a join are brought together.
 *
 * @param partitionKeys the keys of a side that is repartitioned
 * @param hotKeyHashes the keys whose probe rows are spread over all tasks, and whose build rows are replicated
 * @param locality of the join's output
 * @param cost of the movements and the join, without its output
 */
record JoinStrategy(
        Movement probeMovement,
        Movement buildMovement,
        List<KeyPair> partitionKeys,
        List<Long> hotKeyHashes,
        Locality locality,
        double cost) {
    enum Movement {
        NONE,
        GATHER,
        BROADCAST,
        REPARTITION,
        /** To the shards of the other side, which is spread. The last partition key is equated with its spread column. */
        SPREAD,
        /** The same without that key, so that a row of a hot key goes to all of its parts. */
        COPY_TO_PARTS
    }
}
