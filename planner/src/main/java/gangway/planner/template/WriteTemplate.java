package gangway.planner.template;

import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;

/**
 * What a statement does with the rows of its last stage. Those have the columns of {@code table} unless the operation
 * is a deletion, followed by a row id unless it is an insertion. A merge has a deletion flag between the two. A deletion
 * that returns its rows has their columns after the row id.
 *
 * @param keepsShards whether every modified row stays in the shard of its row id
 */
public record WriteTemplate(TableDefinition table, TableWrite.Operation operation, boolean keepsShards) {}
