/**
 * Plans generic statements over synthetic tables, which exist in no catalog. Planning them warms up the coordinator's JVM, and
 * running them warms up each worker's. The entry point is {@link CoordinatorWarmUp}.
 */
@NullMarked
package gangway.coordinator.warmup;

import org.jspecify.annotations.NullMarked;
