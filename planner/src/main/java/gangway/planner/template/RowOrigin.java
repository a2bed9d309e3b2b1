package gangway.planner.template;

import gangway.plan.catalog.HotKeyMap;

/**
 * States that a stage has {@code shardCount} partitions, and that each output row is already in one of those that
 * {@link HotKeyMap#listShards} gives for the key of the stage's exchange. If the consumer has as many partitions, only
 * the rows of hot keys change theirs.
 */
public record RowOrigin(HotKeyMap hotKeys, int shardCount) {}
