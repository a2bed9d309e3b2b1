/**
 * The aggregates that have no state of bounded size: {@code DISTINCT}, ordered and ordered-set calls. The entry points are
 * {@link gangway.engine.holistic.CollectedValues} and {@link gangway.engine.holistic.SortedInputAccumulator}.
 */
@NullMarked
package gangway.engine.holistic;

import org.jspecify.annotations.NullMarked;
