/**
 * Definitions of relations, and the two read-only views of the catalog that the planner uses: {@link RelationResolver}
 * for names, and {@link DataLayout} for sizes and locations.
 */
@NullMarked
package gangway.plan.catalog;

import org.jspecify.annotations.NullMarked;
