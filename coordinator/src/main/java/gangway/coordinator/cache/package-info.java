/**
 * Answers a repeated read from memory. {@link gangway.coordinator.cache.ResultKey} decides what counts as a repeat,
 * {@link gangway.coordinator.cache.ResultStore} holds this coordinator's entries, and
 * {@link gangway.coordinator.cache.ResultCache} also finds those of the other coordinators.
 *
 * <p>Invariant: an entry is used only under a grant, if its key and table versions equal those of the statement at that grant.
 * No answer depends on an eviction.
 */
@NullMarked
package gangway.coordinator.cache;

import org.jspecify.annotations.NullMarked;
