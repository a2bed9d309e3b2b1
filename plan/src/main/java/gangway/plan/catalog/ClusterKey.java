package gangway.plan.catalog;

import org.jspecify.annotations.Nullable;

/** One element of {@code CLUSTER BY}: a column, or {@code date_trunc(truncationUnit, column)} in UTC. */
public record ClusterKey(int columnId, @Nullable String truncationUnit) {}
