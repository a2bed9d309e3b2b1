/**
 * The templates of {@code to_char}, {@code to_date}, {@code to_timestamp} and {@code to_number}, in the C locale. The
 * entry points are {@link DateTimeTemplate} and {@link NumberTemplate}, each with a writer and a reader.
 */
@NullMarked
package gangway.expression.template;

import org.jspecify.annotations.NullMarked;
