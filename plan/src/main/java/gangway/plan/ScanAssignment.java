package gangway.plan;

/**
 * Shards of one {@code TableScan}.
 *
 * @param shards in ascending order; possibly none
 */
public record ScanAssignment(int scanId, long tableId, int[] shards) {}
