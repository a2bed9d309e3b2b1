/** One statement for each SQL feature, over web analytics tables. The statements are in {@code features.sql}. */
@NullMarked
package gangway.benchmark.features;

import org.jspecify.annotations.NullMarked;
